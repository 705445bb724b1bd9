package decimalflag

import (
	"strconv"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func FuzzDecimalFlag(f *testing.F) {
	for _, text := range []string{"010", "0x10", "1_0", " 7 ", "-32768", "32768", "18446744073709551617", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var flags struct{ Count int16 }
		_, err := kong.Must(&flags, kong.OptionFunc(RegisterMappers)).Parse([]string{"--count=" + text})
		expected, expectedErr := strconv.ParseInt(strings.TrimSpace(text), 10, 16)
		if require.Equal(t, expectedErr == nil, err == nil, "error: %v", err); err == nil {
			require.EqualValues(t, expected, flags.Count)
		}
	})
}

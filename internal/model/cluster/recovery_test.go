package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseRecoveryID(f *testing.F) {
	for _, text := range []string{"", "0", "7233926df49e47ae", "7233926DF49E47AE0", "-1", "0x1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseRecoveryID(text); err == nil {
			parsed, err := ParseRecoveryID(id.String())
			require.NoError(t, err)
			require.Equal(t, id, parsed)
		}
	})
}

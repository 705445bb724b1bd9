package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

func FuzzReserveFlag(f *testing.F) {
	for text, expected := range map[string]reserveFlag{
		"10 GiB": {Bytes: 10 << 30}, "400mb\r\n": {Bytes: 400e6}, " 2.5 % ": {Percent: 2.5},
		"": {}, "0": {}, "5": {}, "0%": {}, "50%": {}, "NaN%": {}, "-1%": {}, "2,5%": {},
	} {
		var actual reserveFlag
		err := actual.UnmarshalText([]byte(text))
		require.Equal(f, expected, actual, text)
		require.Equal(f, expected == reserveFlag{}, err != nil, text)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		const capacityBytes = 1 << 40
		var parsed reserveFlag
		if parsed.UnmarshalText([]byte(text)) == nil {
			reserveBytes := disk.Reserve(parsed).GetBytes(capacityBytes)
			require.True(t, reserveBytes > 0 && reserveBytes <= capacityBytes, reserveBytes)
		}
	})
}

package chunkstore

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestDenseLookupFindsExactlyTheStoredRows(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		const keyCount = 2000
		random, metadata, isStored := rand.New(rand.NewPCG(1, 2)), f.config.Metadata, map[int64]bool{}
		for round := range 6 {
			for range keyCount / 4 {
				offset := random.Int64N(keyCount)
				if isStored[offset] = round%2 == 0; isStored[offset] {
					require.NoError(f.t, metadata.Set(makeLinkKey(1, offset), nil, pebble.NoSync))
				} else {
					require.NoError(f.t, metadata.Delete(makeLinkKey(1, offset), pebble.NoSync))
				}
			}
			for _, maxStride := range []int64{2, 5, 100} {
				lookup := indexLookup{reader: metadata, isRepeated: true, isDense: true}
				// A stride may be zero or negative.
				for offset := int64(0); offset < keyCount+maxStride; offset = max(offset+random.Int64N(maxStride+2)-1, 0) {
					isFound, err := lookup.seekRow(makeLinkKey(1, offset))
					require.NoError(f.t, err)
					require.Equal(f.t, isStored[offset], isFound, "offset %d in round %d", offset, round)
				}
				require.NoError(f.t, lookup.close())
			}
			require.NoError(f.t, metadata.Flush())
		}
	})
}

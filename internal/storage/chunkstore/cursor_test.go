package chunkstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestOrderedIndexReadsMatchSingleLookups(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		bodies := f.putBodies(50, 10)
		space, storedIDs := bodies[0].Space, slices.SortedFunc(slices.Values(listIDs(bodies)), chunk.ID.Compare)
		for range 50 {
			bodies = append(bodies, f.makeBody(10))
		}
		for density := range 10 {
			ids := slices.DeleteFunc(listIDs(bodies), func(chunk.ID) bool { return f.random.IntN(10) > density })
			slices.SortFunc(ids, chunk.ID.Compare)
			hasBody, err := f.HasCountedBodies(space, ids)
			require.NoError(f.t, err)
			for index, id := range ids {
				require.Equal(f.t, slices.Contains(storedIDs, id), hasBody[index])
			}
		}
		for _, limit := range []int{1, 7, 50, 51} {
			var listedIDs []chunk.ID
			for position, isFirst := []byte(nil), true; isFirst || position != nil; isFirst = false {
				page, next, err := f.ListBodies(position, limit)
				require.NoError(f.t, err)
				require.LessOrEqual(f.t, len(page), limit)
				for _, body := range page {
					listedIDs = append(listedIDs, body.ID)
				}
				position = next
			}
			require.Equal(f.t, storedIDs, listedIDs)
		}
	})
}

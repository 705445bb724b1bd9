package chunkstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestGetRangesReturnsPartsCutAtTheEndOfTheBody(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		const size = 100_001
		ctx, body := context.Background(), f.putBodies(3, size)[1]
		for _, ranges := range [][]chunk.Range{
			{{End: size}},
			{{Start: 4096, End: 8192}, {Start: 8192, End: 9000}, {Start: 12288, End: 12289}, {Start: 98304, End: size}},
			{{Start: 98304, End: size + 1}, {Start: 1 << 20, End: 1 << 40}},
		} {
			parts, err := f.GetRanges(ctx, ClassClient, body.Space, body.Reference.ID, ranges)
			require.NoError(f.t, err)
			require.Len(f.t, parts, len(ranges))
			for index, r := range ranges {
				require.Equal(f.t, body.Data.Bytes()[min(r.Start, size):min(r.End, size)], parts[index].Bytes())
			}
		}
		for _, ranges := range [][]chunk.Range{{{}}, {{Start: -4096, End: 1}}, {{Start: 1, End: 2}}, {{End: 1}, {End: 1}}} {
			_, err := f.GetRanges(ctx, ClassClient, body.Space, body.Reference.ID, ranges)
			require.ErrorContains(f.t, err, "expected a non-empty one")
		}
		_, err := f.GetRanges(ctx, ClassClient, body.Space, chunk.ID{}, []chunk.Range{{End: 1}})
		require.ErrorIs(f.t, err, chunk.ErrMissing)
	})
}

package chunkstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestFindIntactAcceptsOnlyCopiesThatAreOnTheDisk(t *testing.T) {
	runWithOneDisk(t, func(f *fixture) {
		removed := f.putSealedSegments(1)[0]
		stored := f.putBodies(4, 5000)
		// The read leaves a descriptor of the file in the cache.
		f.requireReadable(removed)
		path, _ := f.locate(removed)
		require.NoError(f.t, f.bodyFiles.Remove(path))
		f.corrupt(stored[1])
		otherHash := stored[2].Reference
		otherHash.Hash[0]++
		references := []chunk.Reference{stored[3].Reference, removed.Reference, stored[1].Reference, otherHash, f.makeBody(10).Reference, stored[0].Reference}
		require.Equal(f.t, []bool{true, false, false, false, false, true}, f.FindIntact(f.t.Context(), testSpace, references))
	})
}

package chunkstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestNewestIDsExcludeNewIDsAndNoAddedOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	newest, added := newestIDs{{}}, []chunk.ID{}
	for sequence := range uint64(10 * maxNewestIDCount) {
		id := chunk.NewID(1, sequence+random.Uint64N(maxNewestIDCount/2), random.Uint64())
		require.False(t, newest.mayContain(id))
		oldID := chunk.NewID(0, sequence, random.Uint64())
		newest, added = newest.add(id).add(oldID).add(id), append(added, id, oldID)
		require.LessOrEqual(t, len(newest), maxNewestIDCount)
		for _, addedID := range added {
			require.True(t, newest.mayContain(addedID))
		}
	}
}

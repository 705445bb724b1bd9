package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// The code 3+2 cannot replace the fragment, because two others are lost.
func TestMismatchedFragmentNeverCountsAgain(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(3, 8<<10)
		holders, id, space := f.listHolders(), f.listStripes()[0].ID.GetFragmentID(0), chunkstore.GetFragmentSpace(onlyShard)
		bodies, other := holders[0].GetNode().Bodies, buffer.Copy(makeBody(8<<10))
		defer other.Release()
		require.NoError(t, bodies.DeleteNow(t.Context(), space, id))
		require.NoError(t, bodies.Put(t.Context(), chunkstore.ClassRepair, chunkstore.Body{Space: space, Reference: chunk.NewReference(id, other.Bytes()), Data: other}))
		f.wipeBodies(holders[3:]...)
		require.NoError(t, f.WaitForStatus(healTimeout, hasProblem("chunks_lost")))
		for range 300 {
			time.Sleep(time.Second / 2)
			isCounted, err := bodies.HasCountedBody(space, id)
			require.NoError(t, err)
			require.False(t, isCounted)
		}
	})
}

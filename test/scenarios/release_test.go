package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// After a recovery from wrong rows, every replica would release the same live body.
func TestSuspendedShardKeepsReleasedBodiesUntilItIsResumed(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader := f.waitForLeader(onlyShard)
		f.putObjects(leader, 2)
		f.requireHealed()
		require.NoError(t, leader.GetNode().Control.SetOrphanDeletion(t.Context(), onlyShard, true))
		f.deleteObject(leader, formatKey(0))
		time.Sleep(15 * time.Minute)
		for _, m := range f.ListMachines() {
			require.Len(t, f.listChunks(m), 1)
			require.Len(t, f.listBodies(m), 2)
		}
		require.NoError(t, leader.GetNode().Control.SetOrphanDeletion(t.Context(), onlyShard, false))
		for _, m := range f.ListMachines() {
			f.waitUntil("the released body is deleted", healTimeout, func() bool { return len(f.listBodies(m)) == 1 })
		}
		f.requireHealed()
	})
}

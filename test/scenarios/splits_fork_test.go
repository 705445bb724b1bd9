package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// A second child with the same ID would hide the keys of the first, which its parent has already removed.
func TestRestoredMajorityAssignsNoChildIDAgain(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		const child = firstChild + 1
		intact, first, second := f.GetMachine(0), f.GetMachine(1), f.GetMachine(2)
		f.putObjects(intact, splitKeyCount)
		require.Equal(t, firstChild, f.splitShard(onlyShard))
		restoreFirst, restoreSecond := first.CaptureMemoryImage(), second.CaptureMemoryImage()
		f.startMachines(first, second)
		f.requireHealed()
		require.Equal(t, child, f.splitShard(onlyShard))

		intact.Stop()
		restoreFirst()
		restoreSecond()
		f.startMachines(first, second)
		// The absent node is not yet marked as down.
		_, err := simcluster.CallAdmin(t.Context(), first, adminapi.SplitShard, &adminapi.ShardRequest{Shard: uint32(firstChild)})
		require.ErrorContains(t, err, "node0 has not confirmed the map")
		time.Sleep(10 * time.Second)
		f.startMachines(intact)
		time.Sleep(10 * time.Second)

		require.NotEmpty(t, requireAdminCall(t, first, adminapi.Recover, adminapi.RecoverRequest{}).Groups)
		f.requireSplitCluster()
		require.Equal(t, onlyShard, f.GetMap().Shards[child].Split.Parent)
	})
}

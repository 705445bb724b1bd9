package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The histories order the parent's nodes differently, and each gives its child the ID firstChild on those nodes.
func TestRecoveryHealsAChildThatBothHistoriesOfAForkHaveCreated(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		intact, first, second := f.GetMachine(0), f.GetMachine(1), f.GetMachine(2)
		f.putObjects(intact, splitKeyCount)
		restoreFirst, restoreSecond := first.CaptureMemoryImage(), second.CaptureMemoryImage()
		f.startMachines(first, second)
		f.requireHealed()
		reversed := slices.Clone(f.GetMap().Shards[onlyShard].Nodes)
		slices.Reverse(reversed)
		require.NoError(t, intact.GetNode().Control.ResetPlacement(t.Context(), onlyShard, reversed))
		f.waitUntil("the shard has settled", time.Minute, func() bool { return f.GetMap().Shards[onlyShard].IsSettled() })
		require.Equal(t, firstChild, f.splitShard(onlyShard))

		intact.Stop()
		restoreFirst()
		restoreSecond()
		f.startMachines(first, second)
		// The split is refused once the absent node is marked as down.
		require.Equal(t, firstChild, f.requestSplit(onlyShard))
		require.NotEqual(t, reversed, f.GetMap().Shards[firstChild].Nodes)
		time.Sleep(10 * time.Second)
		f.startMachines(intact)
		time.Sleep(10 * time.Second)

		require.NotEmpty(t, requireAdminCall(t, first, adminapi.Recover, adminapi.RecoverRequest{}).Groups)
		f.requireSplitCluster()
		require.Equal(t, cluster.SplitFinished, f.GetMap().Shards[firstChild].GetSplitPhase())
	})
}

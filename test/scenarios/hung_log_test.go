package scenarios

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestVoterWhoseLogHangsIsReplaced(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		hung, follower, _ := f.getShardMachines()
		log := f.stallLog(hung)
		f.putObjects(follower, 3)
		f.waitUntil("the shard has settled without the hung voter", 6*time.Minute, func() bool { return isSettledWithout(follower, hung) })
		require.Equal(t, http.StatusServiceUnavailable, getReadiness(hung).Code)
		status := requireAdminCall(t, follower, adminapi.GetStatus, adminapi.Empty{})
		require.True(t, hasProblem("node_down")(status), "problems: %v", status.Problems)
		log.release()
		f.requireHealed()
		require.False(t, hasProblem("node_down")(requireAdminCall(t, follower, adminapi.GetStatus, adminapi.Empty{})))
	})
}

func TestIdleNodeWhoseLogHangsIsNoRebuildTarget(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		leader, lost, _ := f.getShardMachines()
		f.putObjects(leader, 3)
		f.requireHealed()
		// A node without a replica has nothing to write.
		idle := excludeMachines(f.ListMachines(), append(f.listVoters(onlyShard), f.listVoters(cluster.ControlGroup)...)...)
		f.stallLog(idle[0])
		f.waitUntil("the hung node is down", 70*time.Second, func() bool { return leader.GetNode().Control.GetMap().FindNode(idle[0].Name).IsDown })
		status := requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{})
		require.True(t, hasProblem("node_down")(status), "problems: %v", status.Problems)
		lost.CutPower(0)
		f.waitUntil("the shard has settled on sound nodes", 6*time.Minute, func() bool {
			return isSettledWithout(leader, lost) && isSettledWithout(leader, idle[0])
		})
	})
}

func TestHangOfEveryLogChangesNoMap(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		observer := f.GetMachine(0)
		f.putObjects(observer, 3)
		f.requireHealed()
		time.Sleep(time.Minute)
		expectedVersion := observer.GetNode().Control.GetMap().Version
		for _, m := range f.ListMachines() {
			f.stallLog(m)
		}
		time.Sleep(7 * time.Minute)
		f.releaseStalls()
		time.Sleep(10 * time.Second)
		f.requireHealed()
		require.Equal(t, expectedVersion, observer.GetNode().Control.GetMap().Version)
	})
}

func isSettledWithout(observer, excluded *machine) bool {
	m := observer.GetNode().Control.GetMap()
	return m.Shards[onlyShard].IsSettled() && !slices.Contains(m.Shards[onlyShard].Nodes, m.FindNode(excluded.Name).ID)
}

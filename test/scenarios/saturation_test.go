package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/transport/transporttest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestSaturatedClusterKeepsABrieflyPausedLeaderAndReplacesASilentOne(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		leader, first, second := f.getShardMachines()
		const delay = 30 * time.Millisecond
		f.Network.SetConditions(transporttest.Conditions{Delay: delay})
		var pauseTime time.Time
		pauseLeader := func(duration time.Duration) (term uint64) {
			// Late requests keep the examinations of a saturated cluster running, and with them its tolerance.
			for range 20 {
				for _, follower := range []*machine{first, second} {
					follower.GetNode().Endpoint.ExamineNode(leader.GetNode().Endpoint.Node())
				}
				time.Sleep(100 * time.Millisecond)
			}
			f.putObject(first, "key", objectSize)
			pauseTime = time.Now()
			time.AfterFunc(duration, leader.Pause())
			f.putObject(first, "key", objectSize)
			return first.GetNode().Host.GetGroup(onlyShard).GetStatus().Term
		}
		term := first.GetNode().Host.GetGroup(onlyShard).GetStatus().Term
		require.Equal(t, term, pauseLeader(1100*time.Millisecond), "the term after a pause")

		const silentDuration = 3 * time.Second
		require.Greater(t, pauseLeader(silentDuration), term)
		require.Less(t, first.GetNode().Host.GetGroup(onlyShard).GetStatus().LeaderChangeTime.Sub(pauseTime), 1500*time.Millisecond+4*2*delay,
			"the leader timeout and four round trips")
		time.Sleep(silentDuration)
	})
}

func TestSlowLeaderIsReplacedWhileMostNodesAreSlow(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, slowNode *machine, _ []*machine) {
		var shard cluster.GroupID
		for f.waitForLeader(shard) != slowNode {
			shard++
		}
		followers := excludeMachines(f.listVoters(shard), slowNode)
		for _, m := range excludeMachines(f.ListMachines(), followers...) {
			defer f.slowDownLink(m)()
		}
		f.runLoad(followers, 10*time.Second)
		leader := f.waitForLeader(shard)
		require.Contains(t, followers, leader)
		term := leader.GetNode().Host.GetGroup(shard).GetStatus().Term
		f.runLoad(followers, 25*time.Second)
		require.Equal(t, term, leader.GetNode().Host.GetGroup(shard).GetStatus().Term, "the leadership must not return")

		f.Network.SetConditions(simcluster.NormalConditions(), slowNode.Name)
		f.waitUntil("the preferred leader leads again", time.Minute, func() bool { return f.waitForLeader(shard) == slowNode })
	})
}

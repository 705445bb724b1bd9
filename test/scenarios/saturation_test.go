package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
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

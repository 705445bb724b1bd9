package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// maxStallDelay is how long a stalled node may delay a request of a quiet cluster, on the simulated clock.
const maxStallDelay = 100 * time.Millisecond

func TestStalledLeaderIsReplacedBeforeItIsFoundSlow(t *testing.T) {
	runSlowNodeScenario(t, func(t *testing.T, f *fixture, stalledNode *machine, others []*machine) {
		f.runLoad(others, time.Second)
		defer stalledNode.Pause()()
		latency := f.runLoad(others, 3*time.Second)
		t.Logf("highest latency: %s", latency)
		require.Less(t, latency, maxStallDelay)
	})
}

// A CPU quota or a busy host stops a process again and again.
func TestRepeatedBriefStallsMoveEachLeadershipOnce(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		leader, first, second := f.getShardMachines()
		gateways := []*machine{first, second}
		pauseLeader := func() {
			f.waitUntil("the preferred node leads", time.Minute, func() bool { return f.waitForLeader(onlyShard) == leader })
			f.runLoad(gateways, 200*time.Millisecond)
			time.AfterFunc(80*time.Millisecond, leader.Pause())
			f.runLoad(gateways, 200*time.Millisecond)
			time.Sleep(20 * time.Second)
		}
		initialTerms := f.sumTerms()
		pauseLeader()
		terms := f.sumTerms()
		require.Greater(t, terms, initialTerms)
		for range 10 {
			pauseLeader()
		}
		require.Equal(t, terms, f.sumTerms())
	})
}

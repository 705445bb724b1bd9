package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueSlowLeaderStaysWhileMostNodesAreSlow(t *testing.T) {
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
		var violation error
		if f.waitForLeader(shard) == slowNode {
			violation = fmt.Errorf("the slow node leads shard %s after 10 s, although both followers are fast", shard)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The third voter reaches both others, so it could lead.
func TestKnownIssueFailedLinkLeavesAShardWithTwoCopies(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, separated, third := f.getShardMachines()
		f.Network.Partition([]string{leader.Name}, []string{separated.Name})
		time.Sleep(5 * time.Second)
		f.putObjects(third, 3)
		expectedIndex := third.GetNode().Host.GetGroup(onlyShard).GetStatus().AppliedIndex
		time.Sleep(3 * time.Minute)
		var violation error
		if group := separated.GetNode().Host.GetGroup(onlyShard); group != nil && group.GetStatus().AppliedIndex <= expectedIndex {
			violation = errors.New("a voter has received no entry for three minutes, and neither it nor its leader has moved")
		}
		knownissues.ExpectFailure(t, violation)
		f.Network.Heal()
		require.NoError(t, f.WaitHealed(healTimeout))
	})
}

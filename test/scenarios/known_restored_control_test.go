package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// restoreControlGroupWithoutOutsider undoes ten keys, and creates a bucket and restoredKeyCount keys before the only
// node with the newer map returns.
func (f *fixture) restoreControlGroupWithoutOutsider(restoredKeyCount int) (outsider *machine) {
	voters := f.listVoters(cluster.ControlGroup)
	outsider = excludeMachines(f.ListMachines(), voters...)[0]
	var restoreFunctions []func()
	for _, voter := range voters {
		restoreFunctions = append(restoreFunctions, voter.CaptureMemoryImage())
	}
	f.startMachines(voters...)
	f.requireHealed()
	f.writeHistory(outsider, "original", 10, 0)
	outsider.Kill()
	for _, restoreImage := range restoreFunctions {
		restoreImage()
	}
	f.startMachines(voters...)
	time.Sleep(10 * time.Second)
	f.writeHistory(voters[0], "restored", restoredKeyCount, 0)
	f.startMachines(outsider)
	time.Sleep(time.Minute)
	return outsider
}

func expectLostBucket(t *testing.T, m *machine) {
	response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodHead, Target: "/restored"})
	require.NoError(t, err)
	var violation error
	if response.Status == http.StatusNotFound {
		violation = fmt.Errorf("%s answers 404 for an acknowledged bucket", m)
	}
	knownissues.ExpectFailure(t, violation)
}

func TestKnownIssueNodeKeepsTheMapOfALostHistory(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		expectLostBucket(t, f.restoreControlGroupWithoutOutsider(20))
	})
}

func TestKnownIssueRecoveryFromALateMapDiscardsNewBuckets(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		outsider := f.restoreControlGroupWithoutOutsider(0)
		requireAdminCall(t, outsider, adminapi.Recover, adminapi.RecoverRequest{})
		f.requireHealed()
		expectLostBucket(t, outsider)
	})
}

func TestKnownIssueRecoveryTakesAnAddedVoterForLost(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 4, ShardCount: 1}, func(_ *testing.T, f *fixture) {
		if lostNodes := f.planAfterLateMap().LostNodes; len(lostNodes) > 0 {
			violation = fmt.Errorf("the plan names the lost nodes %v, although every node runs", lostNodes)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

package scenarios

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueUnreadRotCountsAsACopy(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.putSealedObjects(leader)
		f.rotBody(follower, f.objects[formatKey(0)])
		require.NoError(t, f.WaitHealed(healTimeout))
		var violation error
		if f.countBadCopies(follower) > 0 {
			violation = errors.New("wait-healed succeeded while a voter had a corrupt copy")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

func TestKnownIssueLeaderServesWrongRowsUntilAComparison(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		f.deleteObjectRows(leader)
		var violation error
		if send(follower, http.MethodGet, "key", nil).Status == http.StatusNotFound {
			violation = errors.New("status 404 for an acknowledged object, expected 200 or 503")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

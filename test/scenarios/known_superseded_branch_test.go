package scenarios

import (
	"errors"
	"net/http"
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRecoveredGroupSupersedesARestoredBranch(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		asked, revoked := f.forkBeforeRecovery(true)
		var violation error
		if f.getStatusWithKey(asked, revoked, "/bucket") == http.StatusOK {
			violation = errors.New("the key that the restored voters revoked is accepted")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

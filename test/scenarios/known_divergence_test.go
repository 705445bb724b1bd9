package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRecoveryLeavesObjectsWithoutABucket(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.recoverWithoutBucket()
		var violation error
		if count := requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{}).ChunkCount; count > 0 && !strings.Contains(f.fetchText("/"), "restored") {
			violation = fmt.Errorf("the shards keep %d chunks of a bucket that the recovery discarded", count)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

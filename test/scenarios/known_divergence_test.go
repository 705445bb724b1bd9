package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The restored machines truncate the log of the shard and send a snapshot, so only the control group diverges.
func TestKnownIssueRecoveryLeavesObjectsWithoutABucket(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.recoverFromTwoHistories(func(m *machine) { f.writeHistory(m, "original", 10, 0) }, func(m *machine) { f.writeHistory(m, "restored", 0, 80) })
		var violation error
		if count := requireAdminCall(t, f.GetMachine(0), adminapi.GetStatus, adminapi.Empty{}).ChunkCount; count > 0 && !strings.Contains(f.fetchText("/"), "restored") {
			violation = fmt.Errorf("the shards keep %d chunks of a bucket that the recovery discarded", count)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

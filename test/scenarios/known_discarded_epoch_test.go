package scenarios

import (
	"testing"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueCopyOfAnEarlierDiscardedEpochStopsTheControlGroup(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		restored, _ := f.restoreToDiscardedBranch(1, true)
		_, err := restored.GetNode().Control.SyncMap(t.Context())
		knownissues.ExpectFailure(t, err)
	})
}

package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueSnapshotsOfAWrongLeaderReplaceBothIntactStates(t *testing.T) {
	runScenario(t, simcluster.Config{RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
		wrong, first, second := f.getShardMachines()
		f.putObject(wrong, "key", objectSize)
		f.deleteObjectRows(wrong)
		first.Kill()
		f.putObjects(wrong, 100)
		second.Kill()
		f.startMachines(first)
		time.Sleep(time.Minute)
		f.putObjects(wrong, 100)
		f.startMachines(second)
		time.Sleep(scrubInterval)
		var violation error
		if f.WaitHealed(healTimeout) == nil && send(second, http.MethodGet, "key", nil).Status == http.StatusNotFound {
			violation = errors.New("status 404 for an acknowledged object after wait-healed, expected 200 or 503")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

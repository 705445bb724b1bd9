package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueBranchesThatRemovedEachOtherBothServe(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		survivor, lost := f.recoverRemovedSurvivor()
		survivor.Stop()
		f.startMachines(lost...)
		time.Sleep(10 * time.Second)
		f.startMachines(survivor)
		time.Sleep(time.Minute)
		var violation error
		if lost[0].GetExitError() == nil && send(lost[0], http.MethodGet, "recovered", nil).Status == http.StatusNotFound {
			violation = errors.New("a removed voter answers 404 for a write that the survivor has acknowledged")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

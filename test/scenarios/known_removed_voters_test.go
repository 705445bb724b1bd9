package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRemovedVotersServeWhileNoLaterNodeAnswers(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.recoverWithoutLateChange(survivor, lost)
		survivor.Kill()
		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		isAcknowledged := send(lost[0], http.MethodPut, "key", []byte("removed")).Status == http.StatusOK
		f.startMachines(survivor)
		time.Sleep(30 * time.Second)
		var violation error
		if isAcknowledged && send(survivor, http.MethodGet, "key", nil).Status == http.StatusNotFound {
			violation = errors.New("the survivor answers 404 for a write that a removed voter has acknowledged")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

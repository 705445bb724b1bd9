package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueOneWrongClockBesideAFailedNodeRefusesWrites(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
		leader, wrong, absent := f.getShardMachines()
		absent.Kill()
		setClockOffsets(2*time.Minute, wrong)
		time.Sleep(30 * time.Second)
		if status := send(leader, http.MethodPut, "key", nil).Status; status != http.StatusOK {
			violation = fmt.Errorf("a PUT on the node with the correct clock has status %d, expected 200", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

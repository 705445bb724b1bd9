package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueWrongClockStopsWritesAfterRestartsDuringAnAbsence(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, fast, absent := f.getShardMachines()
		setClockOffsets(2*time.Minute, fast)
		absent.Kill()
		leader.Kill()
		fast.Kill()
		f.startMachines(leader, fast)
		f.waitForLeader(onlyShard)
		time.Sleep(time.Minute)
		var violation error
		if response := send(leader, http.MethodPut, "key", nil); response.Status != http.StatusOK {
			violation = fmt.Errorf("status %d, expected 200: %s", response.Status, response.Body)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

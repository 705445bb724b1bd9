package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRebuildBesideAWrongReplicaStopsItsShard(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, rebuilt, wrong := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		f.writeForeignRow(wrong, onlyShard, "a", 1)
		rebuilt.Wipe()
		f.startMachines(rebuilt)
		time.Sleep(healTimeout)
		var violation error
		if status := send(leader, http.MethodGet, "key", nil).Status; status != http.StatusOK {
			violation = fmt.Errorf("status %d after %s, expected 200", status, healTimeout)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

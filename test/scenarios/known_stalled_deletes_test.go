package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueDeletesStallOnCriticalVolumes(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 4}, func(t *testing.T, f *fixture) {
		repeatDelete := f.deleteOnCriticalVolumes(f.GetMachine(0))
		time.Sleep(time.Minute)
		var violation error
		if !repeatDelete() {
			violation = errors.New("DeleteObjects is refused after a minute without requests")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueStatusSaysLostAfterAFormerVoterHasReturned(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(100)
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		requireAdminCall(t, voters[0], adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(objectSize * 4))})
		f.startMachines(former)
		var violation error
		f.waitUntil("the shard heals", healTimeout, func() bool {
			status := requireAdminCall(t, voters[0], adminapi.GetStatus, adminapi.Empty{})
			if status.Health == adminapi.HealthLost {
				violation = errors.New("status says LOST while a running node has every body")
			}
			return status.IsHealed
		})
		knownissues.ExpectFailure(t, violation)
	})
}

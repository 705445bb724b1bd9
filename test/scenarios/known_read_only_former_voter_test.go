package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueCopiesOnAFormerVotersReadOnlyDiskAreReportedAsLost(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies(3)
		setBodyInjector(former, disktest.RefuseWrites(simcluster.GetBodyDirectory(0)))
		f.startMachines(append(voters, former)...)
		time.Sleep(healTimeout)
		var violation error
		if lost := requireAdminCall(t, voters[0], adminapi.ListDamage, adminapi.DamageRequest{Limit: 10}).Chunks; len(lost) > 0 {
			violation = fmt.Errorf("%d chunks with a readable copy are listed as lost, expected 0", len(lost))
		}
		knownissues.ExpectFailure(t, violation)
	})
}

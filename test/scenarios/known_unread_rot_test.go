package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueFormerVoterDeletesItsCopyOfABodyThatHasRottedOnEveryVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, former, _ := f.getShardMachines()
		requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0)), IsRebalancePaused: new(true)})
		f.putObjects(leader, 1)
		f.requireHealed()
		former.Kill()
		time.Sleep(15 * time.Minute)
		require.NoError(t, f.WaitHealed(healTimeout))
		for _, m := range f.listVoters(onlyShard) {
			f.rotBody(m, f.objects[formatKey(0)])
		}
		f.startMachines(former)
		time.Sleep(5 * time.Minute)
		var err error
		if len(f.listBodies(former)) == 0 {
			err = errors.New("the former voter has deleted the only intact copy")
		}
		knownissues.ExpectFailure(t, err)
	})
}

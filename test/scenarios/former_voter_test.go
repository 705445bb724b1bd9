package scenarios

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// replaceVoterAndLoseBodies returns a stopped former voter that has the only copies of three objects.
func (f *fixture) replaceVoterAndLoseBodies() (former *machine, voters []*machine) {
	leader, former, _ := f.getShardMachines()
	f.putObjects(leader, 3)
	require.NoError(f.t, f.WaitHealed(time.Minute))
	former.Kill()
	time.Sleep(15 * time.Minute)
	require.NoError(f.t, f.WaitHealed(healTimeout))
	voters = f.listVoters(onlyShard)
	require.NotContains(f.t, voters, former)
	for _, m := range voters {
		m.Kill()
	}
	for _, m := range voters {
		deleteSegments(m)
	}
	return former, voters
}

func TestLostBodiesAreFetchedFromAFormerVoter(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies()
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		f.startMachines(former)
		f.requireHealed()
		f.waitUntil("the former voter deletes its copies", time.Minute, func() bool { return len(f.listBodies(former)) == 0 })
	})
}

func TestFormerVoterKeepsItsBodiesWhileNoVoterIsComplete(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		former, voters := f.replaceVoterAndLoseBodies()
		f.startMachines(voters...)
		f.requireNotHealed(voters[0], time.Minute)
		failBodyOperations(former, syscall.EMFILE, disktest.OpRead)
		f.startMachines(former)
		f.requireNotHealed(voters[0], 5*time.Minute)
		require.Len(t, f.listBodies(former), 3)
		former.SetInjector(nil)
		f.requireHealed()
	})
}

package scenarios

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestMoveThatWaitsForAVoterIsNamedAfterAMinute(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, drained, absent := f.getShardMachines()
		isNamed := func() bool {
			return hasProblem("move_stalled")(requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{}))
		}
		for index := range 240 {
			f.putObject(leader, formatKey(index), 64<<10)
		}
		f.requireHealed()
		// The copy takes about three minutes, during which the move advances.
		requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(48 << 10))})
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		for range 20 {
			time.Sleep(5 * time.Second)
			require.False(t, isNamed())
		}
		requireAdminCall(t, leader, adminapi.SetMaintenance, adminapi.NodeFlagRequest{Node: absent.Name, IsSet: true})
		absent.Stop()
		requireAdminCall(t, leader, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(1 << 20))})
		f.waitUntil("the move is named", 4*time.Minute, func() bool { time.Sleep(5 * time.Second); return isNamed() })
		f.requireProblem(leader, "move_stalled", absent.Name+" does not answer")
		f.startMachines(absent)
		f.waitUntil("the move has ended", healTimeout, func() bool { return isSettledWithout(leader, drained) })
		require.False(t, isNamed())
	})
}

func TestFailingSnapshotIsNamedWithItsError(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, drained, _ := f.getShardMachines()
		target := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
		// A smaller snapshot needs no file.
		f.putObjects(leader, 300)
		target.SetInjector(func(_ simcluster.Volume, _ disktest.Operation, path string) error {
			if strings.Contains(path, "/snapshots/") {
				return syscall.EACCES
			}
			return nil
		})
		requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: drained.Name, IsSet: true})
		time.Sleep(80 * time.Second)
		f.requireProblem(leader, "snapshot_failing", syscall.EACCES.Error())
		target.SetInjector(nil)
		f.waitUntil("the move has ended", healTimeout, func() bool { return isSettledWithout(leader, drained) })
		require.False(t, hasProblem("snapshot_failing")(requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{})))
	})
}

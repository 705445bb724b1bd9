package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestStatusStaysHealedDuringALeadershipTransfer(t *testing.T) {
	const syncLatency = 5 * time.Millisecond
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 3)
		f.requireHealed()
		for _, m := range f.ListMachines() {
			m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
				if volume == simcluster.VolumeRuntime && operation == disktest.OpWrite {
					time.Sleep(syncLatency)
				}
				return nil
			})
		}
		for _, group := range []cluster.GroupID{onlyShard, cluster.ControlGroup} {
			for delay := time.Duration(0); delay < 4*syncLatency; delay += time.Millisecond {
				leader := f.waitForLeader(group)
				successor := excludeMachines(f.ListMachines(), leader)[0]
				leader.GetNode().Host.GetGroup(group).TransferLeadership(successor.GetNode().Host.GetGroup(group).GetStatus().ID)
				time.Sleep(delay)
				status := requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{})
				require.Equal(t, adminapi.HealthHealed, status.Health, "%s after a transfer in group %s: %v", delay, group, status.Problems)
				time.Sleep(2 * time.Second)
			}
		}
	})
}

package scenarios

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// recoverWithoutLateChange recovers the cluster on survivor. The lost machines, which stay off, have a map change that it lacks.
func (f *fixture) recoverWithoutLateChange(survivor *machine, lost []*machine) {
	survivor.Kill()
	// The election starts an epoch that the survivor lacks.
	for _, m := range lost {
		m.Stop()
	}
	f.startMachines(lost...)
	time.Sleep(10 * time.Second)
	f.writeHistory(lost[0], "late", 0, 0)
	for _, m := range lost {
		m.Kill()
	}
	f.startMachines(survivor)
	time.Sleep(10 * time.Second)
	requireAdminCall(f.t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{lost[0].Name, lost[1].Name}})
}

func TestRemovedVotersRefuseWritesWhileTheRecoveredGroupHasNoLeader(t *testing.T) {
	runScenario(t, simcluster.Config{ShardCount: 16}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.recoverWithoutLateChange(survivor, lost)
		for range 5 {
			f.startMachines(f.AddMachine())
		}
		time.Sleep(3 * time.Minute)
		stopped := slices.DeleteFunc(f.listVoters(cluster.ControlGroup), func(m *machine) bool { return m == survivor })[:2]
		for _, m := range stopped {
			m.Kill()
		}
		time.Sleep(10 * time.Second)

		requireRefusedWrites := func() {
			for index := range 16 {
				require.Equal(t, http.StatusServiceUnavailable, send(lost[index%2], http.MethodPut, formatKey(index), nil).Status)
			}
		}
		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		requireRefusedWrites()
		for _, m := range lost {
			m.Kill()
		}
		f.startMachines(lost...)
		requireRefusedWrites()
		f.startMachines(stopped...)
		time.Sleep(30 * time.Second)
		for _, m := range lost {
			require.ErrorIs(t, m.GetExitError(), control.ErrNodeRemoved)
		}
	})
}

func TestRemovedVotersAcknowledgeNoMapChangeAfterSeeingTheRecovery(t *testing.T) {
	// The gateway is a seed of the removed voters. It would stop their control group if they were its seeds too.
	configureGateway := func(m *machine, config *node.Config) {
		if m.Name == "node3" {
			config.IsGatewayOnly, config.JoinAddresses = true, config.JoinAddresses[:1]
		}
	}
	runScenario(t, simcluster.Config{ConfigureNode: configureGateway}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.recoverWithoutLateChange(survivor, lost)
		f.startMachines(f.AddMachine())
		time.Sleep(10 * time.Second)
		survivor.Kill()

		f.startMachines(lost...)
		time.Sleep(30 * time.Second)
		for _, m := range lost {
			_, err := m.GetNode().Control.CreateAccessKey(t.Context(), cluster.AccessKey{Name: "key"})
			require.ErrorIs(t, err, control.ErrUnavailable)
		}
	})
}

func TestRemovedVotersWithTheirOwnLeaderExitWhenAPartitionEnds(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		survivor, lost := f.GetMachine(0), f.ListMachines()[1:]
		f.Partition(survivor)
		time.Sleep(30 * time.Second)
		requireAdminCall(t, survivor, adminapi.Recover, adminapi.RecoverRequest{LostNodes: []string{lost[0].Name, lost[1].Name}})
		time.Sleep(30 * time.Second)

		f.Network.Heal()
		time.Sleep(time.Minute)
		for _, m := range lost {
			require.ErrorIs(t, m.GetExitError(), control.ErrNodeRemoved)
		}
	})
}

package scenarios

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// slowDownLog adds duration to each attempt to write the marker that ends a log sync of m, until the result is called.
func (f *fixture) slowDownLog(m *machine, duration time.Duration) (release func()) {
	released := make(chan struct{})
	s := &stall{release: sync.OnceFunc(func() { close(released) })}
	f.stalls = append(f.stalls, s)
	m.SetInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
		if volume == simcluster.VolumeRuntime && operation == disktest.OpWrite {
			select {
			case <-released:
			case <-time.After(duration):
			}
		}
		return nil
	})
	return s.release
}

// waitUnderWrites is waitUntil with one PUT to m before each check.
func (f *fixture) waitUnderWrites(m *machine, description string, timeout time.Duration, condition func() bool) {
	f.waitUntil(description, timeout, func() bool {
		time.Sleep(300 * time.Millisecond)
		return send(m, http.MethodPut, "load", nil).Status == http.StatusOK && condition()
	})
}

func TestRebuildTargetWhoseLogSyncsAreSlowIsReplaced(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 12 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
				leader, lost, _ := f.getShardMachines()
				f.putObjects(leader, 3)
				f.requireHealed()
				spares := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)
				slow, sound := spares[0], spares[1]
				setMaintenance := func(isOn bool) {
					require.NoError(t, leader.GetNode().Control.SetMaintenance(t.Context(), sound.Name, isOn))
				}
				lost.CutPower(0)
				setMaintenance(true)
				time.Sleep(f.GetMap().Settings.ReplaceAfter - 5*time.Second)
				release := f.slowDownLog(slow, duration)
				f.waitUnderWrites(leader, "the slow node is the target", time.Minute, func() bool {
					m := leader.GetNode().Control.GetMap()
					return slices.Contains(m.Shards[onlyShard].Nodes, m.FindNode(slow.Name).ID)
				})
				setMaintenance(false)
				f.waitUnderWrites(leader, "the shard has settled on sound nodes", 4*time.Minute, func() bool {
					return isSettledWithout(leader, lost) && isSettledWithout(leader, slow)
				})
				status := requireAdminCall(t, leader, adminapi.GetStatus, adminapi.Empty{})
				require.True(t, slices.ContainsFunc(status.Nodes, func(node adminapi.NodeStatus) bool { return node.IsMetadataDiskHung }))
				release()
				f.waitUntil("the node is up", 2*time.Minute, func() bool { return !leader.GetNode().Control.GetMap().FindNode(slow.Name).IsDown })
				f.requireObjects(leader)
			})
		})
	}
}

func TestSlowSyncsOfEveryLogMarkNoNodeAsDown(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		f.requireHealed()
		for _, m := range f.ListMachines() {
			f.slowDownLog(m, 1500*time.Millisecond)
		}
		for range 180 {
			time.Sleep(time.Second)
			for _, m := range f.ListMachines() {
				require.False(t, m.GetNode().Host.IsDiskHung(), "node %s", m)
			}
		}
		f.releaseStalls()
	})
}

// A replica under write load may need two syncs to become current, and its report waits for one second.
func TestIdleNodeWhoseLogSyncsTakeAlmostASecondIsDown(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		leader, slow, _ := f.getShardMachines()
		defer f.slowDownLog(slow, 300*time.Millisecond)()
		f.waitUntil("the slow node is down", 2*time.Minute, func() bool { return leader.GetNode().Control.GetMap().FindNode(slow.Name).IsDown })
	})
}

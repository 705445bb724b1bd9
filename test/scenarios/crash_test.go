package scenarios

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// operation is one run of background work that is about to begin on target.
type operation struct {
	target *machine
	// isDone is polled while the target runs.
	isDone func() bool
}

// crashAtEachStep repeats an operation, cutting the target's power before its first write or sync, then before its
// second, and so on, until the operation finishes sooner. After each crash the operation must finish by itself.
func (f *fixture) crashAtEachStep(begin func() operation) {
	for step := int32(1); ; step++ {
		current := begin()
		target := current.target
		var stepCount atomic.Int32
		target.SetInjector(func(_ simcluster.Volume, kind disktest.Operation, path string) error {
			if (kind == disktest.OpWrite || kind == disktest.OpSync) && stepCount.Add(1) == step {
				f.Logf("crash at step %d, on %s", step, path)
				target.CutPower(int(step) % 3 * 50)
			}
			return nil
		})
		f.Network.Heal()
		f.waitUntil("the operation has finished or crashed", time.Minute, func() bool { return target.GetNode() == nil || current.isDone() })
		target.SetInjector(nil)
		if stepCount.Load() < step {
			f.t.Logf("the operation has %d steps", step-1)
			require.Greater(f.t, step, int32(3))
			return
		}
		f.startMachines(target)
		f.waitUntil("the operation has finished after the crash", healTimeout, current.isDone)
		f.requireHealed()
	}
}

// missWrites restarts m after write, and leaves it cut off from the other nodes.
func (f *fixture) missWrites(m *machine, write func()) {
	m.Kill()
	write()
	f.Partition(m)
	f.startMachines(m)
}

// isReplicaComplete asks over the network, because m may crash during the call.
func (f *fixture) isReplicaComplete(m *machine) bool {
	caller := excludeMachines(f.ListRunningMachines(), m)[0].GetNode().Endpoint
	report, err := replica.GetReport.Call(f.t.Context(), caller, m.GetNode().Endpoint.Node(), &replica.ReportRequest{Shard: onlyShard})
	return err == nil && report.IsComplete
}

func TestCrashAtEachStepOfSnapshotInstallation(t *testing.T) {
	const retainedEntryCount = 4
	runScenario(t, simcluster.Config{RetainedEntryCount: retainedEntryCount}, func(t *testing.T, f *fixture) {
		f.putObjects(f.GetMachine(0), 3)
		f.crashAtEachStep(func() operation {
			leader, _, target := f.getShardMachines()
			missedIndex := leader.GetNode().Host.GetGroup(onlyShard).GetStatus().AppliedIndex + 1
			f.missWrites(target, func() {
				// The leader keeps its log for a follower that it has not yet found to be unreachable.
				time.Sleep(time.Second)
				f.putObject(leader, formatKey(0), 0)
				for range 3 * retainedEntryCount {
					f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, "absent", nil)
				}
			})
			return operation{target, func() bool {
				index, err := multiraft.GetSnapshotIndex(target.GetNode().Metadata, onlyShard)
				require.NoError(t, err)
				return index >= missedIndex
			}}
		})
	})
}

func TestCrashAtEachStepOfBackfill(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
		f.crashAtEachStep(func() operation {
			leader, _, target := f.getShardMachines()
			f.missWrites(target, func() { f.putObjects(leader, 2) })
			return operation{target, func() bool { return f.isReplicaComplete(target) }}
		})
	})
}

func TestCrashAtEachStepOfCollection(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(_ *testing.T, f *fixture) {
		f.crashAtEachStep(func() operation {
			target := f.waitForLeader(onlyShard)
			// The live bodies share a segment with the garbage.
			f.putObjects(target, 3)
			garbage := [][]byte{f.getSealedBody(f.objects[formatKey(0)]), f.getSealedBody(f.objects[formatKey(1)])}
			f.putObject(target, formatKey(0), objectSize)
			f.deleteObject(target, formatKey(1))
			f.closeOpenEpochs()
			return operation{target, func() bool {
				return len(f.listBodies(target)) == 2 && len(f.findCopies(target, garbage[0]))+len(f.findCopies(target, garbage[1])) == 0
			}}
		})
	})
}

func TestCrashAtEachStepOfReplicaSwap(t *testing.T) {
	for _, role := range []string{"learner", "outgoing leader", "remaining leader"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
				f.putObjects(f.GetMachine(0), 3)
				f.crashAtEachStep(func() operation {
					leader, outgoing, _ := f.getShardMachines()
					learner := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
					target := leader
					switch role {
					case "learner":
						target = learner
					case "outgoing leader":
						outgoing = leader
					}
					f.putObjects(leader, 1)
					requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: learner.Name})
					requireAdminCall(t, leader, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: outgoing.Name, IsSet: true})
					return operation{target, func() bool {
						n := outgoing.GetNode()
						return n != nil && n.Host.GetGroup(onlyShard) == nil && f.GetMap().GetPlacement(onlyShard).IsSettled() &&
							slices.Contains(f.listVoters(onlyShard), learner)
					}}
				})
			})
		})
	}
}

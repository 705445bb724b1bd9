package scenarios

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// runWithCopiedNode provides copyNode, which returns a new machine with the disks and the node name of original.
func runWithCopiedNode(t *testing.T, scenario func(t *testing.T, f *fixture, copyNode func(original *machine) *machine)) {
	runWithCopyAmongNodes(t, 3, scenario)
}

func runWithCopyAmongNodes(t *testing.T, nodeCount int, scenario func(t *testing.T, f *fixture, copyNode func(original *machine) *machine)) {
	var copiedName atomic.Value
	config := simcluster.Config{NodeCount: nodeCount, ConfigureNode: func(m *machine, config *node.Config) {
		if m.Index >= nodeCount {
			config.Name = copiedName.Load().(string)
			config.Zone = config.Name
		}
	}}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		scenario(t, f, func(original *machine) *machine {
			copiedName.Store(original.Name)
			copied := f.AddMachine()
			copied.RestoreImage(original.CaptureImage())
			return copied
		})
	})
}

// requireDuplicate starts m, which must exit because holder has its node ID.
func (f *fixture) requireDuplicate(m, holder *machine) {
	f.t.Helper()
	err := m.Start()
	if err == nil {
		f.waitUntil("the copy exits", time.Minute, func() bool { return m.GetExitError() != nil })
		err = m.GetExitError()
	}
	require.ErrorIs(f.t, err, node.ErrDuplicateNode)
	require.ErrorContains(f.t, err, holder.GetPeerAddress())
}

func TestSnapshotOfARunningNodeDoesNotReplaceIt(t *testing.T) {
	runWithCopiedNode(t, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
		original, a, b := f.getShardMachines()
		snapshot := copyNode(original)
		b.Kill()
		f.putObjects(a, 5)
		f.requireDuplicate(snapshot, original)
		f.putObjects(a, 10)
		f.requireObjects(a, original)
	})
}

func TestFormerPeerDoesNotEvictARunningNodeForItsOldCopy(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved=", isMoved), func(t *testing.T) {
			runWithCopyAmongNodes(t, 4, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
				control := f.listVoters(cluster.ControlGroup)
				running, former, absent := control[0], control[1], control[2]
				witness := excludeMachines(f.ListMachines(), control[:3]...)[0]
				outdated := copyNode(running)
				requireAdminCall(t, witness, adminapi.SetDraining, adminapi.NodeFlagRequest{Node: former.Name, IsSet: true})
				f.waitUntil("the drained node has no replica", healTimeout, func() bool { return len(former.GetNode().Host.ListGroups()) == 0 })
				running.Stop()
				if isMoved {
					// The former peer is down during the move, and the old copy has the address in its record.
					former.Stop()
					moved := copyNode(running)
					running.RestoreImage(outdated.CaptureImage())
					running, outdated = moved, running
					f.Network.Partition([]string{former.Name}, []string{running.Name})
				}
				f.startMachines(running)
				require.NoError(t, f.WaitHealed(healTimeout))
				if isMoved {
					f.startMachines(former)
				}
				absent.Kill()
				f.putObjects(witness, 5)
				if !isMoved {
					requireAdminCall(t, former, adminapi.GetStatus, adminapi.Empty{})
				}
				process := running.GetNode()

				// The former peer answers the probes of the copy before the witness refuses it.
				f.Network.Partition([]string{outdated.Name}, []string{witness.Name})
				time.AfterFunc(3*time.Second, f.Network.Heal)
				f.requireDuplicate(outdated, running)
				for range 10 {
					time.Sleep(time.Second)
					require.True(t, process == running.GetNode(), "the running node has stopped")
					requireAdminCall(t, former, adminapi.GetStatus, adminapi.Empty{})
				}
				f.requireObjects(running, witness, former)
			})
		})
	}
}

func TestOutdatedCopiesOfTwoNodesElectNoLeader(t *testing.T) {
	runWithCopiedNode(t, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
		first, second, lagging := f.getShardMachines()
		var moved []*machine
		for index, original := range []*machine{first, second} {
			original.Stop()
			moved = append(moved, copyNode(original))
			f.startMachines(moved[index])
			require.NoError(t, f.WaitHealed(healTimeout))
		}
		lagging.Stop()
		f.putObjects(moved[0], 5)
		for _, m := range f.ListMachines() {
			m.CutPower(0)
		}
		f.startMachines(lagging, first, second)
		time.Sleep(10 * time.Second)
		f.requireUnavailable(formatKey(0), lagging)
	})
}

func TestOldCopyOfAMovedNodeIsRefused(t *testing.T) {
	runWithCopiedNode(t, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
		original, a, b := f.getShardMachines()
		original.Stop()
		moved := copyNode(original)
		f.startMachines(moved)
		f.putObjects(a, 5)
		require.NoError(t, f.WaitHealed(healTimeout))
		// A service manager starts the refused process again.
		for range 3 {
			original.CutPower(0)
			f.requireDuplicate(original, moved)
		}
		status := requireAdminCall(t, a, adminapi.GetStatus, adminapi.Empty{})
		index := slices.IndexFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code == "duplicate_node" })
		require.NotEqual(t, -1, index, "problems: %v", status.Problems)
		require.Contains(t, status.Problems[index].Message, original.GetPeerAddress())
		require.Contains(t, status.Problems[index].Message, moved.GetPeerAddress())
		b.Kill()
		f.putObjects(a, 10)
		f.requireObjects(a, moved)

		// Without the holder, the old copy counts as a restored disk once the operator allows it.
		f.startMachines(b)
		require.NoError(t, f.WaitHealed(healTimeout))
		moved.CutPower(0)
		f.requireDuplicate(original, moved)
		require.NoError(t, original.GetDisks().Metadata.Remove("/data/duplicate"))
		f.startMachines(original)
		require.NoError(t, f.WaitHealed(healTimeout))
		a.Kill()
		f.requireObjects(original, b)
	})
}

func TestReplacedProcessElectsNoLeaderAfterItsPeerRestarts(t *testing.T) {
	runWithCopiedNode(t, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
		a, b, original := f.getShardMachines()
		f.Network.Isolate(original.Name)
		moved := copyNode(original)
		f.startMachines(moved)
		time.Sleep(30 * time.Second)
		b.Kill()
		f.putObjects(a, 20)
		a.Kill()
		moved.Kill()
		f.Network.ResetConnections(original.Name)
		f.Network.Reconnect(original.Name)
		f.startMachines(b)
		f.requireUnavailable(formatKey(0), b)
		f.startMachines(a)
		require.NoError(t, f.WaitHealed(healTimeout))
		f.requireObjects(a, b, original)
	})
}

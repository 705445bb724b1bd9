package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/node"
)

// startPeerWithOldDirectory lets peer answer the probes of outdated before it reaches moved, and moved before any other machine.
func (f *fixture) startPeerWithOldDirectory(peer, outdated, moved *machine) {
	var otherNames []string
	for _, m := range excludeMachines(f.ListMachines(), peer, outdated, moved) {
		otherNames = append(otherNames, m.Name)
	}
	f.Network.Partition([]string{outdated.Name, peer.Name}, append(slices.Clone(otherNames), moved.Name))
	f.startMachines(peer)
	time.AfterFunc(3*time.Second, func() {
		f.Network.Heal()
		f.Network.Partition([]string{outdated.Name, peer.Name}, otherNames)
	})
	time.AfterFunc(13*time.Second, f.Network.Heal)
	f.startMachines(outdated)
	time.Sleep(30 * time.Second)
}

func TestReplacedPeerThatStartsWithAnOldDirectoryDoesNotEvictTheMovedNode(t *testing.T) {
	t.Run("token", func(t *testing.T) {
		runWithCopyAmongNodes(t, 4, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
			control := f.listVoters(cluster.ControlGroup)
			outdated, replaced, absent := control[0], control[1], control[2]
			witness := excludeMachines(f.ListMachines(), control[:3]...)[0]
			replaced.Stop()
			time.Sleep(10 * time.Second)
			outdated.Stop()
			moved := copyNode(outdated)
			outdated.CutPower(0)
			f.startMachines(moved)
			time.Sleep(f.GetMap().Settings.ReplaceAfter + time.Minute)
			require.NotContains(t, f.listVoters(cluster.ControlGroup), replaced)
			absent.Kill()
			f.putObjects(witness, 5)
			process := moved.GetNode()
			f.startPeerWithOldDirectory(replaced, outdated, moved)
			require.True(t, process == moved.GetNode(), "the moved node has stopped")
			require.ErrorIs(t, outdated.GetExitError(), node.ErrDuplicateNode)
			f.requireObjects(witness, moved)
		})
	})
	t.Run("marker among five voters", func(t *testing.T) {
		runWithCopyAmongNodes(t, 7, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
			control := excludeMachines(f.listVoters(cluster.ControlGroup), f.listVoters(onlyShard)...)
			outdated, replaced := control[0], control[1]
			replaced.Kill()
			outdated.Kill()
			moved := copyNode(outdated)
			restoreFiles(moved, moved.CaptureImage())
			f.startMachines(moved)
			time.Sleep(f.GetMap().Settings.ReplaceAfter + time.Minute)
			require.NotContains(t, f.listVoters(cluster.ControlGroup), replaced)
			process := moved.GetNode()
			f.startPeerWithOldDirectory(replaced, outdated, moved)
			require.True(t, process == moved.GetNode(), "the moved node has stopped")
			require.ErrorIs(t, outdated.GetExitError(), node.ErrDuplicateNode)
		})
	})
}

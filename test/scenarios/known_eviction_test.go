package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueReplacedPeerThatStartsWithAnOldCopyEvictsTheMovedNode(t *testing.T) {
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

		// The replaced peer answers the probes of the copy before it learns of its replacement.
		f.Network.Partition([]string{outdated.Name, replaced.Name}, []string{moved.Name, witness.Name})
		f.startMachines(replaced)
		time.AfterFunc(3*time.Second, func() {
			f.Network.Heal()
			f.Network.Partition([]string{outdated.Name, replaced.Name}, []string{witness.Name})
		})
		time.AfterFunc(13*time.Second, f.Network.Heal)
		f.startMachines(outdated)
		time.Sleep(30 * time.Second)
		var violation error
		if moved.GetNode() != process {
			violation = fmt.Errorf("%s has stopped for a peer that is in none of its groups", moved)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

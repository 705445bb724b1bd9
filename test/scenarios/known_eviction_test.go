package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueCopyEvictsANodeThatOneMemberCannotReach(t *testing.T) {
	runWithCopiedNode(t, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
		running, connected, disconnected := f.getShardMachines()
		outdated, process := copyNode(running), running.GetNode()
		f.Network.Partition([]string{running.Name}, []string{disconnected.Name})
		f.Network.Partition([]string{outdated.Name}, []string{connected.Name})
		f.putObjects(connected, 5)
		f.startMachines(outdated)
		time.Sleep(30 * time.Second)
		f.Network.Heal()
		time.Sleep(30 * time.Second)
		var violation error
		if running.GetNode() != process {
			violation = fmt.Errorf("%s has stopped although it always reached %s", running, connected)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

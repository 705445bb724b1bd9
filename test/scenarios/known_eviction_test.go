package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

// The moved node takes part in the control group, while its shard waits for the absent voter. That voter then confirms the old directory.
func TestKnownIssueVoterThatMissedAMoveEvictsTheMovedNodeForItsOldDirectory(t *testing.T) {
	runWithCopyAmongNodes(t, 7, func(t *testing.T, f *fixture, copyNode func(*machine) *machine) {
		voters, control := f.listVoters(onlyShard), f.listVoters(cluster.ControlGroup)
		index := slices.IndexFunc(voters, func(m *machine) bool { return slices.Contains(control, m) })
		require.GreaterOrEqual(t, index, 0)
		outdated, absent := voters[index], voters[(index+1)%len(voters)]
		absent.Kill()
		outdated.Kill()
		moved := copyNode(outdated)
		restoreFiles(moved, moved.CaptureImage())
		f.startMachines(moved)
		time.Sleep(time.Minute)
		process := moved.GetNode()
		f.startPeerWithOldDirectory(absent, outdated, moved)
		var violation error
		if moved.GetNode() != process {
			violation = fmt.Errorf("%s has stopped for a voter that missed its move", moved)
		}
		knownissues.ExpectFailure(t, violation)
	})
}

package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueEarlierRecoveryDiscardsTheWritesOfRestoredVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNode(movedNodeIndex)
		moved := c.getGroup(movedNodeIndex)
		require.NoError(t, moved.ForceMembership(t.Context(), []cluster.ReplicaID{moved.replica}, RecoveryFloor{}))
		synctest.Wait()
		c.crashNode(movedNodeIndex)
		c.startNodes(0, 1, 2)
		c.write("restored")
		c.readValues(0)
		var violation error
		if learner := c.addLearnerOnFirstNode(); c.getGroup(0).replica == learner {
			violation = errors.New("a replica was destroyed with a write that the later membership lacks")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

func TestKnownIssueEmptyVoterDiscardsTheUnappliedWriteOfRestoredVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.readValues(0)
		c.waitForRegistrations()
		c.write("restored")
		c.crashNodes(0, 1, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNodes(0, 2)
		var violation error
		if learner := c.addLearnerOnFirstNode(); c.getGroup(0).replica == learner {
			violation = errors.New("a replica was destroyed with an acknowledged write that it had not applied")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"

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

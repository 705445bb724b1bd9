package multiraft

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueRestoredVoterWithoutItsPeersIsDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.write("restored")
		c.readValues(0)
		c.crashNodes(1, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNode(2)
		time.Sleep(time.Minute)
		var violation error
		if learner := c.addLearnerOnFirstNode(); c.getGroup(0).replica == learner {
			violation = errors.New("a replica was destroyed with a write that the later membership lacks")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

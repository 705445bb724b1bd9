package multiraft

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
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

func TestKnownIssueVoterOfBothMembershipsDiscardsAnUnappliedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5, 3)
		c.write("old")
		c.waitForRegistrations()
		c.crashNodes(0, 1, 2)
		images := []*vfs.MemFS{c.captureImage(0), c.captureImage(1), c.captureImage(2)}
		c.startNodes(0, 1, 2)
		c.replaceVoter(1, 3)
		c.replaceVoter(2, 4)
		c.waitForRegistrations()
		c.crashNodes(0, 1, 2)
		for range 10 {
			c.write(slices.Repeat([]string{"moved"}, 10)...)
			synctest.Wait()
			c.crashNodes(3, 4)
			c.startNodes(3, 4)
		}
		c.waitForRegistrations()
		c.crashNodes(3, 4)
		for index, image := range images {
			*c.nodes[index] = testNode{disk: image, runtime: vfs.NewMem()}
		}
		c.startNodes(0, 1, 2)
		c.readValues(0)
		c.readValues(1)
		c.waitForRegistrations()
		c.write("restored")
		c.crashNodes(0, 1, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNodes(3, 4, 2)
		c.waitForLeader()
		for _, index := range []int{0, 1} {
			c.startNode(index)
			time.Sleep(time.Minute)
		}
		var violation error
		if !c.getGroup(0).GetStatus().State.IsDiverged() && !slices.Contains(c.readValues(0), "restored") {
			violation = errors.New("the later leader overwrote an acknowledged entry that a quorum had logged")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

func TestKnownIssueWipedVoterOfItsQuorumDiscardsAnUnappliedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 3)
		c.startNodes(0, 1, 2)
		c.readValues(0)
		c.waitForRegistrations()
		c.crashNode(1)
		c.write("restored")
		c.crashNodes(0, 2)
		*c.nodes[2] = testNode{disk: vfs.NewCrashableMem(), runtime: vfs.NewMem()}
		c.startNodes(2, 0)
		learner := c.addLearnerOnFirstNode()
		c.startNode(1)
		time.Sleep(time.Minute)
		var violation error
		if c.getGroup(0).replica == learner && !slices.Contains(c.readValues(0), "restored") {
			violation = errors.New("a replica was destroyed with the last copy of an acknowledged entry")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

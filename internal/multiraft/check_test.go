package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// forgetWrite leaves an acknowledged write on node 0 alone, which is down: node 1 had it and is restored
// from an older image, and node 2 missed it.
func forgetWrite(c *testCluster, isRebooted bool) {
	c.write("old")
	c.readValues(1)
	c.readValues(2)
	image := c.captureImage(1)
	c.crashNode(2)
	c.write("new")
	c.crashNode(0)
	c.crashNode(1)
	c.nodes[1].disk = image
	if isRebooted {
		c.nodes[1].runtime = vfs.NewMem()
	}
	c.startNode(1)
	c.startNode(2)
}

func TestRestoredReplicaElectsNoLeaderThatLacksItsWrite(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			forgetWrite(c, isRebooted)
			c.requireNoLeader(20 * time.Second)
			// The check outlasts a restart, although the marker now matches the disk.
			c.crashNode(1)
			c.startNode(1)
			c.requireNoLeader(20 * time.Second)
			require.Equal(t, []cluster.NodeID{c.Endpoints[0].Node()}, c.getGroup(1).GetStatus().AwaitedNodes)
			c.startNode(0)
			for index := range 3 {
				require.Equal(t, []string{"old", "new"}, c.readValues(index))
			}
			// The restored replica votes again.
			c.crashNode(0)
			c.write("last")
		})
	}
}

func TestAnsweredCheckStillRefusesShorterLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		forgetWrite(c, true)
		last := getLaterEntry(getHardState(c, 1).Last, getHardState(c, 2).Last)
		last.Index++
		answerProbes(c, probeAnswer{Last: last})
		c.requireNoLeader(20 * time.Second)
	})
}

// answerProbes brings node 0 back without its replica, so it answers the check but takes no part in elections.
func answerProbes(c *testCluster, answer probeAnswer) {
	c.RestartNode(c.t, 0)
	probeMethod.Handle(c.Endpoints[0], func(context.Context, cluster.NodeID, *probeRequest) (*probeAnswer, error) { return &answer, nil })
	restored := c.getGroup(1)
	c.waitUntil("the check is answered", func() bool {
		isAnswered, err := callInGroup(c.t.Context(), restored, func() bool { return restored.check == nil || restored.check.isAnswered })
		return isAnswered && err == nil
	})
}

func getHardState(c *testCluster, index int) hardState {
	group := c.getGroup(index)
	state, err := callInGroup(c.t.Context(), group, func() hardState { return group.storage.state })
	require.NoError(c.t, err)
	return state
}

// Node 0 has forgotten the write too, so no answer reveals it. Only the marker does.
func TestReplicaBehindItsMarkerGrantsNoVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		forgetWrite(c, false)
		answerProbes(c, probeAnswer{})
		c.requireNoLeader(20 * time.Second)
	})
}

func TestCheckMovesPastEveryTermThatMayHoldAForgottenVote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answeredTerm = 100
		c := newTestCluster(t, 3, 3)
		forgetWrite(c, true)
		answerProbes(c, probeAnswer{Term: answeredTerm})
		require.Greater(t, getHardState(c, 1).Term, uint64(answeredTerm))
	})
}

func TestOperatorSkipsAbsentVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		forgetWrite(c, true)
		c.getGroup(1).SkipVoter(c.Endpoints[0].Node())
		require.Equal(t, []string{"old"}, c.readValues(1))
	})
}

func TestRestartWithMarkerNeedsNoAnswerFromAbsentVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("first")
		c.readValues(1)
		c.readValues(2)
		c.crashNode(0)
		c.crashNode(1)
		c.startNode(1)
		c.write("second")
	})
}

func TestFollowerBehindItsMatchIndexCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("old")
		follower := (c.waitForLeader() + 1) % 3
		c.readValues(follower)
		// A restored virtual machine rolls back the marker together with the disk.
		image, runtime := c.captureImage(follower), vfs.NewMem()
		_, err := vfs.Clone(c.nodes[follower].runtime, runtime, "run", "run")
		require.NoError(t, err)
		c.write("new")
		c.readValues(follower)
		c.crashNode(follower)
		c.nodes[follower].disk, c.nodes[follower].runtime = image, runtime
		c.startNode(follower)
		require.Equal(t, []string{"old", "new"}, c.readValues(follower))
	})
}

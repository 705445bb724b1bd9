package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// restoreMemoryImages crashes all nodes after lostValues were written, and returns nodes 0 and 1 to their earlier
// disks and markers. Files in memory have no identity, so a copy of the marker passes as the original.
func restoreMemoryImages(c *testCluster, lostValues ...string) {
	var restored [2]testNode
	c.crashNodes(0, 1)
	for index := range restored {
		restored[index] = testNode{disk: c.captureImage(index), runtime: vfs.NewMem()}
		_, err := vfs.Clone(c.nodes[index].runtime, restored[index].runtime, "run", "run")
		require.NoError(c.t, err)
	}
	c.startNodes(0, 1)
	c.write(lostValues...)
	c.readValues(2)
	// This sync makes the applied index durable.
	require.NoError(c.t, c.nodes[2].host.syncMetadata())
	c.crashNodes(0, 1)
	*c.nodes[0], *c.nodes[1] = restored[0], restored[1]
}

func (c *testCluster) requireDivergence() {
	c.t.Helper()
	for index := range c.nodes {
		c.waitUntil("the replica has stopped", func() bool { return c.getGroup(index).GetStatus().State.IsDiverged() })
	}
	c.requireNoLeader(10 * time.Second)
}

func TestGroupStopsWhenAVoterHasEntriesThatItsLeaderLacks(t *testing.T) {
	// The restored leader's log is shorter than, as long as, or longer than that of the intact voter.
	for _, laterCount := range []int{0, 3, 6} {
		t.Run(fmt.Sprint(laterCount), func(t *testing.T) {
			runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
				restoreMemoryImages(c, "a", "b", "c")
				c.crashNode(2)
				c.startNodes(0, 1)
				c.write(slices.Repeat([]string{"later"}, laterCount)...)
				c.waitForLeader()
				c.startNode(2)
				c.requireDivergence()
				c.crashNodes(0, 1, 2)
				c.startNodes(0, 1, 2)
				c.requireDivergence()

				intact := c.getGroup(2)
				require.NoError(t, intact.ForceMembership(t.Context(), intact.GetStatus().Membership.Voters, RecoveryFloor{}))
				c.waitUntil("the other replicas are destroyed", func() bool { return c.getGroup(0) == nil && c.getGroup(1) == nil })
				require.Equal(t, []string{"old", "a", "b", "c"}, c.readValues(2))
			})
		})
	}
}

func TestDivergenceAndItsRecoverySourceSurviveARestart(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		restartNodes := func(indexes ...int) {
			c.crashNodes(indexes...)
			c.startNodes(indexes...)
		}
		restoreMemoryImages(c, "a", "b", "c")
		c.crashNode(2)
		c.startNodes(0, 1)
		c.waitForLeader()
		c.startNode(2)
		c.requireDivergence()
		require.NoError(t, c.getGroup(2).MarkRecoverySource(t.Context()))
		restartNodes(0, 1, 2)
		for index := range c.nodes {
			status := c.getGroup(index).GetStatus()
			require.True(t, status.State.IsDiverged())
			require.Equal(t, index == 2, status.State.IsRecoverySource())
		}

		require.NoError(t, c.getGroup(2).ForceMembership(t.Context(), c.getGroup(2).GetStatus().Membership.Voters, RecoveryFloor{}))
		c.readValues(2)
		restartNodes(2)
		require.False(t, c.getGroup(2).GetStatus().State.IsDiverged(), "the recovered replica has stopped again")
	})
}

func TestRestoredVotersElectNoLeaderBehindAReachableVoter(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		restoreMemoryImages(c, "new")
		// A heartbeat of node 2 would expose the restore, so it must have stepped down.
		time.Sleep(10 * time.Second)
		c.Network.SetConditions(transporttest.Conditions{Delay: 50 * time.Millisecond}, transporttest.GetHostName(2))
		c.startNodes(0, 1)
		time.Sleep(5 * time.Second)
		c.Network.SetConditions(transporttest.Conditions{Delay: time.Millisecond}, transporttest.GetHostName(2))
		for index := range c.nodes {
			require.Equal(t, []string{"old", "new"}, c.readValues(index))
		}
	})
}

func TestAcknowledgementOfAnEarlierTermHasNoDigest(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		group, state := c.getGroup(0), getHardState(c, 0)
		responses, err := callInGroup(t.Context(), group, func() (responses []*raftpb.Message) {
			for _, term := range []uint64{state.Term - 1, state.Term} {
				responses = append(responses, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: &term, Index: &state.Last.Index})
			}
			group.addEntryDigests(responses)
			return responses
		})
		require.NoError(t, err)
		require.Empty(t, responses[0].GetContext())
		require.NotEmpty(t, responses[1].GetContext())
	})
}

// Both histories have the same term, so Raft's comparison of the entry before an append succeeds.
func TestFollowerAppendsNothingToAnotherHistory(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		index := slices.IndexFunc([]int{0, 1, 2}, func(index int) bool { return !c.getGroup(index).GetStatus().IsLeader })
		follower := c.getGroup(index)
		c.readValues(index)
		c.Network.Isolate(transporttest.GetHostName(index))
		_, err := callInGroup(t.Context(), follower, func() bool {
			last := follower.storage.state.Last
			follower.stepPeerMessage(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(follower.GetStatus().Leader)), To: new(uint64(follower.replica)),
				Term: &last.Term, LogTerm: &last.Term, Index: &last.Index, Commit: new(last.Index + 1),
				Entries: []*raftpb.Entry{{Term: &last.Term, Index: new(last.Index + 1)}},
			})
			follower.processReady()
			return follower.waitForWrites()
		})
		require.NoError(t, err)
		c.crashNode(index)
		c.Network.ResetConnections(transporttest.GetHostName(index))
		c.Network.Heal()
		c.write("a", "b", "c")
		// A new leader does not know the follower's last match, and probes from the end of its own log.
		c.crashNodes((index+1)%3, (index+2)%3)
		c.startNodes((index+1)%3, (index+2)%3)
		c.waitForLeader()
		c.startNode(index)
		c.requireDivergence()
	})
}

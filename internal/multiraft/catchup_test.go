package multiraft

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startLaggingFollower returns a leader whose reads of the log are blocked, and a follower that lacks several pages of it.
func startLaggingFollower(t *testing.T) (c *testCluster, leader, follower int, values []string) {
	c = newTestCluster(t, 3, 3)
	leader = c.waitForLeader()
	follower = (leader + 1) % 3
	time.Sleep(time.Second)
	synctest.Wait()
	c.nodes[leader].host.config.RetainedEntryCount = 1000
	c.nodes[leader].host.writer.readSlot <- struct{}{}
	c.crashNode(follower)
	for index := range 600 {
		values = append(values, fmt.Sprintf("%0300d", index))
	}
	c.write(values...)
	c.startNode(follower)
	time.Sleep(3 * time.Second)
	return c, leader, follower, values
}

func TestProposalsDoNotWaitForTheReadsOfALaggingFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leader, follower, values := startLaggingFollower(t)
		c.write("last")
		require.Less(t, c.getGroup(follower).GetStatus().AppliedIndex, uint64(len(values)/2), "the follower has only the entries of probes")

		<-c.nodes[leader].host.writer.readSlot
		time.Sleep(heartbeatInterval / 2)
		require.Equal(t, c.getGroup(leader).GetStatus().AppliedIndex, c.getGroup(follower).GetStatus().AppliedIndex, "pages wait for no heartbeat")
		require.Equal(t, append(values, "last"), c.readValues(follower))
		require.Zero(t, c.getGroup(leader).GetStatus().SentSnapshotCount)
	})
}

func TestFollowerGetsASnapshotIfTheLogIsTruncatedBeforeItsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leader, follower, values := startLaggingFollower(t)
		synctest.Wait()
		c.nodes[leader].host.config.RetainedEntryCount = 16
		c.write("last")

		<-c.nodes[leader].host.writer.readSlot
		require.Equal(t, append(values, "last"), c.readValues(follower))
		c.waitUntil("the leader has sent a snapshot", func() bool { return c.getGroup(leader).GetStatus().SentSnapshotCount == 1 })
	})
}

func TestTermOfAnEvictedEntryIsReadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leader, _, _ := startLaggingFollower(t)
		group := c.getGroup(leader)
		_, err := callInGroup(t.Context(), group, func() struct{} {
			s := &group.storage
			index := s.getFirstCachedIndex() - 1
			assert.True(t, s.isEvicted(index))
			term, err := s.Term(index)
			assert.NoError(t, err)
			assert.Equal(t, s.state.Term, term)
			assert.Less(t, testing.AllocsPerRun(100, func() { _, _ = s.Term(index) }), 1.0, "a read of the log allocates its entry")
			return struct{}{}
		})
		require.NoError(t, err)
	})
}

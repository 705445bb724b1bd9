package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestReadIndexesSendsNoRaftMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		c.addGroups(10, leader)
		c.crashNode((leader + 2) % 3)
		time.Sleep(time.Minute)
		follower := c.nodes[(leader+1)%3].host
		counts := countMessages(follower)
		for _, host := range []*Host{c.nodes[leader].host, follower} {
			for offset, index := range host.ReadIndexes(t.Context(), host.ListGroups()) {
				require.Equal(t, host.ListGroups()[offset].GetStatus().AppliedIndex, index)
			}
		}
		require.Zero(t, counts.raft.Load())

		index, err := c.getGroup(leader).Propose(context.Background(), []byte("value"))
		require.NoError(t, err)
		require.Equal(t, []uint64{0}, follower.ReadIndexes(t.Context(), follower.ListGroups()[:1]), "the follower has not applied the entry")
		time.Sleep(2 * maxNoticeDelay)
		require.Equal(t, []uint64{index.(uint64)}, follower.ReadIndexes(t.Context(), follower.ListGroups()[:1]))
	})
}

func TestReadIndexesDoesNotConfirmADeposedLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		time.Sleep(time.Minute)
		deposed := c.getGroup(leader)
		deposed.host.config.Endpoint.Receive(raftMethod, func(cluster.NodeID, []byte) {})
		deposed.post(func() { <-deposed.ctx.Done() })
		time.Sleep(2 * leaderTimeout)
		c.write("value")
		require.True(t, deposed.GetTermView().IsLeading)
		require.Equal(t, []uint64{0}, deposed.host.ReadIndexes(t.Context(), []*Group{deposed}))
	})
}

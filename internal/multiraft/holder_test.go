package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestLeaderConfirmsItsOwnReadsAfterAVoterChangesItsLineage(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader()
		follower, group := (leader+1)%3, c.getGroup(leader)
		c.Network.Isolate(transporttest.GetHostName(follower))
		time.Sleep(100 * time.Millisecond)
		require.True(t, group.GetTermView().IsLeading)
		request := probeRequest{Group: testGroup, Lineage: drawLineageID(), ExpectedRecord: c.getGroup(follower).lineage.Load().ID}
		_, err := c.nodes[leader].host.handleProbe(t.Context(), c.Endpoints[follower].Node(), &request)
		require.NoError(t, err)
		require.False(t, group.GetTermView().IsLeading)
		c.Network.Reconnect(transporttest.GetHostName(follower))
		c.waitUntil("the voter has answered", func() bool { return group.GetTermView().IsLeading })
	})
}

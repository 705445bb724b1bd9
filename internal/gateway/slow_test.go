package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// runHedgedRead asks source, which must answer late, and then node 3 for a chunk that does not exist.
func (c *fakeCluster) runHedgedRead(source cluster.NodeID) {
	_, err := c.gateway.fetchFromSources(c.t.Context(), c.getRouter(0), &bodyRead{}, []cluster.NodeID{source, 3}, time.Hour)
	require.ErrorIs(c.t, err, chunk.ErrMissing)
	require.Equal(c.t, 1, getCounterValue(c.t, c.gateway.metrics.hedges))
}

// requireSlowVerdicts checks the gateway and node 3, which is a member of shard 0.
func (c *fakeCluster) requireSlowVerdicts(node cluster.NodeID) {
	time.Sleep(5 * time.Second)
	require.True(c.t, c.gateway.endpoint.IsSlow(node), "the gateway's verdict")
	require.True(c.t, c.Endpoints[2].IsSlow(node), "the verdict of node 3")
}

func TestHedgedReadExaminesItsSource(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(_ *testing.T, c *fakeCluster) {
		time.Sleep(time.Second)
		c.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Millisecond}, transporttest.GetHostName(1))
		c.runHedgedRead(2)
		c.requireSlowVerdicts(2)
	})
}

func TestHedgedReadDoesNotSuppressTheExaminationOfTheLeader(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(_ *testing.T, c *fakeCluster) {
		time.Sleep(time.Second)
		c.Network.SetConditions(transporttest.Conditions{Delay: 100 * time.Millisecond}, transporttest.GetHostName(0))
		c.setDelay(shardrpc.ReadBody.Name, 20*time.Millisecond, 2)
		c.runHedgedRead(2)
		c.getRouter(0).ExamineNode(1)
		c.requireSlowVerdicts(1)
	})
}

func TestHandshakeWithAHealthySourceCausesNoHedge(t *testing.T) {
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.Network.SetConditions(transporttest.Conditions{Delay: 800 * time.Microsecond})
		require.False(t, c.gateway.endpoint.IsConnected(2, shardrpc.ReadBody.Class))
		_, err := c.gateway.fetchFromSources(t.Context(), c.getRouter(0), &bodyRead{}, []cluster.NodeID{2, 3}, time.Hour)
		require.ErrorIs(t, err, chunk.ErrMissing)
		require.Zero(t, getCounterValue(t, c.gateway.metrics.hedges))

		c.setDelay(shardrpc.ReadBody.Name, minHedgeDelay, 2)
		c.runHedgedRead(2)
	})
}

func (c *fakeCluster) getRouter(shard cluster.GroupID) *shardclient.Router {
	return c.gateway.shards.Resolve(shardclient.SelectShard(shard))
}

package multiraft

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestOnlyAnIdleAndAnsweredLeaderHalvesItsHeartbeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		follower, term := c.getGroup((leader+1)%3).host, c.getGroup(leader).GetStatus().Term
		var heartbeatCount atomic.Int32
		follower.config.Endpoint.Receive(raftMethod, func(from cluster.NodeID, payload []byte) {
			if received, err := parseEnvelope(payload); err == nil && received.message.GetType() == raftpb.MsgHeartbeat {
				heartbeatCount.Add(1)
			}
			follower.receiveMessage(from, payload)
		})
		countHeartbeats := func() int32 {
			heartbeatCount.Store(0)
			time.Sleep(4 * time.Second)
			return heartbeatCount.Load()
		}

		time.Sleep(time.Minute + heartbeatInterval/7)
		require.EqualValues(t, 4, countHeartbeats())
		c.write("value")
		require.EqualValues(t, 8, countHeartbeats())
		c.crashNode((leader + 2) % 3)
		time.Sleep(time.Minute)
		require.EqualValues(t, 8, countHeartbeats())
		require.Equal(t, term, c.getGroup(leader).GetStatus().Term)
	})
}

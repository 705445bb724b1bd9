package multiraft

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A resumed follower answers heartbeats, of which each read sends one, long before it has synced its first append.
func TestHeartbeatResponsesDoNotResendTheLogToALaggingFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		leader := c.waitForLeader()
		followerIndex := (leader + 1) % 3
		leaderGroup, follower := c.getGroup(leader), c.getGroup(followerIndex)
		time.Sleep(time.Second)
		var heartbeatCount, entryCount atomic.Int64
		follower.host.config.Endpoint.Receive(raftMethod, func(from cluster.NodeID, payload []byte) {
			if received, err := parseEnvelope(payload); err == nil && received.message.GetType() == raftpb.MsgApp {
				entryCount.Add(int64(len(received.message.GetEntries())))
				return
			}
			heartbeatCount.Add(1)
			follower.host.receiveMessage(from, payload)
		})
		values := slices.Repeat([]string{"value"}, 10)
		c.write(values...)
		leaderGroup.post(func() { leaderGroup.raft.ReportUnreachable(uint64(follower.replica)) })
		for range 50 {
			require.NoError(t, c.readIndex(leader))
		}
		require.LessOrEqual(t, entryCount.Load(), int64(len(values))+heartbeatCount.Load())

		follower.host.config.Endpoint.Receive(raftMethod, follower.host.receiveMessage)
		require.Equal(t, values, c.readValues(followerIndex))
	})
}

package multiraft

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestReadIndexCompletesWithARoundTripAboveTheRetryInterval(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		leader := c.waitForLeader()
		follower := (leader + 1) % 3
		c.crashNode((leader + 2) % 3)
		c.Network.SetConditions(transporttest.Conditions{Delay: readRetryInterval * 3 / 4}, transporttest.GetHostName(follower))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for _, index := range []int{leader, follower} {
			group := c.getGroup(index)
			// Each wake-up of the group can start another round.
			go func() {
				for ctx.Err() == nil {
					group.post(func() {})
					time.Sleep(10 * time.Millisecond)
				}
			}()
			_, err := group.ReadIndex(ctx)
			require.NoError(t, err)
		}
		cancel()
		time.Sleep(time.Second)
	})
}

func TestRoundConfirmsOnlyTheReadsThatPrecededIt(t *testing.T) {
	var queue readQueue
	first, second := &readRequest{}, &readRequest{}
	for _, request := range []*readRequest{first, second} {
		queue.add([]*readRequest{request})
		queue.startRound()
	}
	for _, round := range []uint64{first.round - 1, second.round + 1, first.round} {
		queue.confirm([]raft.ReadState{{Index: round, RequestCtx: binary.BigEndian.AppendUint64(nil, round)}})
	}
	require.Equal(t, []*readRequest{first}, queue.confirmed)
	require.Equal(t, first.round, first.index)
	require.Equal(t, []*readRequest{second}, queue.inFlight)
}

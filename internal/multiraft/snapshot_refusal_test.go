package multiraft

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestRefusedPageDoesNotRestartItsSnapshot(t *testing.T) {
	const attemptsPerPage = 3
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		follower := (c.waitForLeader() + 1) % 3
		host := c.nodes[follower].host
		var attemptCount atomic.Int64
		snapshotMethod.HandleWithBodies(c.Endpoints[follower],
			func(ctx context.Context, from cluster.NodeID, page *snapshotPage, bodies []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
				if attemptCount.Add(1)%attemptsPerPage != 0 {
					return nil, nil, transport.ErrOverloaded
				}
				return host.handleSnapshotPage(ctx, from, page, bodies)
			})
		c.Network.Isolate(transporttest.GetHostName(follower))
		values := makeValues(600, 3*snapshotPageSize/600)
		time.Sleep(10 * time.Second)
		c.write(values...)
		c.Network.Reconnect(transporttest.GetHostName(follower))
		require.Equal(t, values, c.readValues(follower))
		require.EqualValues(t, 4*attemptsPerPage, attemptCount.Load(), "expected one transfer of 4 pages")
	})
}

func TestLostConnectionDoesNotRestartASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		follower := (c.waitForLeader() + 1) % 3
		host, hostName := c.nodes[follower].host, transporttest.GetHostName(follower)
		var attemptCounts [4]atomic.Int64
		snapshotMethod.HandleWithBodies(c.Endpoints[follower],
			func(ctx context.Context, from cluster.NodeID, page *snapshotPage, bodies []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
				// Page 1 is stored and its answer is lost. Page 2 is lost.
				if attemptCounts[page.Sequence].Add(1) == 1 && (page.Sequence == 1 || page.Sequence == 2) {
					defer c.Network.ResetConnections(hostName)
					if page.Sequence == 2 {
						return nil, nil, transport.ErrOverloaded
					}
				}
				return host.handleSnapshotPage(ctx, from, page, bodies)
			})
		c.Network.Isolate(hostName)
		values := makeValues(600, 3*snapshotPageSize/600)
		time.Sleep(10 * time.Second)
		c.write(values...)
		c.Network.Reconnect(hostName)
		require.Equal(t, values, c.readValues(follower))
		for sequence, expectedCount := range []int{1, 2, 2, 1} {
			require.EqualValues(t, expectedCount, attemptCounts[sequence].Load(), "attempts of page %d", sequence)
		}
	})
}

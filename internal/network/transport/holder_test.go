package transport_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

// enforceHolders sets cluster.Version3, and returns a function that calls node 1 from the endpoint at index.
func enforceHolders(t *testing.T, c *transporttest.Cluster) func(index int) error {
	clusterMap := *c.Maps.GetMap()
	clusterMap.ClusterVersion = cluster.Version3
	c.Maps.SetMap(&clusterMap)
	c.Endpoints[0].Handle("empty", func(context.Context, cluster.NodeID, transport.Message) transport.Message { return transport.Message{} })
	return func(index int) error {
		synctest.Wait()
		_, err := c.Endpoints[index].Call(t.Context(), 1, transport.ClassMetadata, "empty", transport.Message{})
		return err
	}
}

func TestSuccessorEndsTheCallsOfThePreviousHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The endpoints at indexes 1 and 2 are successive processes of one node, which advertise one address.
		c := transporttest.NewCluster(t, 3, func(index int, config *transport.Config) {
			config.Node = cluster.NodeID(min(index, 1) + 1)
			config.AdvertiseAddress = transporttest.GetAddress(min(index, 1))
			config.Holder = transport.Holder{Process: uint64(100 + index), Epoch: uint64(index + 1), PreviousEpoch: uint64(index)}
		})
		callFrom := enforceHolders(t, c)
		require.NoError(t, callFrom(1))
		require.NoError(t, callFrom(2))
		// A node that has answered no probe of either process refuses neither.
		require.NoError(t, callFrom(1))
		require.NoError(t, callFrom(2))
		c.Endpoints[0].PinHolder(2)
		// The refusal comes with a handshake after the probe of the holder has ended.
		for range 5 {
			require.Error(t, callFrom(1))
			time.Sleep(time.Second)
		}
		require.Len(t, c.Endpoints[1].WatchRefusal(), 1)
		refusal := <-c.Endpoints[1].WatchRefusal()
		require.Equal(t, uint64(102), refusal.Holder.Process)
		require.NoError(t, callFrom(2))
	})
}

// A gateway-only node pins no holder, and may meet an outdated copy before or after the running process.
func TestUnpinnedHolderExcludesAnotherProcessButStopsOnlyALaterOne(t *testing.T) {
	for holder, other := range map[int]int{1: 2, 2: 1} {
		synctest.Test(t, func(t *testing.T) {
			// The endpoints at indexes 1 and 2 are processes of one node at different addresses, in the order of their starts.
			c := transporttest.NewCluster(t, 3, func(index int, config *transport.Config) {
				config.Node = cluster.NodeID(min(index, 1) + 1)
				config.Holder = transport.Holder{Process: uint64(100 + index), Epoch: uint64(index + 1), PreviousEpoch: 1}
			})
			callFrom := enforceHolders(t, c)
			require.NoError(t, callFrom(holder))
			for range 5 {
				require.Error(t, callFrom(other))
				time.Sleep(time.Second)
			}
			require.NoError(t, c.Endpoints[holder].Close())
			require.Eventually(t, func() bool { return callFrom(other) == nil }, 5*time.Second, time.Second)
			require.Equal(t, other > holder, len(c.Endpoints[other].WatchRefusal()) == 1)
		})
	}
}

func TestPinExcludesAnOutdatedCopyAfterItsHolderHasEnded(t *testing.T) {
	// The cluster map has addressIndex 1. Each process but the last is pinned, and then ends.
	type process struct {
		addressIndex         int
		previousEpoch, epoch uint64
	}
	for name, processes := range map[string][]process{
		"old copy and stale map":     {{2, 10, 20}, {1, 10, 30}},
		"old copy with a slow clock": {{1, 10, 20}, {2, 10, 11}},
		"replaced process":           {{2, 20, 30}, {1, 10, 20}},
		"restored successor":         {{2, 20, 30}, {2, 5, 40}, {1, 10, 20}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lastIndex := len(processes)
				c := transporttest.NewCluster(t, lastIndex+1, func(index int, config *transport.Config) {
					if index > 0 {
						p := processes[index-1]
						config.Node, config.AdvertiseAddress = 2, transporttest.GetAddress(p.addressIndex)
						config.Holder = transport.Holder{Process: uint64(100 + index), Epoch: p.epoch, PreviousEpoch: p.previousEpoch}
					}
				})
				clusterMap := *c.Maps.GetMap()
				clusterMap.Nodes = map[cluster.NodeID]*cluster.Node{1: clusterMap.Nodes[1], 2: {ID: 2, PeerAddress: transporttest.GetAddress(1)}}
				c.Maps.SetMap(&clusterMap)
				callFrom := enforceHolders(t, c)
				for index := 1; index < lastIndex; index++ {
					require.NoError(t, callFrom(index))
					c.Endpoints[0].PinHolder(2)
					require.NoError(t, c.Endpoints[index].Close())
				}
				var err error
				for range 10 {
					err = callFrom(lastIndex)
					time.Sleep(time.Second)
				}
				require.Error(t, err)
				require.Len(t, c.Endpoints[lastIndex].WatchRefusal(), 1)
			})
		})
	}
}

package transport_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestRefusalNamesThePinnedHolderInsteadOfItsEndedSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These are the indexes of successive processes of one node. All but the first advertise one address.
		const pinned, moved, restored, restarted = 1, 2, 3, 4
		previousEpochs := map[int]uint64{moved: pinned, restarted: pinned}
		c := transporttest.NewCluster(t, 5, func(index int, config *transport.Config) {
			config.Node = cluster.NodeID(min(index, pinned) + 1)
			config.AdvertiseAddress = transporttest.GetAddress(min(index, moved))
			config.Holder = transport.Holder{Process: uint64(100 + index), Epoch: uint64(max(index, 1)), PreviousEpoch: previousEpochs[index]}
		})
		callFrom := enforceHolders(t, c)
		require.NoError(t, callFrom(pinned))
		pin := c.Endpoints[0].PinHolder(2)
		require.NoError(t, c.Endpoints[pinned].Close())
		require.Eventually(t, func() bool { return callFrom(moved) == nil }, 5*time.Second, time.Second)
		require.NoError(t, c.Endpoints[moved].Close())
		for range 5 {
			require.Error(t, callFrom(restored))
			time.Sleep(time.Second)
		}
		require.Len(t, c.Endpoints[restored].WatchRefusal(), 1)
		require.Equal(t, pin, (<-c.Endpoints[restored].WatchRefusal()).Holder)
		require.NoError(t, callFrom(restarted))
	})
}

func TestTwoMovedNodesAdmitEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 2, func(index int, config *transport.Config) {
			config.Holder = transport.Holder{Process: uint64(100 + index), Epoch: 2, PreviousEpoch: 1}
		})
		c.Network.SetConditions(transporttest.Conditions{Delay: time.Millisecond})
		callFrom := enforceHolders(t, c)
		// Each node has pinned the predecessor of the other, at an address without a listener.
		for index, endpoint := range c.Endpoints {
			otherIndex := 1 - index
			endpoint.RestoreHolder(c.Endpoints[otherIndex].Node(), transport.Holder{Process: 1, Epoch: 1, Address: transporttest.GetHostName(otherIndex) + ":1"})
		}
		// Both dial at the same time, so each refuses the other before it suspects the predecessor.
		c.Endpoints[0].PrepareConnection(2, transport.ClassMetadata)
		c.Endpoints[1].PrepareConnection(1, transport.ClassMetadata)
		require.Eventually(t, func() bool { return callFrom(1) == nil }, 5*time.Second, 100*time.Millisecond)
		require.Empty(t, c.Endpoints[0].WatchRefusal())
		require.Empty(t, c.Endpoints[1].WatchRefusal())
	})
}

func TestProcessSucceedsOnlyAHolderWithALowerEpoch(t *testing.T) {
	const ownEpoch = 5
	for _, pinnedEpoch := range []uint64{ownEpoch - 1, ownEpoch} {
		synctest.Test(t, func(t *testing.T) {
			c := transporttest.NewCluster(t, 2, func(index int, config *transport.Config) {
				config.Holder = transport.Holder{Process: uint64(100 + index), Epoch: ownEpoch, PreviousEpoch: 1}
			})
			callFrom := enforceHolders(t, c)
			c.Endpoints[0].RestoreHolder(2, transport.Holder{Process: 1, Epoch: pinnedEpoch, Address: transporttest.GetHostName(1) + ":1"})
			require.Eventually(t, func() bool { return callFrom(1) != nil && len(c.Endpoints[1].WatchRefusal()) == 1 }, 5*time.Second, time.Second)
			isSuccessor := c.Endpoints[1].SucceedHolder((<-c.Endpoints[1].WatchRefusal()).Holder)
			require.Equal(t, pinnedEpoch < ownEpoch, isSuccessor)
			time.Sleep(time.Second)
			require.Equal(t, isSuccessor, callFrom(1) == nil)
		})
	}
}

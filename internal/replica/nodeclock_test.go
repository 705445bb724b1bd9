package replica

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/transport/transporttest"
)

func TestStartingPeersConfirmNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 3)
		clusterMap := *c.Maps.GetMap()
		clusterMap.ClusterVersion = cluster.Version3
		c.Maps.SetMap(&clusterMap)
		clock := StartNodeClock(c.Endpoints[0], c.Maps, nil)
		defer clock.Close()
		_, err := clock.WaitForTime(t.Context())
		require.ErrorIs(t, err, object.ErrServiceUnavailable)
	})
}

func TestOneFastPeerThatTheMapHasAsDownSetsNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 2)
		readClock.Handle(c.Endpoints[1], func(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
			return new(time.Now().Add(time.Hour).UnixMicro()), nil
		})
		clusterMap := *c.Maps.GetMap()
		fast := *clusterMap.Nodes[c.Endpoints[1].Node()]
		clusterMap.ClusterVersion, clusterMap.Nodes, fast.IsDown = cluster.Version3, maps.Clone(clusterMap.Nodes), true
		clusterMap.Nodes[fast.ID] = &fast
		c.Maps.SetMap(&clusterMap)
		clock := StartNodeClock(c.Endpoints[0], c.Maps, nil)
		defer clock.Close()
		time.Sleep(time.Second)
		_, err := clock.WaitForTime(t.Context())
		require.Error(t, err)

		c.Hosts[1].Crash()
		now, err := clock.WaitForTime(t.Context())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), now, 0)
	})
}

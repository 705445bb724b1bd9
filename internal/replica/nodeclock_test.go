package replica

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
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

func TestNodeClockFollowsAMajorityOfZones(t *testing.T) {
	// Each letter of zones is the zone of one node. The first node is the gateway.
	for _, test := range []struct {
		zones     string
		wrongZone byte
		offset    time.Duration
	}{
		{"abcb", 'b', time.Hour},
		{"abbbcacac", 'b', time.Hour},
		{"aabb", 'b', time.Hour},
		{"aaabcbcbc", 'a', -time.Hour},
		{"abb", 'a', -time.Hour},
	} {
		t.Run(test.zones, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := transporttest.NewCluster(t, len(test.zones))
				offsets := map[byte]time.Duration{test.wrongZone: test.offset}
				clusterMap := *c.Maps.GetMap()
				clusterMap.ClusterVersion, clusterMap.Nodes = cluster.Version3, maps.Clone(clusterMap.Nodes)
				for index, endpoint := range c.Endpoints {
					node := *clusterMap.Nodes[endpoint.Node()]
					node.Zone, clusterMap.Nodes[node.ID] = test.zones[index:index+1], &node
					readClock.Handle(endpoint, func(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
						return new(time.Now().Add(offsets[test.zones[index]]).UnixMicro()), nil
					})
				}
				c.Maps.SetMap(&clusterMap)
				clock := StartNodeClock(c.Endpoints[0], c.Maps, func() time.Time { return time.Now().Add(offsets[test.zones[0]]) })
				defer clock.Close()
				requireTrueTime := func() {
					time.Sleep(time.Minute)
					now, err := clock.WaitForTime(t.Context())
					require.NoError(t, err)
					require.WithinDuration(t, time.Now(), now, time.Second)
				}
				requireTrueTime()
				for index := 1; index < len(test.zones); index++ {
					if test.zones[index] == test.wrongZone {
						c.Hosts[index].Crash()
						requireTrueTime()
					}
				}
			})
		})
	}
}

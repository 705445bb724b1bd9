package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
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

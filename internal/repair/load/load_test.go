package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
)

func TestAmbientRoundTripIsMeasuredOnlyUnderClientLoadWithoutRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 2)
		c.Network.SetDelayBetween([]string{transporttest.GetHostName(0)}, []string{transporttest.GetHostName(1)}, time.Millisecond)
		local, remote := NewMonitor(c.Endpoints[0]), NewMonitor(c.Endpoints[1])
		go local.RunAmbientMeter(t.Context(), func() (cluster.NodeID, bool) { return 2, true })
		repeat := func(actions ...func()) {
			for range 200 {
				for _, action := range actions {
					action()
				}
				time.Sleep(pingInterval / 2)
			}
		}
		repeat(local.RecordClientRequest, remote.RecordProbe)
		require.True(t, local.HasClientLoad())
		require.Zero(t, local.GetAmbientRoundTrip())
		repeat(local.RecordClientRequest)
		require.InDelta(t, 2*time.Millisecond, local.GetAmbientRoundTrip(), float64(time.Millisecond))
		repeat()
		require.False(t, local.HasClientLoad())
		require.Zero(t, local.GetAmbientRoundTrip())
	})
}

func TestRoundTripIsMeasuredUnderRepairLoadUpToItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := transporttest.NewCluster(t, 2)
		c.Network.SetDelayBetween([]string{transporttest.GetHostName(0)}, []string{transporttest.GetHostName(1)}, 5*time.Millisecond)
		local, remote := NewMonitor(c.Endpoints[0]), NewMonitor(c.Endpoints[1])
		require.Positive(t, local.MeasureRoundTrip(t.Context(), 2, time.Second))
		local.RecordProbe()
		remote.RecordProbe()
		require.InDelta(t, 10*time.Millisecond, local.MeasureRoundTrip(t.Context(), 2, time.Second), float64(2*time.Millisecond))
		require.Equal(t, 3*time.Millisecond, local.MeasureRoundTrip(t.Context(), 2, 3*time.Millisecond))
		require.Zero(t, local.MeasureRoundTrip(t.Context(), 99, time.Second), "node 99 is not in the map")
	})
}

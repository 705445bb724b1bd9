package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestScrubPeriodIsSetBesideTheRate(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 3}, func(t *testing.T, f *fixture) {
		leader, follower, _ := f.getShardMachines()
		update := func(settings adminapi.Settings) time.Duration {
			return time.Duration(*requireAdminCall(t, leader, adminapi.UpdateSettings, settings).ScrubPeriodMillis) * time.Millisecond
		}
		getPassSeconds := func() float64 {
			return requireAdminCall(t, follower, adminapi.GetStatus, adminapi.Empty{}).Scrub.EstimatedPassSeconds
		}
		f.putObjects(leader, 20)
		require.Equal(t, cluster.DefaultScrubPeriod, update(adminapi.Settings{}))
		require.Zero(t, update(adminapi.Settings{ScrubBytesPerSecond: new(int64(1))}))
		require.Greater(t, getPassSeconds(), cluster.DefaultScrubPeriod.Seconds())
		_, err := simcluster.CallAdmin(t.Context(), leader, adminapi.UpdateSettings, &adminapi.Settings{ScrubPeriodMillis: new(int64(1000))})
		require.ErrorContains(t, err, "one hour")
		require.Equal(t, time.Hour, update(adminapi.Settings{ScrubPeriodMillis: new(time.Hour.Milliseconds())}))
		require.Equal(t, time.Hour.Seconds(), getPassSeconds())
		require.Zero(t, update(adminapi.Settings{ScrubBytesPerSecond: new(int64(cluster.DefaultScrubBytesPerSecond)), ScrubPeriodMillis: new(int64(0))}))
	})
}

package scenarios

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestLeaderWhoseMetadataVolumeFillsFailsNoConcurrentWrite(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			f.waitUntil("the ballast is measured", time.Minute, func() bool { return m.GetNode().Space.GetStatus().BallastBytes > 0 })
		}
		f.putObjects(f.waitForLeader(onlyShard), 1)
		// The leadership can move while the cluster settles, so the leader is chosen last.
		full, gateway, _ := f.getShardMachines()
		full.FillMetadataVolume(-full.GetNode().Space.GetStatus().BallastBytes * 5 / 8)
		var writers sync.WaitGroup
		for writer := range 16 {
			writers.Go(func() {
				for deadline := time.Now().Add(time.Minute); full.GetNode().Host.GetGroup(onlyShard).GetStatus().IsLeader && time.Now().Before(deadline); {
					assert.Equal(t, http.StatusOK, f.putEmptyObject(gateway, writer))
				}
			})
		}
		writers.Wait()
		require.Equal(t, freespace.LevelCritical, getSpaceLevel(full))
		require.NotSame(t, full, f.waitForLeader(onlyShard))
		full.ClearMetadataVolume()
		f.requireHealed()
	})
}

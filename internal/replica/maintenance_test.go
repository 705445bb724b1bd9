package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

func TestLeadersShareOneMedianEpochPerRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderCount = 8000
		var cache medianEpochCache
		listCount := 0
		for round := range 3 {
			for range leaderCount {
				require.Equal(t, chunk.Epoch(5+round), cache.getMedian(func() []chunk.Epoch {
					listCount++
					return []chunk.Epoch{90, chunk.Epoch(5 + round), 1, 80}
				}))
			}
			require.Equal(t, round+1, listCount)
			time.Sleep(maintenanceInterval)
		}
	})
}

package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A test cannot set the system clock, so it lowers the limit.
func TestKernelTimerEndsTheProcessOnlyAtTheClockLimit(t *testing.T) {
	rangeEnd := cluster.GetClockRangeEnd()
	require.NoError(t, cluster.CheckClockRange(rangeEnd.Add(-1)))
	require.Error(t, cluster.CheckClockRange(rangeEnd))
	nearLimit, reachedLimits := time.Now().Add(50*time.Millisecond), make(chan time.Time, 2)
	for _, limit := range []time.Time{rangeEnd, nearLimit} {
		t.Cleanup(enforceClockLimit(limit, slog.New(slog.DiscardHandler), func(int) { reachedLimits <- limit }))
	}
	require.Eventually(t, func() bool { return len(reachedLimits) > 0 }, time.Minute, 10*time.Millisecond)
	require.Equal(t, nearLimit, <-reachedLimits)
	require.Empty(t, reachedLimits)
}

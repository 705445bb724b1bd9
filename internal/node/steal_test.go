package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStealRatioFollowsTheLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter stealMeter
		times := ProcessorTimes{BusySeconds: 1000, StealSeconds: 9000}
		measureAfter := func(seconds int, busySeconds, stealSeconds float64) (ratio float64) {
			for range seconds {
				time.Sleep(time.Second)
				times.BusySeconds, times.StealSeconds = times.BusySeconds+busySeconds, times.StealSeconds+stealSeconds
				ratio = meter.measureRatio(func() (ProcessorTimes, error) { return times, nil })
			}
			return ratio
		}
		require.Zero(t, measureAfter(1, 1, 1), "the time before the first reading")
		require.InDelta(t, 0.5, measureAfter(60, 1, 1), 0.01)
		require.InDelta(t, 0.1, measureAfter(8, 0.9, 0.1), 0.02)
		require.InDelta(t, 0.6, measureAfter(20, 0.04, 0.06), 0.02, "a nearly idle machine")
		require.Less(t, measureAfter(1, 1, -9000), 0.1, "a counter that was reset")
		require.Zero(t, meter.measureRatio(func() (ProcessorTimes, error) { return times, errors.ErrUnsupported }))
	})
}

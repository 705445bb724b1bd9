package stats

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestMergedPercentilesAreWithinOnePercent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		latencies := rapid.SliceOfN(rapid.Int64Range(int64(time.Microsecond), int64(time.Minute)), 1, 300).Draw(t, "latencies")
		var parts [2]Histogram
		for index, latency := range latencies {
			parts[index%2].Record(time.Duration(latency))
		}
		parts[0].Merge(parts[1])
		slices.Sort(latencies)
		for _, percentile := range []int{50, 99, 100} {
			expected := latencies[(len(latencies)*percentile+99)/100-1]
			require.InEpsilon(t, expected, int64(parts[0].ComputePercentile(float64(percentile))), 0.011)
		}
	})
}

func TestLatencyBelongsToTheScheduledSecond(t *testing.T) {
	var recorder Recorder
	recorder.Record(500*time.Millisecond, 2500*time.Millisecond, Counts{Completed: 1})
	series := recorder.GetSeries()
	require.Equal(t, 2000.0, series.Summarize(0, 1).P99Ms)
	require.Zero(t, series.Summarize(0, 2).Completed)
	require.Equal(t, 1.0, series.Summarize(2, 3).PerSecond)
}

func TestStallExcludesIdleTimeAndSpansFailures(t *testing.T) {
	var recorder Recorder
	recorder.Record(0, time.Millisecond, Counts{Completed: 1})
	recorder.Record(5*time.Second, 5100*time.Millisecond, Counts{Errors: 1})
	recorder.Record(5200*time.Millisecond, 5300*time.Millisecond, Counts{Completed: 1})
	require.Equal(t, 300.0, recorder.GetSeries().Summarize(0, 6).LongestStallMs)
}

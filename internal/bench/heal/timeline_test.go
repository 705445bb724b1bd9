package heal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/stats"
)

func TestTimelineHasMilestonesAndStageShares(t *testing.T) {
	samples := []timelineSample{
		{seconds: 1, uploadBytes: 7, fetchedBodies: 5},
		{seconds: 2, isReceiverUp: true, uploadBytes: 7, fetchedBodies: 5},
		{seconds: 3, isReceiverUp: true, uploadBytes: 8, fetchedBodies: 5},
		{seconds: 4, isReceiverUp: true, uploadBytes: 8, fetchedBodies: 5, missingBodies: 100},
		{seconds: 5, isReceiverUp: true, fetchedBodies: 6, stageSeconds: map[string]float64{"batch_hash": 1}},
		{seconds: 6, isReceiverUp: true, fetchedBodies: 55},
		{seconds: 7, isReceiverUp: true, fetchedBodies: 95, stageSeconds: map[string]float64{"batch_hash": 4}},
		// The receiver's counters are absent from a sample in which it did not answer.
		{seconds: 8},
		{seconds: 9, isReceiverUp: true, fetchedBodies: 105},
	}
	require.Equal(t, stats.Metrics{
		{Name: "started_seconds", Value: 2}, {Name: "first_upload_seconds", Value: 3}, {Name: "first_backlog_seconds", Value: 4},
		{Name: "first_body_seconds", Value: 5}, {Name: "half_seconds", Value: 6}, {Name: "ninety_percent_seconds", Value: 7},
		{Name: "last_body_seconds", Value: 9}, {Name: "batch_hash", Value: 1.5},
	}, summarizeTimeline(samples))
	require.Empty(t, summarizeTimeline(samples[:1]))
	require.Empty(t, summarizeTimeline(nil))
}

package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateHoldsBetweenJobsThatOutlastTheAveragingTime(t *testing.T) {
	const jobDuration, bytesPerSecond = 3 * maxAveragingTime, 1000
	s, now := New(1), time.Unix(1000, 0)
	for index := range 20 {
		s.meter.beginJob(now)
		now = now.Add(jobDuration)
		if index >= 4 {
			require.InEpsilon(t, bytesPerSecond, s.GetProgress(now).BytesPerSecond, 0.25, "before the end of job %d", index)
		}
		s.meter.endJob(now, 1, bytesPerSecond*int64(jobDuration.Seconds()))
	}
}

package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCalibrationStaysShortAndSharedAfterCenturiesOfClockJumps(t *testing.T) {
	now := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	faulty, correct := New(1<<20), New(1<<20)
	var loaded link
	loaded.hasClientLoad = true
	for jumpCount := range 100 {
		reading := faulty.MergeClock(now.AddDate(10, 0, 0), 0)
		require.Equal(t, reading, faulty.MergeClock(now, correct.MergeClock(now, reading)), "%d jumps", jumpCount)
		var duration time.Duration
		for elapsed := time.Duration(0); elapsed < calibrationPeriod; elapsed += time.Millisecond {
			if correct.isCalibrating(now.Add(elapsed), &loaded) {
				duration += time.Millisecond
			}
		}
		require.Equal(t, calibrationDuration, duration, "%d jumps", jumpCount)
	}
}

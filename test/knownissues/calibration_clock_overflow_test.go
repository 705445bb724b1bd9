package knownissues

import (
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/repair/schedule"
)

// A link calibrates, at its lowest rate, whenever the calibration clock is negative.
func TestKnownIssueRepeatedClockJumpsOverflowTheCalibrationClock(t *testing.T) {
	now := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	faulty, correct := schedule.New(1<<20), schedule.New(1<<20)
	var violation error
	for jumpCount := 1; jumpCount <= 30 && violation == nil; jumpCount++ {
		reading := faulty.MergeClock(now.AddDate(10, 0, 0), 0)
		faulty.MergeClock(now, correct.MergeClock(now, reading))
		if reading < 0 {
			violation = fmt.Errorf("the calibration clock reads %d after %d jumps of ten years, expected a positive value", reading, jumpCount)
		}
	}
	ExpectFailure(t, violation)
}

package cluster

import (
	"fmt"
	"time"
)

// Between these years, the result of time.Now has a monotonic reading.
const minClockYear, maxClockYear = 1885, 2156

// GetClockRangeEnd returns the first time after the range that CheckClockRange accepts.
func GetClockRangeEnd() time.Time { return time.Date(maxClockYear+1, 1, 1, 0, 0, 0, 0, time.UTC) }

// CheckClockRange returns an error if now, a result of time.Now, may lack a monotonic reading.
// A duration since such a time follows the steps of the wall clock.
func CheckClockRange(now time.Time) error {
	if year := now.UTC().Year(); year < minClockYear || year > maxClockYear {
		return fmt.Errorf("the system clock shows the year %d, outside the supported range of %d to %d", year, minClockYear, maxClockYear)
	}
	return nil
}

// Clock reads a node's wall clock, which may be wrong. The nil Clock is the operating system's.
// Timeouts and durations do not use it.
type Clock func() time.Time

// Now returns the current time of the clock.
func (c Clock) Now() time.Time {
	if c == nil {
		return time.Now()
	}
	return c()
}

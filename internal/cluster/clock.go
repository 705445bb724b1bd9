package cluster

import "time"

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

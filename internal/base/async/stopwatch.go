package async

import "time"

// Stopwatch divides the time of one goroutine among counters of seconds.
type Stopwatch struct{ lapStart time.Time }

// StartStopwatch begins the first lap.
func StartStopwatch() Stopwatch { return Stopwatch{time.Now()} }

// EndLap adds the seconds of the current lap to counter, and begins the next lap.
func (s *Stopwatch) EndLap(counter interface{ Add(seconds float64) }) {
	elapsed := time.Since(s.lapStart)
	s.lapStart = s.lapStart.Add(elapsed)
	counter.Add(max(elapsed, 0).Seconds())
}

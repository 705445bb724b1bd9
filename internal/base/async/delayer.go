package async

import "time"

// Delayer replaces time.Sleep where the caller may hold a mutex: a wait for that mutex would stop a simulated clock.
// It may return early.
type Delayer func(time.Duration)

// Delay calls d, or sleeps for duration if d is nil.
func (d Delayer) Delay(duration time.Duration) {
	if d == nil {
		d = time.Sleep
	}
	d(duration)
}

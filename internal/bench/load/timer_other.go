//go:build !linux

package load

import "time"

// preciseTimer uses the runtime's timers, which kqueue wakes with sub-millisecond precision.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*preciseTimer) close() {}

package s3api

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	pauseTickInterval = 250 * time.Millisecond
	// minPause is the shortest interval between two ticks that counts as a pause.
	minPause = 3 * pauseTickInterval
)

// pauseMeter measures for how long the process has not run. The zero value reports no pause.
type pauseMeter struct{ lastTick atomic.Pointer[pauseTick] }

type pauseTick struct {
	time           time.Time
	pausedDuration time.Duration
}

// measurePauses returns when ctx ends.
func (m *pauseMeter) measurePauses(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = async.WaitForTick(ctx, pauseTickInterval) {
		now := time.Now()
		m.lastTick.Store(&pauseTick{now, m.getPausedDuration(now)})
	}
}

// getPausedDuration returns the sum of all pauses until now, including one that no tick has followed yet.
func (m *pauseMeter) getPausedDuration(now time.Time) time.Duration {
	tick := m.lastTick.Load()
	if tick == nil {
		return 0
	}
	if interval := now.Sub(tick.time); interval >= minPause {
		return tick.pausedDuration + interval
	}
	return tick.pausedDuration
}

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
	// maxResumeDelay exceeds the time from the end of a pause to the start of the requests that have arrived during it.
	maxResumeDelay = 2 * time.Second
)

// pauseMeter measures for how long the process has not run. The zero value reports no pause.
type pauseMeter struct {
	lastTick atomic.Pointer[pauseTick]
	// expiredDuration is the time.Duration of the pauses after which the process has run for maxResumeDelay without another.
	expiredDuration atomic.Int64
}

type pauseTick struct {
	time           time.Time
	pausedDuration time.Duration
}

// measurePauses returns when ctx ends.
func (m *pauseMeter) measurePauses(ctx context.Context) {
	var resumed pauseTick
	for isRunning := true; isRunning; isRunning = async.WaitForTick(ctx, pauseTickInterval) {
		now := time.Now()
		tick := &pauseTick{now, m.getPausedDuration(now)}
		m.lastTick.Store(tick)
		if tick.pausedDuration != resumed.pausedDuration {
			resumed = *tick
		} else if now.Sub(resumed.time) >= maxResumeDelay {
			m.expiredDuration.Store(int64(tick.pausedDuration))
		}
	}
}

// getRecentPausedDuration returns the sum of the pauses since the process last ran for maxResumeDelay without one.
func (m *pauseMeter) getRecentPausedDuration(now time.Time) time.Duration {
	return max(m.getPausedDuration(now)-time.Duration(m.expiredDuration.Load()), 0)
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

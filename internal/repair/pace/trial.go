package pace

import "time"

const (
	// A trial alternates trialSlotCount slots without and with background work.
	trialSlotDuration = 100 * time.Millisecond
	trialSlotCount    = 10
	// drainDuration is the start of a paused slot, in which earlier work may still delay clients.
	drainDuration = 25 * time.Millisecond
	// minLateExcess is how many more operations must be late with work than twice those without it.
	minLateExcess = 4
	// acquittalDuration is how long violations are ignored after a trial that showed no harm.
	acquittalDuration = 2 * time.Second
)

// trial tests whether background work causes a violation, by comparing short slots with and without that work.
// Noise delays the operations of both alike. The zero value has ended long ago.
type trial struct {
	startTime time.Time
	// lateCounts are indexed by the quantile whose limit was exceeded.
	lateCounts, pausedLateCounts [quantileCount]int
}

func (t *trial) isRunning(now time.Time) bool {
	return now.Sub(t.startTime) < trialSlotCount*trialSlotDuration
}

func (t *trial) mayStart(now time.Time) bool {
	return now.Sub(t.startTime) > trialSlotCount*trialSlotDuration+acquittalDuration
}

// getPause returns the time until work may start again.
func (t *trial) getPause(now time.Time) time.Duration {
	if !t.isRunning(now) {
		return 0
	}
	return max(trialSlotDuration-now.Sub(t.startTime)%(2*trialSlotDuration), 0)
}

// addSample takes an operation that began at startTime, and reports whether the work is now shown to cause harm.
func (t *trial) addSample(startTime time.Time, latency time.Duration, limits quantiles) (isHarmful bool) {
	pause := t.getPause(startTime)
	if startTime.Before(t.startTime) || pause > trialSlotDuration-drainDuration {
		return false
	}
	counts := &t.lateCounts
	if pause > 0 {
		counts = &t.pausedLateCounts
	}
	for index, limit := range limits {
		if latency > limit {
			counts[index]++
		}
		// One stall makes all operations of a slot late, so the first slot with work proves nothing.
		isHarmful = isHarmful || startTime.Sub(t.startTime) > 3*trialSlotDuration && pause == 0 && latency > limit &&
			t.lateCounts[index] >= 2*t.pausedLateCounts[index]+minLateExcess*(1+3*(quantileP99-index))
	}
	return isHarmful
}

package schedule

import "time"

const (
	// A latencyWindow ends once it has both minLatencyWindowDuration and minLatencySampleCount.
	minLatencyWindowDuration = 500 * time.Millisecond
	minLatencySampleCount    = 16
	// usualWindowCount is the number of windows that the usual commit latency averages.
	usualWindowCount = 16
	// After usualLatencyLifetime without a commit that was free of repair, the usual latency counts as one window only.
	usualLatencyLifetime = usualWindowCount * minLatencyWindowDuration
	// slowdownLifetime is how long a slowdown counts after the last commit, or after a source has reported it.
	slowdownLifetime = 2 * time.Second
)

// latencyWindow sums consecutive latencies.
type latencyWindow struct {
	startTime   time.Time
	total       time.Duration
	sampleCount int
}

// addSample returns the arithmetic mean, in which a stall counts fully, if latency ends the window.
func (w *latencyWindow) addSample(now time.Time, latency time.Duration) (mean time.Duration, hasEnded bool) {
	if w.sampleCount == 0 {
		w.startTime = now
	}
	w.total, w.sampleCount = w.total+latency, w.sampleCount+1
	if w.sampleCount < minLatencySampleCount || now.Sub(w.startTime) < minLatencyWindowDuration {
		return 0, false
	}
	mean, *w = max(w.total/time.Duration(w.sampleCount), time.Microsecond), latencyWindow{}
	return mean, true
}

// CommitMeter compares a node's recent commit latency with that without repair. The zero value is ready.
type CommitMeter struct {
	recentWindow, usualWindow   latencyWindow
	recentLatency, usualLatency time.Duration
	windowCount                 int
	// lastUsualTime and lastRepairTime are those of the latest commits without and with repair load.
	lastCommitTime, lastUsualTime, lastRepairTime time.Time
	// repairLatency is recentLatency at lastRepairTime.
	repairLatency time.Duration
}

// AddCommit records one client commit. hasRepairLoad means that the node was sending or receiving bodies for repair.
func (m *CommitMeter) AddCommit(now time.Time, latency time.Duration, hasRepairLoad bool) {
	m.lastCommitTime = now
	if mean, hasEnded := m.recentWindow.addSample(now, latency); hasEnded {
		m.recentLatency = mean
	}
	if hasRepairLoad {
		m.lastRepairTime, m.repairLatency = now, m.recentLatency
		return
	}
	if now.Sub(m.lastUsualTime) > usualLatencyLifetime {
		m.windowCount = min(m.windowCount, 1)
	}
	m.lastUsualTime = now
	if mean, hasEnded := m.usualWindow.addSample(now, latency); hasEnded {
		if m.repairLatency > 0 && now.Sub(m.lastRepairTime) < pauseDuration {
			// Repair does not lower latency, so any excess is a stall, which the few windows of a pause would overrate.
			mean = min(mean, m.repairLatency)
		}
		m.windowCount = min(m.windowCount+1, usualWindowCount)
		m.usualLatency = updateGeometricMean(m.usualLatency, mean, 1/float64(m.windowCount))
	}
}

// GetSlowdown returns the recent latency over the usual one. It is 1 if either is unknown, and 0 if the node has no commits.
func (m *CommitMeter) GetSlowdown(now time.Time) float64 {
	switch {
	case now.Sub(m.lastCommitTime) > slowdownLifetime:
		return 0
	case m.recentLatency == 0 || m.usualLatency == 0:
		return 1
	default:
		return float64(m.recentLatency) / float64(m.usualLatency)
	}
}

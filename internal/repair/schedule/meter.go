package schedule

import (
	"math"
	"slices"
	"time"
)

const (
	// Rates are averaged over the rebuild so far, within these bounds.
	minAveragingTime = time.Second
	maxAveragingTime = 30 * time.Second
	// minAveragedJobCount extends that time. At a low rate a job takes as long, so it would hold one job or none.
	minAveragedJobCount = 16
	// rateLifetime is how long the rates outlast the last job, so that they bridge the pause between two passes.
	rateLifetime = 2 * time.Second
)

// Progress is the speed of a node's backfill.
type Progress struct {
	// BytesPerSecond and BodiesPerSecond are zero while the node is idle.
	BytesPerSecond, BodiesPerSecond float64
	// SampleDuration is the time over which they are averaged.
	SampleDuration time.Duration
	// MeasuredBytesPerSecond is the rate of the latest rebuild that lasted minAveragingTime, or zero.
	MeasuredBytesPerSecond float64
	// IsThrottled means that a link is being paced for the sake of clients.
	IsThrottled bool
}

// meter measures a rebuild: a period in which the node is never without a job for activityTimeout.
type meter struct {
	jobCount              int
	startTime, updateTime time.Time
	// bodies, bytes and seconds are sums up to updateTime that decay exponentially.
	bodies, bytes, seconds float64
	measuredBytesPerSecond float64
}

// beginJob reports whether the job begins a rebuild.
func (m *meter) beginJob(now time.Time) (isFirst bool) {
	if isFirst = m.jobCount == 0 && now.Sub(m.updateTime) > activityTimeout; isFirst {
		*m = meter{startTime: now, updateTime: now, measuredBytesPerSecond: m.measuredBytesPerSecond}
	}
	m.jobCount++
	return isFirst
}

func (m *meter) endJob(now time.Time, bodyCount, byteCount int64) {
	m.advance(now)
	if m.bytes == 0 && byteCount > 0 {
		// Concurrent jobs end in groups, so the wait for the first is latency, except for its own share.
		m.seconds /= float64(m.jobCount)
	}
	m.jobCount, m.bodies, m.bytes = m.jobCount-1, m.bodies+float64(bodyCount), m.bytes+float64(byteCount)
	if byteCount > 0 && now.Sub(m.startTime) >= minAveragingTime {
		m.measuredBytesPerSecond = m.bytes / m.seconds
	}
}

func (m *meter) advance(now time.Time) {
	averagingSeconds := min(max(now.Sub(m.startTime), minAveragingTime), maxAveragingTime).Seconds()
	elapsedSeconds := now.Sub(m.updateTime).Seconds()
	decay := math.Exp(-min(elapsedSeconds/averagingSeconds, 1.0/minAveragedJobCount))
	m.updateTime, m.bodies, m.bytes, m.seconds = now, m.bodies*decay, m.bytes*decay, m.seconds*decay+elapsedSeconds
}

// GetProgress returns the rates at now.
func (s *Scheduler) GetProgress(now time.Time) Progress {
	m := s.meter
	progress := Progress{MeasuredBytesPerSecond: m.measuredBytesPerSecond}
	if m.jobCount == 0 && now.Sub(m.updateTime) > rateLifetime {
		return progress
	}
	if m.jobCount > 0 {
		m.advance(now)
	}
	if m.seconds > 0 {
		progress.BytesPerSecond, progress.BodiesPerSecond = m.bytes/m.seconds, m.bodies/m.seconds
		progress.SampleDuration = time.Duration(m.seconds * float64(time.Second))
	}
	progress.IsThrottled = slices.ContainsFunc(s.activeLinks, func(l *link) bool { return now.Sub(l.lastThrottledTime) < rateLifetime })
	return progress
}

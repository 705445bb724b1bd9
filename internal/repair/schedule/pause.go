package schedule

import (
	"slices"
	"time"
)

// A round trip can rise within a second for another cause, such as a host that withholds time from its virtual machine.
// The common calibrations need many seconds to learn that, in which the windows would stay at their minimum.
// So a node whose windows shrink without effect calibrates by itself at once. journal/one-controller.md has the measurements.
const (
	// A link is late if its round trip is still too long after its window has shrunk by lateShrinkFactor.
	lateShrinkFactor = 2
	minPauseInterval = 250 * time.Millisecond
	// pauseWeight is the share of one probe in pacing.pausedRoundTrip.
	pauseWeight = 0.5
	// minNoiseFactor is the ratio to the ambient round trip below which a few probes prove no other cause.
	minNoiseFactor = 1.3
)

func (s *Scheduler) isPaused(now time.Time) bool { return now.Sub(s.pauseTime) < calibrationDuration }

// startPauseIfLate does nothing while a busy link has its ambient round trip, which shows that the node itself is timely.
func (s *Scheduler) startPauseIfLate(now time.Time) {
	isTimely := func(l *link) bool { return l.fetchCount > 0 && l.pausedRoundTrip == 0 && !l.isLate() }
	needsPause := func(l *link) bool { return l.isLate() && l.isOnlyReceiver() && l.calibration.startTime.IsZero() }
	if now.Sub(s.pauseTime) < minPauseInterval || slices.ContainsFunc(s.activeLinks, isTimely) || !slices.ContainsFunc(s.activeLinks, needsPause) {
		return
	}
	s.pauseTime = now
	for _, l := range s.activeLinks {
		l.calibration = calibration{startTime: now, isPause: true}
	}
}

func (p *pacing) isLate() bool {
	return p.response != nil && p.hasClientLoad && lateShrinkFactor*p.windowScale < p.peakWindowScale && float64(p.meanRoundTrip) > p.getToleratedRoundTrip()
}

// isOnlyReceiver reports whether a pause of this node ends all of the source's upload. It requires a response.
func (p *pacing) isOnlyReceiver() bool { return p.response.Share == 1 }

// addPausedRoundTrip takes a probe of a drained calibration. Only a pause begins a pausedRoundTrip, and every calibration
// continues it, so it ends soon after its cause.
func (p *pacing) addPausedRoundTrip(roundTrip time.Duration) {
	if isPause := p.calibration.isPause; isPause && !p.isOnlyReceiver() || !isPause && p.pausedRoundTrip == 0 {
		return
	}
	p.pausedRoundTrip = updateGeometricMean(p.getUsualRoundTrip(), roundTrip, pauseWeight)
	if float64(p.pausedRoundTrip) < minNoiseFactor*float64(p.ambientRoundTrip) {
		// Repair was the cause, so the window has to shrink again before the next pause.
		p.pausedRoundTrip, p.peakWindowScale = 0, p.windowScale
	}
}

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
	lateShrinkFactor = 1.7
	minPauseInterval = 250 * time.Millisecond
	// pauseWeight is the share of one probe in pacing.pausedRoundTrip.
	pauseWeight = 0.6
	// minNoiseFactor is the ratio to the ambient round trip below which a few probes prove no other cause.
	minNoiseFactor = 1.2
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
	return p.response != nil && p.hasClientLoad && lateShrinkFactor*p.windowScale < p.peakWindowScale &&
		(p.isMeanLate() || p.isSourceLate())
}

// isOnlyReceiver reports whether a pause of this node ends all of the source's upload. It requires a response.
func (p *pacing) isOnlyReceiver() bool { return p.response.Share == 1 }

// addPausedRoundTrip takes a round trip of a drained calibration.
func (p *path) addPausedRoundTrip(roundTrip time.Duration) {
	if p.pausedRoundTrip = updateGeometricMean(p.getUsualRoundTrip(), roundTrip, pauseWeight); float64(p.pausedRoundTrip) < minNoiseFactor*float64(p.ambientRoundTrip) {
		p.pausedRoundTrip = 0
	}
}

// resetPeakIfExplained follows a probe of a pause. Unless a path with noise is still late, the window has to shrink again before the next pause.
func (p *pacing) resetPeakIfExplained() {
	hasLateNoise := func(measured *path) bool {
		return measured.pausedRoundTrip > 0 && measured.isMeanLate()
	}
	if p.calibration.isPause && p.isOnlyReceiver() && !hasLateNoise(&p.path) && !hasLateNoise(&p.sourcePath) {
		p.peakWindowScale = p.windowScale
	}
}

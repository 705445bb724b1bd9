package schedule

import (
	"cmp"
	"time"
)

// Client load changes during a rebuild, and the usual round trip with it. So each calibrationPeriod begins with
// calibrationDuration in which all nodes close their windows to the minimum, and measure it again.
// They do so together, because each would otherwise take the queues of the others as usual and add its own.
const (
	calibrationPeriod   = 2 * time.Second
	calibrationDuration = 70 * time.Millisecond
	// calibrationWeight is the share that probes spanning calibrationDuration have in the usual round trip.
	calibrationWeight = 0.25
)

// calibration is the state of one link. It is zero between calibrations.
type calibration struct {
	startTime time.Time
	// isDrained means that the latest probe was sent in the second half. In the first, the nodes still hash and
	// write what has arrived.
	isDrained bool
	// isPause means that only this node calibrates.
	isPause bool
}

func (c *calibration) recordProbe(now time.Time, isCalibrating bool) {
	switch {
	case !isCalibrating:
		*c = calibration{}
	case c.startTime.IsZero():
		c.startTime = now
	default:
		c.isDrained = now.Sub(c.startTime) >= calibrationDuration/2
	}
}

// calibrate takes a round trip of a drained calibration, of whose duration the probe stands for coveredShare.
// Only a pause begins a pausedRoundTrip, and every calibration continues it, so it ends soon after its cause.
func (p *pacing) calibrate(measured *path, roundTrip time.Duration, coveredShare float64) {
	isPause := p.calibration.isPause
	if isPause && p.isOnlyReceiver() || !isPause && measured.pausedRoundTrip > 0 {
		measured.addPausedRoundTrip(roundTrip)
	}
	if !isPause {
		measured.ambientRoundTrip = updateGeometricMean(cmp.Or(measured.ambientRoundTrip, measured.minRoundTrip), roundTrip, calibrationWeight*coveredShare)
	}
}

// isCalibrating extends a link's calibration until it has yielded a round trip.
func (s *Scheduler) isCalibrating(now time.Time, l *link) bool {
	isDue := time.Duration(uint64(s.readClock(now))%uint64(calibrationPeriod)) < calibrationDuration
	return l.hasClientLoad && (isDue || s.isPaused(now) || !l.calibration.startTime.IsZero() && !l.calibration.isDrained)
}

// readClock may wrap around, because every forward jump of any node's wall clock adds to it.
func (s *Scheduler) readClock(now time.Time) (unixNano int64) {
	return now.UnixNano() + int64(s.clockOffset)
}

// MergeClock advances the calibration clock to at least a peer's reading, and returns its own.
// So the nodes of a rebuild agree on it, however skewed their wall clocks are.
func (s *Scheduler) MergeClock(now time.Time, peerUnixNano int64) (unixNano int64) {
	if peerUnixNano != 0 {
		s.clockOffset += time.Duration(max(peerUnixNano-s.readClock(now), 0))
	}
	return s.readClock(now)
}

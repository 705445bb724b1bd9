package schedule

import (
	"cmp"
	"time"
)

// path holds the round trips between two nodes. It is zero before the first.
type path struct {
	// ambientRoundTrip starts as that which predates the rebuild, and then follows the calibrations.
	ambientRoundTrip time.Duration
	// pausedRoundTrip is zero unless a pause has found a longer round trip than that.
	pausedRoundTrip time.Duration
	// minRoundTrip is the shortest since the link became active, and meanRoundTrip the recent geometric mean.
	minRoundTrip, meanRoundTrip time.Duration
}

func (p *path) addRoundTrip(roundTrip time.Duration) {
	p.minRoundTrip = min(cmp.Or(p.minRoundTrip, roundTrip), roundTrip)
	p.meanRoundTrip = updateGeometricMean(cmp.Or(p.meanRoundTrip, roundTrip), roundTrip, probeWeight)
}

// getUsualRoundTrip returns the round trip without repair.
func (p *path) getUsualRoundTrip() time.Duration {
	return max(p.ambientRoundTrip, p.pausedRoundTrip, p.minRoundTrip)
}

// getToleratedRoundTrip returns the round trip up to which the window grows.
func (p *path) getToleratedRoundTrip() float64 {
	return toleratedSlowdown * float64(p.getUsualRoundTrip())
}

func (p *path) isMeanLate() bool {
	return float64(p.meanRoundTrip) > p.getToleratedRoundTrip()
}

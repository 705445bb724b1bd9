package iosched

import "time"

// journal/bug-random-pauses-are-taken-for-a-limit.md has the measurements.
const (
	// Each further match makes a false limit about eight times rarer.
	maxMatchCount = 7
	// A token bucket delivers at most its rate times rateWindow plus two periods in one rateWindow.
	rateWindow     = time.Second
	maxWindowRatio = 1.1 * float64(rateWindow+2*burstDuration) / float64(rateWindow)
)

// limitEvidence decides how many matching intervals prove a limit of one direction. Each costs the clients a pause,
// so one match suffices unless the disk has behaved as no token bucket does.
type limitEvidence struct {
	// matchCount is the number of consecutive intervals that matched their predecessor.
	matchCount int
	// isolatedPauseCount is the number of pauses without a close neighbor and without a limit.
	// It expires backgroundHold after lastIsolatedTime.
	isolatedPauseCount int
	lastIsolatedTime   time.Time
	// meanIsolatedPause is the duration of those pauses, and lastPause that of the latest pause of any kind.
	// shorterPause is the minimum of that and its predecessor.
	meanIsolatedPause, lastPause, shorterPause time.Duration
	// mayBeIsolated means that only its successor can still explain the latest pause.
	mayBeIsolated bool
	// windows holds the work of the rateWindow that began at windowStartTime, and of the two before it.
	windows         [3]amounts
	windowStartTime time.Time
}

func (e *limitEvidence) recordWork(now time.Time, work amounts) {
	if age := now.Sub(e.windowStartTime); age >= 2*rateWindow {
		e.windows, e.windowStartTime = [3]amounts{}, now
	} else if age >= rateWindow {
		e.windows, e.windowStartTime = [3]amounts{{}, e.windows[0], e.windows[1]}, e.windowStartTime.Add(rateWindow)
	}
	for unit, amount := range work {
		e.windows[0][unit] += amount
	}
}

// recordPause takes a pause that ends at now, duration after the previous one. isLimited means that a measured limit is enforced.
func (e *limitEvidence) recordPause(now time.Time, pause, duration time.Duration, isLimited bool) {
	if now.Sub(e.lastIsolatedTime) > backgroundHold {
		e.isolatedPauseCount, e.meanIsolatedPause = 0, 0
	}
	if e.mayBeIsolated && !isClose(pause, duration) && duration <= backgroundHold {
		e.isolatedPauseCount, e.lastIsolatedTime = e.isolatedPauseCount+1, now
		e.meanIsolatedPause += (e.lastPause - e.meanIsolatedPause) / time.Duration(min(e.isolatedPauseCount, sampleWindow))
	}
	e.shorterPause = min(pause, e.lastPause)
	e.lastPause, e.mayBeIsolated = pause, !isClose(pause, duration) && (!isLimited || pause < minLongPause)
}

// isClose reports whether pause ended as soon after the previous one, by duration, as on a saturated disk.
func isClose(pause, duration time.Duration) bool {
	return duration <= min(maxInterval, pause*(burstDuration/minPause))
}

// resemblesNoise reports whether pause is not much longer than the isolated ones.
func (e *limitEvidence) resemblesNoise(pause time.Duration) bool {
	return pause < e.meanIsolatedPause*3/2
}

// recordMatch reports whether the matches so far prove a limit of rate per second in unit.
func (e *limitEvidence) recordMatch(unit int, rate float64) bool {
	requiredCount := 1
	if e.resemblesNoise(e.shorterPause) {
		requiredCount = min(1+e.isolatedPauseCount, maxMatchCount)
	}
	for _, work := range e.windows {
		if work[unit] > maxWindowRatio*rate*rateWindow.Seconds() {
			requiredCount = maxMatchCount
		}
	}
	e.matchCount++
	return e.matchCount >= requiredCount
}

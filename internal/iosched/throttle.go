package iosched

import (
	"math"
	"time"
)

const (
	// minPause is the shortest time without a completion that can count as a pause.
	// A saturated disk pauses at least once per maxInterval.
	minPause, maxInterval = 25 * time.Millisecond, 250 * time.Millisecond
	// burstDuration is the work, as time at the limit, that a capped disk is assumed to take at once.
	// It is the period of both Linux's and Firecracker's limiters.
	burstDuration = 100 * time.Millisecond
	// pauseDeficit accounts for the requests that queued during a pause.
	pauseDeficit = burstDuration * 3 / 4
	// Two intervals match if their durations and their work differ by less than these fractions.
	durationTolerance, workTolerance = 0.15, 0.25
	// targetUtilization is the part of a measured rate that is used.
	targetUtilization = 0.95
	// A rate is enforced for a hold. Measuring it again costs three pauses.
	clientHold, backgroundHold = 30 * time.Second, 2 * time.Minute
	// Each pause during a hold lowers the rate by pauseDecay. If maxHoldPauseCount of them do not help, the hold ends.
	pauseDecay, maxHoldPauseCount = 0.02, 5
)

// The units in which a disk may be limited.
const (
	unitIO = iota
	unitByte
	unitCount
)

type amounts [unitCount]float64

func (r *Request) getAmounts() amounts { return amounts{float64(r.IOCount), float64(r.Size)} }

// throttle keeps a disk below the limits of a hypervisor or a control group. Such a disk is fast until it has
// used up its tokens and then pauses for all requests, so its service times give no warning.
//
// It has the same tokens at the end of every pause, so the work between two close pauses gives its rate.
// A disk also pauses for other reasons, so a rate is enforced only if two successive intervals match.
type throttle struct {
	limits        [unitCount]rateLimit
	pauseCount    int64
	lastPauseTime time.Time
	// current began at lastPauseTime. previous is zero unless it was saturated and is not yet used.
	current, previous interval
}

// interval sums the requests that finished from the end of one pause to that of the next.
type interval struct {
	all, background amounts
	duration        time.Duration
}

func (i interval) matches(other interval, unit int) bool {
	return math.Abs(i.duration.Seconds()/other.duration.Seconds()-1) < durationTolerance &&
		math.Abs(i.all[unit]/other.all[unit]-1) < workTolerance
}

// rateLimit is the state of one unit.
type rateLimit struct {
	// rate is per second.
	rate           float64
	holdEndTime    time.Time
	holdPauseCount int
	// restrictsBackground is false if the clients alone caused the pauses. Background work then tests the rate first.
	restrictsBackground bool
	// refillTime is when the disk has regained the tokens of the started requests.
	refillTime time.Time
}

func (l *rateLimit) isEnforced(now time.Time) bool { return now.Before(l.holdEndTime) }

func (l *rateLimit) getEnforcedRate(now time.Time) float64 {
	if !l.isEnforced(now) {
		return 0
	}
	return l.rate
}

func (l *rateLimit) getCost(now time.Time, amount float64) time.Duration {
	if !l.isEnforced(now) {
		return 0
	}
	return convertSeconds(amount / (targetUtilization * l.rate))
}

func (l *rateLimit) getDeficit(now time.Time) time.Duration {
	if !l.isEnforced(now) {
		return 0
	}
	return max(l.refillTime.Sub(now), 0)
}

// isRestricting reports whether background work is kept below a limit in unit.
func (t *throttle) isRestricting(now time.Time, unit int) bool {
	return t.limits[unit].restrictsBackground && t.limits[unit].isEnforced(now)
}

// getBackgroundCost returns the time that request takes at the limits.
func (t *throttle) getBackgroundCost(now time.Time, request *Request) (cost time.Duration) {
	for unit, amount := range request.getAmounts() {
		if t.isRestricting(now, unit) {
			cost = max(cost, t.limits[unit].getCost(now, amount))
		}
	}
	return cost
}

// getBackgroundDelay leaves most of the tokens to the bursts of clients.
func (t *throttle) getBackgroundDelay(now time.Time) (delay time.Duration) {
	for unit := range t.limits {
		if t.isRestricting(now, unit) {
			delay = max(delay, t.limits[unit].getDeficit(now)-burstDuration/8)
		}
	}
	return delay
}

func (t *throttle) getBatchDelay(now time.Time) time.Duration {
	return max(min(t.limits[unitIO].getDeficit(now), burstDuration)-burstDuration/2, 0)
}

// charge records the start of request.
func (t *throttle) charge(now time.Time, request *Request) {
	for unit, amount := range request.getAmounts() {
		limit := &t.limits[unit]
		limit.refillTime = now.Add(limit.getDeficit(now) + limit.getCost(now, amount))
		// A disk with this limit would have paused by now.
		if limit.getDeficit(now) > 4*burstDuration {
			limit.holdEndTime = now
		}
	}
}

func (t *throttle) recordFinish(request *Request) {
	for unit, amount := range request.getAmounts() {
		if t.current.all[unit] += amount; request.Class != Client {
			t.current.background[unit] += amount
		}
	}
}

// recordPause updates the limits after a pause that ends at now.
func (t *throttle) recordPause(now time.Time, pause time.Duration) {
	for unit := range t.limits {
		if limit := &t.limits[unit]; limit.isEnforced(now) {
			limit.rate *= 1 - pauseDecay
			limit.refillTime = now.Add(pauseDeficit)
			if limit.holdPauseCount++; limit.holdPauseCount == maxHoldPauseCount {
				limit.holdEndTime = now
			}
		}
	}
	first, second := t.previous, t.current
	second.duration = now.Sub(t.lastPauseTime)
	t.previous, t.current, t.lastPauseTime = interval{}, interval{}, now
	t.pauseCount++
	isSaturated := second.duration <= min(maxInterval, pause*(burstDuration/minPause))
	if isSaturated && !t.enforceLimit(now, first, second) {
		t.previous = second
	}
}

// enforceLimit starts a hold if two saturated intervals match, and reports whether it did.
func (t *throttle) enforceLimit(now time.Time, first, second interval) bool {
	const minBackgroundShare = 1.0 / 8
	hasBackground := second.background[unitByte] > minBackgroundShare*second.all[unitByte]
	// Clients can only save requests, by larger batches.
	unit, isKnown := unitIO, t.limits[unitIO].isEnforced(now)
	if hasBackground {
		// Either unit avoids pauses while the mix of requests stays the same. If they continue, the other is added.
		if second.all[unitByte] > typicalBreakEvenSize*second.all[unitIO] {
			unit = unitByte
		}
		if t.isRestricting(now, unit) && t.limits[unit].holdPauseCount > 2 {
			unit = unitIO + unitByte - unit
		}
		isKnown = t.isRestricting(now, unit)
	}
	if isKnown || !first.matches(second, unit) {
		return false
	}
	rate, hold := (first.all[unit]+second.all[unit])/(first.duration+second.duration).Seconds(), clientHold
	if hasBackground {
		hold = backgroundHold
	}
	t.limits[unit] = rateLimit{
		rate: rate, holdEndTime: now.Add(hold), restrictsBackground: hasBackground, refillTime: now.Add(pauseDeficit),
	}
	return true
}

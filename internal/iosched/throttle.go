package iosched

import (
	"math"
	"time"
)

const (
	// minPause is the shortest time without a completion that can count as a pause.
	// One of over maxPause is a fault, and must not lengthen the delays that are derived from it.
	minPause, maxPause = 50 * time.Millisecond, 250 * time.Millisecond
	// Two pauses match if their rates and their durations differ by less than these fractions.
	rateTolerance, pauseTolerance = 0.12, 0.2
	// targetUtilization is the part of a measured rate that is used.
	targetUtilization = 0.95
	// A rate is enforced for minHold after its first confirmation, and for maxHold after a later one.
	minHold, maxHold = 4 * time.Second, 2 * time.Minute

	historyDuration = 2 * time.Second
	checkpointCount = 200
)

// The units in which a disk may be limited.
const (
	unitIO = iota
	unitByte
	unitCount
)

type amounts [unitCount]float64

func (r *Request) getAmounts() amounts { return amounts{float64(r.IOCount), float64(r.Size)} }

// throttle keeps a disk below the limits that a hypervisor enforces with token buckets. Such a disk is fast until
// a bucket is empty and then pauses for all requests, so its service times give no warning.
//
// Each pause yields the rates that led to it. A disk also pauses for other reasons, so a rate is enforced only
// once a second burst has ended in a matching pause. When the hold ends, the next burst tests the rate again.
type throttle struct {
	limits     [unitCount]rateLimit
	pauseCount int64
	// drainTime is when the clients that queued during the last pause should be served.
	drainTime time.Time
	// totals sums the finished requests, and checkpoints is a ring of its earlier values.
	totals      checkpoint
	checkpoints [checkpointCount]checkpoint
	newestIndex int
}

type checkpoint struct {
	time            time.Time
	all, background amounts
}

// rateLimit is the state of one unit.
type rateLimit struct {
	// rate is per second. pause approximates the time in which the bucket fills.
	rate  float64
	pause time.Duration
	// confirmationCount is 0, 1 or 2.
	confirmationCount int
	holdEndTime       time.Time
	// restrictsBackground is false if the clients alone caused the pauses. Background work then tests the rate first.
	restrictsBackground bool
	// refillTime is when the bucket is full again after the started requests.
	refillTime time.Time
}

func (l *rateLimit) getConfirmedRate() float64 {
	if l.confirmationCount == 0 {
		return 0
	}
	return l.rate
}

func (l *rateLimit) isEnforced(now time.Time) bool { return now.Before(l.holdEndTime) }

func (l *rateLimit) endHold(now time.Time) { l.holdEndTime, l.refillTime = now, now }

func (l *rateLimit) getCost(now time.Time, amount float64) time.Duration {
	if !l.isEnforced(now) {
		return 0
	}
	return convertSeconds(amount / (targetUtilization * l.rate))
}

func (l *rateLimit) getDeficit(now time.Time) time.Duration { return max(l.refillTime.Sub(now), 0) }

func (t *throttle) getCost(now time.Time, request *Request) (cost time.Duration) {
	for unit, amount := range request.getAmounts() {
		cost = max(cost, t.limits[unit].getCost(now, amount))
	}
	return cost
}

// getBackgroundDelay leaves most of each bucket to the bursts of clients.
func (t *throttle) getBackgroundDelay(now time.Time) time.Duration {
	delay := t.drainTime.Sub(now)
	for unit := range t.limits {
		if limit := &t.limits[unit]; limit.restrictsBackground && limit.isEnforced(now) {
			delay = max(delay, limit.getDeficit(now)-limit.pause/8)
		}
	}
	return delay
}

func (t *throttle) getBatchDelay(now time.Time) time.Duration {
	limit := &t.limits[unitIO]
	return max(min(limit.getDeficit(now), limit.pause)-limit.pause/2, 0)
}

// charge records the start of request.
func (t *throttle) charge(now time.Time, request *Request) {
	for unit, amount := range request.getAmounts() {
		limit := &t.limits[unit]
		limit.refillTime = now.Add(limit.getDeficit(now) + limit.getCost(now, amount))
		// The disk should have paused by now.
		if limit.getDeficit(now) > 2*limit.pause {
			limit.endHold(now)
		}
	}
}

func (t *throttle) recordFinish(now time.Time, request *Request) {
	if t.totals.time = now; now.Sub(t.checkpoints[t.newestIndex].time) >= historyDuration/checkpointCount {
		t.newestIndex = (t.newestIndex + 1) % checkpointCount
		t.checkpoints[t.newestIndex] = t.totals
	}
	for unit, amount := range request.getAmounts() {
		if t.totals.all[unit] += amount; request.Class != Client {
			t.totals.background[unit] += amount
		}
	}
}

// measurement describes the load that preceded a pause.
type measurement struct {
	// rate is the highest mean over the intervals that end with the pause. If a bucket caused the pause,
	// that is its rate: it was full at the start of one interval, and is full again.
	rate float64
	// isBurst is false if the load was steady, so that any pause would give about the same rate.
	isBurst       bool
	hasBackground bool
}

func (t *throttle) measureLoad(now time.Time, pause time.Duration, unit int, remainder float64) (result measurement) {
	const maxPausesPerBurst, minBackgroundShare = 4, 1.0 / 8
	burstRate := 0.0
	for _, start := range t.checkpoints {
		interval, amount := now.Sub(start.time), t.totals.all[unit]-start.all[unit]+remainder
		rate := amount / interval.Seconds()
		if rate > result.rate && interval <= historyDuration {
			result.rate, result.hasBackground = rate, t.totals.background[unit]-start.background[unit] > minBackgroundShare*amount
		}
		if interval <= maxPausesPerBurst*pause {
			burstRate = max(burstRate, rate)
		}
	}
	result.isBurst = burstRate > (1-rateTolerance)*result.rate
	return result
}

// recordPause updates the limits after a pause that ends with request at now.
func (t *throttle) recordPause(now time.Time, pause time.Duration, request *Request) {
	if t.pauseCount++; pause > maxPause {
		return
	}
	var loads [unitCount]measurement
	// On average, the bucket held half of what the stopped device request needed.
	remainders := amounts{0.5, float64(min(request.Size, MaxPieceSize)) / 2}
	for unit := range loads {
		loads[unit] = t.measureLoad(now, pause, unit, remainders[unit])
	}
	cause := t.findCause(now, pause, loads)
	t.drainTime = now.Add(pause / 2)
	for unit, load := range loads {
		limit := &t.limits[unit]
		if unit == cause {
			limit.confirm(now, load)
		} else if cause == unitCount || limit.confirmationCount == 1 {
			limit.confirmationCount = max(limit.confirmationCount-1, 0)
			limit.endHold(now)
		}
		if limit.confirmationCount == 0 {
			limit.rate, limit.pause = load.rate, pause
		} else if limit.isEnforced(now) {
			limit.refillTime = t.drainTime
		}
	}
}

// findCause returns the unit whose earlier pause matches this one, or unitCount.
func (t *throttle) findCause(now time.Time, pause time.Duration, loads [unitCount]measurement) int {
	var matches []int
	for unit, limit := range t.limits {
		// Enforcing one unit makes the load steady in the other.
		if (loads[unit].isBurst || t.limits[1-unit].isEnforced(now)) && math.Abs(loads[unit].rate/limit.rate-1) < rateTolerance &&
			math.Abs(limit.pause.Seconds()/pause.Seconds()-1) < pauseTolerance {
			matches = append(matches, unit)
		}
	}
	if len(matches) < unitCount {
		return append(matches, unitCount)[0]
	}
	// Both units match if the requests keep their mean size. A wrong choice leads to a pause during its hold.
	const typicalBytesPerIO = 256 << 10
	ioLimit, byteLimit := &t.limits[unitIO], &t.limits[unitByte]
	isByteCause := loads[unitByte].rate > typicalBytesPerIO*loads[unitIO].rate
	if ioLimit.isEnforced(now) != byteLimit.isEnforced(now) {
		isByteCause = ioLimit.isEnforced(now)
	} else if ioLimit.confirmationCount != byteLimit.confirmationCount {
		isByteCause = byteLimit.confirmationCount > ioLimit.confirmationCount
	}
	if isByteCause {
		return unitByte
	}
	return unitIO
}

func (l *rateLimit) confirm(now time.Time, load measurement) {
	l.restrictsBackground = load.hasBackground || (l.restrictsBackground && l.isEnforced(now))
	l.rate = (l.rate + load.rate) / 2
	l.holdEndTime = now.Add(maxHold)
	if l.confirmationCount = min(l.confirmationCount+1, 2); l.confirmationCount == 1 {
		l.holdEndTime = now.Add(minHold)
	}
}

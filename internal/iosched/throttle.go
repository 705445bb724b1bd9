package iosched

import (
	"math"
	"time"
)

const (
	// minPause is the shortest time without a completion that can count as a pause.
	minPause = 50 * time.Millisecond
	// rateTolerance is the relative difference up to which two pauses show the same rate.
	rateTolerance = 0.12
	// targetUtilization is the part of a measured rate that is used.
	targetUtilization = 0.95
	// A confirmed rate is not exceeded for minHold, and for maxHold after a second confirmation.
	minHold, maxHold = 4 * time.Second, 2 * time.Minute
	// doublingTime is how fast an allowed rate grows while it is fully used and not held.
	doublingTime = 500 * time.Millisecond

	checkpointInterval = 10 * time.Millisecond
	checkpointCount    = 256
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
// Each pause yields the rates that led to it. A disk also pauses for other reasons, so a rate is held only
// once a second burst has ended in a pause at the same rate.
type throttle struct {
	limits [unitCount]rateLimit
	// pause is the duration of the last pause. It approximates the time in which a bucket fills.
	pause      time.Duration
	pauseCount int64
	// totals sums the finished requests, and checkpoints is a ring of its earlier values.
	totals      amounts
	checkpoints [checkpointCount]checkpoint
	newestIndex int
}

type checkpoint struct {
	time   time.Time
	totals amounts
}

// rateLimit is the state of one unit. Rates are per second, and zero before the first pause.
type rateLimit struct {
	measuredRate, allowedRate float64
	// confirmationCount is 0, 1 or 2.
	confirmationCount int
	holdEndTime       time.Time
	// drainTime is when the started requests would end at allowedRate.
	drainTime time.Time
}

func (l *rateLimit) getConfirmedRate() float64 {
	if l.confirmationCount == 0 {
		return 0
	}
	return l.measuredRate
}

func (l *rateLimit) getCost(amount float64) time.Duration {
	if l.allowedRate == 0 {
		return 0
	}
	return convertSeconds(min(amount/l.allowedRate, doublingTime.Seconds()))
}

func (l *rateLimit) getBacklog(now time.Time) time.Duration { return max(l.drainTime.Sub(now), 0) }

func (t *throttle) getCost(request *Request) (cost time.Duration) {
	for unit, amount := range request.getAmounts() {
		cost = max(cost, t.limits[unit].getCost(amount))
	}
	return cost
}

// getBackgroundDelay leaves most of each bucket to the bursts of clients.
func (t *throttle) getBackgroundDelay(now time.Time) time.Duration {
	return max(t.limits[unitIO].getBacklog(now), t.limits[unitByte].getBacklog(now)) - t.pause/8
}

func (t *throttle) getBatchDelay(now time.Time) time.Duration {
	if t.limits[unitIO].confirmationCount == 0 {
		return 0
	}
	return max(t.limits[unitIO].getBacklog(now)-t.pause/2, 0)
}

// charge records the start of request.
func (t *throttle) charge(now time.Time, request *Request) {
	for unit, amount := range request.getAmounts() {
		limit := &t.limits[unit]
		backlog, cost := limit.getBacklog(now), limit.getCost(amount)
		limit.drainTime = now.Add(min(backlog+cost, t.pause))
		if backlog > t.pause/16 && !now.Before(limit.holdEndTime) {
			limit.allowedRate *= math.Exp2(cost.Seconds() / doublingTime.Seconds())
		}
	}
}

func (t *throttle) recordFinish(now time.Time, request *Request) {
	if now.Sub(t.checkpoints[t.newestIndex].time) >= checkpointInterval {
		t.newestIndex = (t.newestIndex + 1) % checkpointCount
		t.checkpoints[t.newestIndex] = checkpoint{now, t.totals}
	}
	for unit, amount := range request.getAmounts() {
		t.totals[unit] += amount
	}
}

// measureRate returns the highest mean rate over the intervals that end with a pause at now. If a bucket caused
// the pause, that is its rate: it was full at the start of one interval, and is full again.
// isBurst is false if the load before the pause was steady.
func (t *throttle) measureRate(now time.Time, unit int) (rate float64, isBurst bool) {
	burstRate := 0.0
	for _, start := range t.checkpoints {
		if start.time.IsZero() {
			continue
		}
		interval := now.Sub(start.time)
		meanRate := (t.totals[unit] - start.totals[unit]) / interval.Seconds()
		if rate = max(rate, meanRate); interval <= 6*t.pause {
			burstRate = max(burstRate, meanRate)
		}
	}
	return rate, burstRate > targetUtilization*rate
}

// recordPause updates the limits after a pause that ends at now.
func (t *throttle) recordPause(now time.Time, pause time.Duration) {
	// A longer pause is a fault, and must not lengthen the delays that are derived from t.pause.
	const maxPause = 200 * time.Millisecond
	t.pause = min(pause, maxPause)
	t.pauseCount++
	var rates amounts
	cause, smallestDifference := unitCount, rateTolerance
	for unit, limit := range t.limits {
		rate, isBurst := t.measureRate(now, unit)
		if difference := math.Abs(rate/limit.measuredRate - 1); isBurst && difference < smallestDifference {
			cause, smallestDifference = unit, difference
		}
		rates[unit] = rate
	}
	for unit, rate := range rates {
		limit := &t.limits[unit]
		if cause == unitCount {
			limit.confirmationCount = max(limit.confirmationCount-1, 0)
		}
		switch {
		case unit == cause:
			limit.confirm(now, rate)
		case limit.confirmationCount > 0:
		case cause == unitCount:
			limit.measuredRate, limit.allowedRate, limit.holdEndTime = rate, targetUtilization*rate, now
		default:
			limit.measuredRate, limit.allowedRate = rate, 0
		}
	}
}

func (l *rateLimit) confirm(now time.Time, rate float64) {
	l.holdEndTime = now.Add(maxHold)
	if l.confirmationCount = min(l.confirmationCount+1, 2); l.confirmationCount == 1 {
		l.holdEndTime = now.Add(minHold)
	}
	// A measurement is a lower bound, because a request may find a bucket too low that is not empty.
	l.measuredRate = max(l.measuredRate, rate)
	l.allowedRate = targetUtilization * l.measuredRate
}

package iosched

import (
	"iter"
	"math"
	"time"
)

const (
	// minPause is the shortest time without a completion that can count as a pause.
	// A saturated disk pauses at least once per maxInterval.
	minPause, maxInterval = 25 * time.Millisecond, 250 * time.Millisecond
	// A limiter pauses a disk that is over twice as fast for most of burstDuration. Most stops of a host are shorter.
	minLongPause = 55 * time.Millisecond
	// Two intervals match if their durations and their work differ by less than these fractions.
	durationTolerance, workTolerance = 0.15, 0.25
)

// The units in which a disk may be limited.
const (
	unitIO = iota
	unitByte
	unitCount
)

// A disk may limit reads and writes separately.
const (
	directionRead = iota
	directionWrite
	directionCount
)

func (k Kind) getDirection() int {
	if k == Read {
		return directionRead
	}
	return directionWrite
}

type amounts [unitCount]float64

func (r *Request) getAmounts() amounts { return amounts{float64(r.IOCount), float64(r.Size)} }

// throttle keeps a disk below the limits of a hypervisor or a control group. Such a disk is fast until it has
// used up its tokens and then pauses, so its service times give no warning.
//
// It has the same tokens at the end of every pause, so the work between two close pauses gives its rate.
// A disk also pauses for other reasons, so a rate is enforced only if enough successive intervals match.
// A limit that the operating system reports needs no pauses.
type throttle struct {
	directions [directionCount]directionState
	pauseCount int64
	// longPauseTime is the end of the latest pause of over minLongPause.
	longPauseTime time.Time
	burst         burstMeter
}

// directionState holds what the pauses of one direction have shown.
type directionState struct {
	// limits are measured, and declaredLimits are those that the operating system reports.
	limits, declaredLimits [unitCount]rateLimit
	// hasExactLimits means that a pause has another cause than a limit, so that none is measured.
	hasExactLimits bool
	runningCount   int
	// progressTime is the start of the time that the running requests have waited without a known cause.
	progressTime, lastPauseTime time.Time
	// overtakeTime, unless zero, is when the other direction first finished a request during that wait.
	overtakeTime time.Time
	// current began at lastPauseTime. previous is zero unless it was saturated and is not yet used.
	current, previous interval
	// series sums the consecutive saturated intervals. A request that spans a pause is counted
	// after it, which is an error in two intervals but not in their sum.
	series interval
	// hadSmallPieces describes the background work before the last pause.
	hadSmallPieces bool
	evidence       limitEvidence
}

// interval sums the requests that finished from the end of one pause to that of the next.
type interval struct {
	// background is a part of all.
	all, background, otherDirection amounts
	// isShared means that no request of the other direction finished during the pause.
	isShared bool
	duration time.Duration
}

func (i *interval) add(other interval) {
	for unit := range unitCount {
		i.all[unit] += other.all[unit]
		i.background[unit] += other.background[unit]
		i.otherDirection[unit] += other.otherDirection[unit]
	}
	i.duration += other.duration
}

func (i *interval) getWork(unit int, isShared bool) float64 {
	if isShared {
		return i.all[unit] + i.otherDirection[unit]
	}
	return i.all[unit]
}

func (i *interval) matches(other interval, unit int, isShared bool) bool {
	return math.Abs(i.duration.Seconds()/other.duration.Seconds()-1) < durationTolerance &&
		math.Abs(i.getWork(unit, isShared)/other.getWork(unit, isShared)-1) < workTolerance
}

// listLimits yields the enforced limits that count requests of kind, with their units.
func (t *throttle) listLimits(now time.Time, kind Kind) iter.Seq2[int, *rateLimit] {
	return func(yield func(int, *rateLimit) bool) {
		if limit := &t.burst.limit; limit.isEnforced(now) && !yield(unitByte, limit) {
			return
		}
		for direction := range directionCount {
			for unit := range unitCount {
				for _, limit := range [...]*rateLimit{&t.directions[direction].limits[unit], &t.directions[direction].declaredLimits[unit]} {
					if (limit.isShared || direction == kind.getDirection()) && limit.isEnforced(now) && !yield(unit, limit) {
						return
					}
				}
			}
		}
	}
}

// getBackgroundCost returns the time that request takes at the limits, and the delay before it may start.
// That leaves most of the tokens to the bursts of clients.
func (t *throttle) getBackgroundCost(now time.Time, request *Request) (cost, delay time.Duration) {
	for unit, limit := range t.listLimits(now, request.Kind) {
		if limit.restrictsBackground {
			cost, delay = max(cost, limit.getCost(request.getAmounts()[unit])), max(delay, limit.getDeficit(now)-burstDuration/8)
		}
	}
	return cost, delay
}

func (t *throttle) getBatchDelay(now time.Time) (delay time.Duration) {
	for unit, limit := range t.listLimits(now, DurableWrite) {
		if unit == unitIO {
			delay = max(delay, min(limit.getDeficit(now), burstDuration)-burstDuration/2)
		}
	}
	return delay
}

// hasWriteIOPSLimit includes a measured limit whose hold has ended, since the disk most likely still has it.
func (t *throttle) hasWriteIOPSLimit() bool {
	writes, readLimit := &t.directions[directionWrite], &t.directions[directionRead].limits[unitIO]
	return writes.limits[unitIO].rate > 0 || writes.declaredLimits[unitIO].rate > 0 || readLimit.isShared && readLimit.rate > 0
}

func (t *throttle) getTimeSinceLongPause(now time.Time) time.Duration {
	return now.Sub(t.longPauseTime)
}

func (t *throttle) recordStart(now time.Time, request *Request) {
	own := &t.directions[request.Kind.getDirection()]
	if own.runningCount++; own.runningCount == 1 {
		own.progressTime = now
	}
	for unit, limit := range t.listLimits(now, request.Kind) {
		limit.recordStart(now, request.getAmounts()[unit])
	}
}

func (t *throttle) recordFailure(request *Request) {
	t.directions[request.Kind.getDirection()].runningCount--
}

// recordFinish counts a wait of over expectedTime as a pause.
func (t *throttle) recordFinish(now time.Time, request *Request, expectedTime time.Duration) {
	direction := request.Kind.getDirection()
	own, other := &t.directions[direction], &t.directions[directionRead+directionWrite-direction]
	if pause := now.Sub(own.progressTime); pause > max(minPause, expectedTime) {
		own.current.isShared = own.overtakeTime.IsZero() || now.Sub(own.overtakeTime) < minPause/2
		own.recordPause(now, pause)
		if t.pauseCount++; pause > minLongPause {
			t.longPauseTime = now
		}
	}
	own.evidence.recordWork(now, request.getAmounts())
	own.runningCount--
	own.progressTime, own.overtakeTime = now, time.Time{}
	if other.runningCount > 0 && other.overtakeTime.IsZero() && now.Sub(other.progressTime) > minPause/2 {
		other.overtakeTime = now
	}
	other.progressTime = now.Add(min(other.progressTime.Sub(now)+request.cost, 0))
	for unit, amount := range request.getAmounts() {
		other.current.otherDirection[unit] += amount
		if own.current.all[unit] += amount; request.Class != Client {
			own.current.background[unit] += amount
		}
	}
}

// recordPause updates the limits after a pause that ends at now.
func (d *directionState) recordPause(now time.Time, pause time.Duration) {
	isLimited := false
	for unit := range d.limits {
		if limit := &d.limits[unit]; limit.isEnforced(now) {
			isLimited = true
			// Noise is no evidence against a limit that was measured between longer pauses.
			if !d.evidence.resemblesNoise(pause) || d.evidence.resemblesNoise(limit.pause) {
				limit.recordPause(now)
			}
		}
	}
	d.evidence.recordPause(now, pause, now.Sub(d.lastPauseTime), isLimited)
	first, second := d.previous, d.current
	second.duration = now.Sub(d.lastPauseTime)
	// A pause of a whole period overfills the bucket, which loses the tokens that were left: on average those of half a piece.
	if pause >= burstDuration {
		second.all[unitByte] += second.background[unitByte] / max(second.background[unitIO], 1) / 2
	}
	d.previous, d.current, d.lastPauseTime = interval{}, interval{}, now
	// A pause after small pieces leaves tokens for bytes, which larger pieces then use in addition to the rate.
	hasSmallPieces := second.background[unitByte] < MaxPieceSize/2*second.background[unitIO]
	// A disk that is slow for every request is measured by burstMeter.
	isSaturated := isClose(pause, second.duration) && second.all[unitIO] > 2 && (hasSmallPieces || !d.hadSmallPieces)
	d.hadSmallPieces = hasSmallPieces
	if d.series.add(second); isSaturated && !d.enforceLimit(now, first, second) {
		d.previous = second
	} else {
		d.series, d.evidence.matchCount = interval{}, 0
	}
}

// enforceLimit starts a hold if first and second, which are saturated, complete the evidence for a limit, and reports whether it did.
func (d *directionState) enforceLimit(now time.Time, first, second interval) bool {
	const minBackgroundShare = 1.0 / 8
	hasBackground := second.background[unitByte] > minBackgroundShare*second.all[unitByte]
	// Clients can only save requests, by larger batches.
	unit, hold, isKnown := unitIO, clientHold, d.limits[unitIO].isEnforced(now)
	if hasBackground {
		// Either unit avoids pauses while the mix of requests stays the same.
		if second.all[unitByte] > typicalBreakEvenSize*second.all[unitIO] {
			unit = unitByte
		}
		hold, isKnown = backgroundHold, d.limits[unit].isRestricting(now)
	}
	isShared := first.isShared && second.isShared
	if isKnown || d.hasExactLimits || !first.matches(second, unit, isShared) {
		d.evidence.matchCount = 0
		return false
	}
	if !d.evidence.recordMatch(unit, d.series.all[unit]/d.series.duration.Seconds()) {
		return false
	}
	d.limits[unit] = rateLimit{
		rate: d.series.getWork(unit, isShared) / d.series.duration.Seconds(), pause: d.evidence.lastPause,
		holdEndTime: now.Add(hold), isShared: isShared, restrictsBackground: hasBackground, refillTime: now.Add(pauseDeficit),
	}
	return true
}

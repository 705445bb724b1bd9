package transport

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A probe is late if its round trip, or the node's log sync, takes longer than MinSlowDelay plus slowFactor
	// times the median of the reference nodes in the same round.
	MinSlowDelay = 40 * time.Millisecond
	slowFactor   = 5
	// roundInterval separates the probes of a node until it is slow, and recheckInterval those after that.
	roundInterval   = 50 * time.Millisecond
	recheckInterval = time.Second
	// recheckJitter keeps the rechecks from all falling between the periodic pauses of a CPU quota.
	recheckJitter = recheckInterval / 10
	// roundPhaseShift delays the round after a timely probe of a late node. The period of a CPU quota is a multiple
	// of roundInterval, so one probe would otherwise fall between the pauses in every period.
	roundPhaseShift = roundInterval / 3
	// verdictRoundCount late rounds make a node slow, and two timely rounds cancel a late one. It recovers after
	// verdictRoundCount consecutive timely rechecks, so a node that flaps stays slow.
	verdictRoundCount = 20
	// silentRoundCount rounds without an answer make a late node slow immediately. Rounds are counted instead of
	// time, so that a pause of this process is not attributed to the node.
	silentRoundCount = 7
	// saturatedSilentRoundCount replaces silentRoundCount at maxTolerance. A saturated node answers nothing while its
	// garbage collector marks, which can take a second. The verdict still precedes the leader timeout of 1.5 s.
	saturatedSilentRoundCount = 25
	// maxTolerance leaves silent nodes detectable under any load.
	maxTolerance = (silentRoundCount - 1) * roundInterval
	// saturatedTolerance is the tolerance from which the references count as saturated too.
	saturatedTolerance = maxTolerance / 2
	toleranceHalfLife  = 10 * time.Second
)

// Delays is what a probe measures.
type Delays struct {
	RoundTrip time.Duration `cbor:"1,keyasint,omitempty"`
	LogSync   time.Duration `cbor:"2,keyasint,omitempty"`
}

// ComputeDelayLimit returns the highest delay that is not slow if that of other nodes is usual.
func ComputeDelayLimit(usual time.Duration) time.Duration { return MinSlowDelay + slowFactor*usual }

func (d Delays) exceedsLimit(usual Delays, tolerance time.Duration) bool {
	return d.RoundTrip > max(ComputeDelayLimit(usual.RoundTrip), tolerance) || d.LogSync > max(ComputeDelayLimit(usual.LogSync), tolerance)
}

// delayTolerance is the delay up to which no probe is late. It follows the highest limits of recent rounds: in a
// saturated cluster the queues move from node to node, and while they are on one the others look idle.
type delayTolerance struct {
	value      time.Duration
	updateTime time.Time
}

func (t *delayTolerance) recordRound(usual Delays) {
	t.value = time.Duration(float64(t.value) * math.Exp2(-float64(time.Since(t.updateTime))/float64(toleranceHalfLife)))
	// A single round, such as one during a pause of this process, has little effect.
	t.value += max(min(ComputeDelayLimit(max(usual.RoundTrip, usual.LogSync)), maxTolerance)-t.value, 0) / 4
	t.updateTime = time.Now()
}

// computeMedianDelays returns the upper median of each field of samples, which is not empty.
func computeMedianDelays(samples []Delays) Delays {
	var roundTrips, logSyncs []time.Duration
	for _, sample := range samples {
		roundTrips, logSyncs = append(roundTrips, sample.RoundTrip), append(logSyncs, sample.LogSync)
	}
	slices.Sort(roundTrips)
	slices.Sort(logSyncs)
	return Delays{RoundTrip: roundTrips[len(samples)/2], LogSync: logSyncs[len(samples)/2]}
}

// SlowNode is the latest late probe of a slow node. Measured is zero if that probe failed.
type SlowNode struct {
	Measured Delays `cbor:"1,keyasint"`
	Usual    Delays `cbor:"2,keyasint"`
}

// probeState tracks the probes of one node, of which at most one is in flight.
type probeState struct {
	// pendingRoundCount is the number of rounds begun since sendTime, or zero if no probe is in flight.
	pendingRoundCount int
	sendTime          time.Time
	// The other fields describe the latest probe that ended. processStartTime is zero if it is unknown.
	delays           Delays
	hasFailed        bool
	processStartTime time.Time
}

func (p *probeState) getDelays() Delays {
	delays := p.delays
	if p.pendingRoundCount > 0 {
		delays.RoundTrip = max(delays.RoundTrip, time.Since(p.sendTime))
	}
	return delays
}

// verdict accumulates one kind of evidence against a node.
type verdict struct {
	// score is that evidence or, if isSlow, the number of timely rechecks that the node still needs.
	score          int
	isSlow, isLate bool
}

// recordProbe adds lateWeight to the score for a late probe, and subtracts one for a timely one.
func (v *verdict) recordProbe(isLate bool, lateWeight int) {
	if v.isLate = isLate; !isLate {
		v.score = max(v.score-1, 0)
		v.isSlow = v.isSlow && v.score > 0
	} else if v.score += lateWeight; v.isSlow || v.score >= lateWeight*verdictRoundCount {
		v.isSlow, v.score = true, verdictRoundCount
	}
}

func drawRecheckInterval() time.Duration {
	return recheckInterval - recheckJitter + rand.N(2*recheckJitter)
}

// examination decides from the rounds of probes whether one node is slow. It performs no I/O.
type examination struct {
	lateness           verdict
	queueing           queueingVerdict
	evidence           SlowNode
	startTime, dueTime time.Time
}

func (e *examination) isSlow() bool { return e.lateness.isSlow || e.queueing.isSlow }

func (e *examination) isStillLate() bool {
	return e.lateness.isSlow && e.lateness.isLate || e.queueing.isSlow && e.queueing.isLate
}

// recordRound reports whether the examination continues. queueAllowance extends tolerance and the permitted silence.
func (e *examination) recordRound(probe *probeState, usual Delays, tolerance, queueAllowance, minRoundTrip time.Duration) bool {
	if probe.processStartTime.After(e.startTime) {
		*e = examination{}
		return false
	}
	measured := probe.getDelays()
	isLate := probe.hasFailed || measured.exceedsLimit(usual, tolerance+queueAllowance)
	queueingDelay, requiredRoundCount := measured.RoundTrip-minRoundTrip, silentRoundCount+int(queueAllowance/roundInterval)
	if tolerance > saturatedTolerance {
		// The queue of a saturated cluster stays on its weakest node, and single probes stall there.
		requiredRoundCount += int((saturatedSilentRoundCount - silentRoundCount) * (tolerance - saturatedTolerance) / (maxTolerance - saturatedTolerance))
		if !e.queueing.isSlow {
			queueingDelay = 0
		}
	}
	if isLate && probe.pendingRoundCount >= requiredRoundCount {
		e.lateness.isSlow = true
	}
	e.lateness.recordProbe(isLate, 2)
	if hasQueued := e.queueing.recordRound(queueingDelay, usual.RoundTrip); isLate || hasQueued {
		e.evidence = SlowNode{Measured: measured, Usual: usual}
	}
	switch {
	case e.lateness.isSlow:
		e.dueTime = time.Now().Add(drawRecheckInterval() - roundInterval)
	case e.lateness.score == 0 && probe.pendingRoundCount == 0:
		e.dueTime = e.queueing.nextSampleTime.Add(-roundInterval)
		return e.queueing.score > 0
	case !isLate && probe.pendingRoundCount == 0:
		e.dueTime = time.Now().Add(roundPhaseShift)
	}
	return true
}

package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
)

// By Little's law, the bytes that a transfer keeps in the queues of its path are its rate times their delay.
// So a link's rate is its share of the node's queueBytes, divided by the queueing delay that repair adds to its probes.
// A probe waits for the same network interfaces and cores as a client's message, on both nodes. Its round trip is the sum
// of the path's base, an ambient delay that clients and jitter cause, and that queueing delay.
const (
	// queueBytes is about one small client body, so that repair delays a client as much as one more client would.
	queueBytes = 96 << 10
	// idleQueueBytes applies while neither end of a link serves clients.
	idleQueueBytes   = 4 << 20
	initialDrainTime = 3 * time.Millisecond
	// maxDrainTime bounds the time that a link needs to regain its rate after a long congestion.
	maxDrainTime = 100 * time.Millisecond
	// delayWeight is the share of one probe in the drain time.
	delayWeight = 1.0 / 32
	// drainProbeCount damps the control: the rate also falls at once, by enough to drain the latest probe's queue
	// within this many probes.
	drainProbeCount = 2
	// minDelayRatio and maxDelayRatio bound a sample relative to the target delay, so that one stall costs little of the rate.
	// A round trip that is shorter than usual is a negative sample. Without those, jitter alone would read as a queue.
	minDelayRatio = -2
	maxDelayRatio = 9
	// toleratedDelayShare is the share by which repair may lengthen a round trip before it counts as queueing.
	toleratedDelayShare = 0.125
	// Above that share and minKneeDelay, the target delay grows only with the cube root of the drain time.
	// Where clients leave little, queueBytes takes so long to drain that it would double their latency.
	minKneeDelay = time.Millisecond
	// maxAmbientRatio bounds the ambient delay relative to the base, and with it the harm of an outdated one.
	maxAmbientRatio = 4
	// Each calibrationPeriod of the wall clock begins with calibrationDuration at 1/calibrationSlowdown of the pace, on all
	// nodes. That empties repair's queues, which would otherwise become part of the base and of the ambient delay.
	calibrationPeriod   = 10 * time.Second
	calibrationDuration = 120 * time.Millisecond
	calibrationSlowdown = 8
	// ambientWeight is the share of one calibrating probe in the ambient delay.
	ambientWeight      = 1.0 / 16
	minProbeInterval   = 8 * time.Millisecond
	maxProbesPerSecond = 400
	// activityTimeout is the pause after which a link loses its share, and after which a new rebuild begins.
	activityTimeout = 250 * time.Millisecond
)

// getWeight returns the share of a link that carries jobs of the priority. A reader's single body needs none of its own.
func (p Priority) getWeight() uint8 {
	return [priorityCount]uint8{PriorityReader: 1, PriorityOneCopy: 255, PriorityTwoCopies: 8, PriorityMove: 1}[p]
}

// Pace is a receiver's instruction to a source.
type Pace struct {
	BytesPerSecond int64 `cbor:"1,keyasint,omitempty"`
	// Weight stands for the link's most urgent fetch, and Share is its part of the receiver's queueBytes.
	Weight uint8   `cbor:"2,keyasint,omitempty"`
	Share  float64 `cbor:"3,keyasint,omitempty"`
}

// ProbeResponse is a source's answer to a Probe.
type ProbeResponse struct {
	// SentBytes counts the bytes that the source has sent on the link since the previous probe.
	SentBytes int64 `cbor:"1,keyasint,omitempty"`
	// Share is the link's part of the source's queueBytes.
	Share         float64 `cbor:"2,keyasint,omitempty"`
	HasClientLoad bool    `cbor:"3,keyasint,omitempty"`
	// AmbientDelay is the result of the source's AmbientMeter.
	AmbientDelay time.Duration `cbor:"4,keyasint,omitempty"`
}

// pacing is the rate control of one link.
type pacing struct {
	pace Pace
	// drainTime is how long the link takes to send its share of queueBytes. It follows the queueing delay.
	drainTime time.Duration
	// latestDelay is the queueing delay of the latest probe.
	latestDelay time.Duration
	// minRoundTrips are the shortest round trips of the running period and of the one before it.
	minRoundTrips [2]time.Duration
	periodStart   time.Time
	// ambientDelay starts as the higher of both nodes', which predate the rebuild, and then follows the calibrations.
	ambientDelay time.Duration
	// response is the latest one, or nil if there is none since the link became active.
	response  *ProbeResponse
	isProbing bool
	// lastProgressTime is when a fetch last started or bytes were last sent.
	lastProbeTime, lastProgressTime time.Time
	// lastBusyTime is when a fetch was last in flight, and lastThrottledTime when the pace last held one back for clients.
	lastBusyTime, lastThrottledTime time.Time
	hasClientLoad                   bool
}

func (p *pacing) getBaseRoundTrip() time.Duration { return min(p.minRoundTrips[0], p.minRoundTrips[1]) }

func getProbeInterval(linkCount int) time.Duration {
	return max(minProbeInterval, time.Duration(linkCount)*time.Second/maxProbesPerSecond)
}

// getProbeTime returns when the next probe is due. A link that delivers nothing is probed less and less often.
func (p *pacing) getProbeTime(linkCount int) time.Time {
	return p.lastProbeTime.Add(max(getProbeInterval(linkCount), min(p.lastProbeTime.Sub(p.lastProgressTime)/16, time.Second)))
}

// EndProbe records the response to a Probe, which is nil if there was none.
func (s *Scheduler) EndProbe(now time.Time, source cluster.NodeID, roundTrip time.Duration, response *ProbeResponse) {
	p := &s.links[source].pacing
	interval := now.Sub(p.lastProbeTime)
	if p.isProbing, p.lastProbeTime = false, now; response == nil {
		return
	}
	if p.response == nil {
		p.ambientDelay = max(response.AmbientDelay, s.ambientDelay)
	}
	if p.response = response; response.SentBytes > 0 {
		p.lastProgressTime = now
	}
	delay := p.measureQueueingDelay(now, roundTrip)
	p.latestDelay = max(delay, 0)
	if elapsed := getCalibrationAge(now); elapsed < calibrationDuration {
		if elapsed-roundTrip > calibrationDuration/4 {
			base := p.getBaseRoundTrip()
			p.ambientDelay += time.Duration(ambientWeight * float64(min(roundTrip-base, maxAmbientRatio*base)-p.ambientDelay))
		}
		return
	}
	// An unused rate is not raised, because nothing has shown that the path would take it.
	isPaceUsed := float64(response.SentBytes) >= float64(p.pace.BytesPerSecond)*interval.Seconds()/2
	if delayRatio := float64(delay) / p.getTargetDelay(); isPaceUsed || delayRatio > 1 {
		p.drainTime += time.Duration(delayWeight * (min(max(delayRatio, minDelayRatio), maxDelayRatio) - 1) * float64(p.drainTime))
		p.drainTime = min(p.drainTime, maxDrainTime)
	}
	if isPaceUsed && p.hasClientLoad {
		p.lastThrottledTime = now
	}
}

func (p *pacing) measureQueueingDelay(now time.Time, roundTrip time.Duration) time.Duration {
	if now.Sub(p.periodStart) > calibrationPeriod {
		p.periodStart, p.minRoundTrips = now, [2]time.Duration{roundTrip, cmp.Or(p.minRoundTrips[0], roundTrip)}
	}
	p.minRoundTrips[0] = min(p.minRoundTrips[0], roundTrip)
	return roundTrip - time.Duration((1+toleratedDelayShare)*float64(p.getUsualRoundTrip()))
}

// getUsualRoundTrip returns the round trip without repair.
func (p *pacing) getUsualRoundTrip() time.Duration {
	base := p.getBaseRoundTrip()
	return base + min(p.ambientDelay, maxAmbientRatio*base)
}

// getTargetDelay returns the queueing delay at which the rate is steady. It grows with the ambient delay,
// whose own variation would otherwise read as a queue.
func (p *pacing) getTargetDelay() float64 {
	usual := p.getUsualRoundTrip()
	kneeDelay := max(toleratedDelayShare*float64(usual), float64(minKneeDelay)) + float64(usual-p.getBaseRoundTrip())
	if !p.hasClientLoad || float64(p.drainTime) <= kneeDelay {
		return float64(p.drainTime)
	}
	return kneeDelay * math.Cbrt(float64(p.drainTime)/kneeDelay)
}

// getCalibrationAge returns the time since the latest calibration began.
func getCalibrationAge(now time.Time) time.Duration {
	return time.Duration(now.UnixNano()) % calibrationPeriod
}

// updatePaces divides the node's queueBytes and its floor among the active links, by their weights.
func (s *Scheduler) updatePaces(now time.Time, conditions Conditions) {
	totalWeight := s.updateWeights(now)
	floor := min(float64(s.peakBacklogBytes)/healDeadline.Seconds(), maxFloorShare*float64(conditions.RepairBytesPerSecond))
	for _, l := range s.activeLinks {
		l.pace.Share = float64(l.pace.Weight) / totalWeight
		share, budget := l.pace.Share, float64(queueBytes)
		if l.response != nil {
			share = min(share, l.response.Share)
		}
		if l.hasClientLoad = conditions.HasClientLoad || l.response == nil || l.response.HasClientLoad; !l.hasClientLoad {
			budget = idleQueueBytes
		}
		if getCalibrationAge(now) < calibrationDuration {
			budget /= calibrationSlowdown
		}
		drainDuration := drainProbeCount * (getProbeInterval(len(s.activeLinks)) + l.getBaseRoundTrip())
		damping := float64(drainDuration) / float64(drainDuration+l.latestDelay)
		l.pace.BytesPerSecond = int64(max(damping*share*budget/l.drainTime.Seconds(), l.pace.Share*floor, 1))
	}
}

// updateWeights gives each busy link the weight of its most urgent fetch, drops the idle links and returns the sum.
func (s *Scheduler) updateWeights(now time.Time) (totalWeight float64) {
	s.activeLinks = slices.DeleteFunc(s.activeLinks, func(l *link) bool {
		wasIdle := now.Sub(l.lastBusyTime) > activityTimeout
		if wasIdle {
			l.response = nil
		}
		if l.fetchCount > 0 {
			l.lastBusyTime, l.pace.Weight = now, 0
		}
		return wasIdle && l.fetchCount == 0
	})
	for _, job := range s.jobs {
		for _, running := range job.attempts {
			running.link.pace.Weight = max(running.link.pace.Weight, job.Priority.getWeight())
		}
	}
	for _, l := range s.activeLinks {
		totalWeight += float64(l.pace.Weight)
	}
	return totalWeight
}

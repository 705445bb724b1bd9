package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A link's window bounds its bytes in flight, and so the delay that it can add to a client's message. Probes size the
// window. They wait for the same network interfaces and cores as that message, on both nodes. Repair may lengthen their
// round trip by a factor, as P4 is a factor too, so jitter that exists without repair costs it nothing.
//
// Round trips are compared by their geometric means, which a single stall hardly moves.
const (
	// toleratedSlowdown is the factor by which repair may lengthen the usual round trip.
	toleratedSlowdown = 1.4
	// A link whose usual round trip exceeds its source's by minPingFactor is also bounded by the source's pings.
	minPingFactor = 2
	// pingTimeoutFactor times the source's usual round trip bounds the time by which a silent peer delays a probe.
	pingTimeoutFactor = 8
	// guaranteedBytes is the part of a node's windows that does not yield: about one small client body.
	// It also makes the links that share a bottleneck converge to their shares, as in FAST TCP.
	guaranteedBytes = 64 << 10
	// A link that becomes active starts with at least its share of initialBytesPerSecond.
	initialBytesPerSecond = 64 << 20
	// probeWeight is the share of one probe in a window.
	probeWeight = 1.0 / 8
	// idleGuaranteedBytes applies while neither end of a link serves clients.
	idleGuaranteedBytes = 4 << 20
	minProbeInterval    = 8 * time.Millisecond
	maxProbesPerSecond  = 400
	// activityTimeout is the pause after which a link loses its share, and after which a new rebuild begins.
	activityTimeout = 250 * time.Millisecond
)

// getWeight returns the share of a link that carries jobs of the priority. A reader's single body needs none of its own.
func (p Priority) getWeight() uint8 {
	return [priorityCount]uint8{PriorityReader: 1, PriorityOneCopy: 255, PriorityTwoCopies: 8, PriorityMove: 1}[p]
}

// Pace is a receiver's instruction to a source.
type Pace struct {
	// BytesPerSecond spreads the window over a round trip.
	BytesPerSecond int64 `cbor:"1,keyasint,omitempty"`
	// Weight stands for the link's most urgent fetch, and Share is its part of the receiver's guaranteedBytes.
	Weight uint8   `cbor:"2,keyasint,omitempty"`
	Share  float64 `cbor:"3,keyasint,omitempty"`
	// ClockUnixNano is the receiver's calibration clock.
	ClockUnixNano int64 `cbor:"4,keyasint,omitempty"`
	// PingTimeout, unless it is zero, makes the source ping another of its peers before it answers a probe.
	PingTimeout time.Duration `cbor:"191,keyasint,omitempty" since:"5"`
	// WindowBytes bounds the bytes in flight. The receiver's transport enforces it.
	WindowBytes int64 `cbor:"-"`
}

// IsUrgent reports whether the link carries bodies that lack a copy.
func (p Pace) IsUrgent() bool { return p.Weight > PriorityMove.getWeight() }

// ProbeResponse is a source's answer to a Probe. Field 7 is retired.
type ProbeResponse struct {
	// SentBytes counts the bytes that the source has sent on the link since the previous probe.
	SentBytes int64 `cbor:"1,keyasint,omitempty"`
	// Share is the link's part of the source's guaranteedBytes.
	Share         float64 `cbor:"2,keyasint,omitempty"`
	HasClientLoad bool    `cbor:"3,keyasint,omitempty"`
	// AmbientRoundTrip is the result of the source's AmbientMeter.
	AmbientRoundTrip time.Duration `cbor:"4,keyasint,omitempty"`
	// HasWaited means that the pace has delayed a write since the previous probe.
	HasWaited bool `cbor:"5,keyasint,omitempty"`
	// ClockUnixNano is the result of the source's MergeClock.
	ClockUnixNano int64 `cbor:"6,keyasint,omitempty"`
	// PingRoundTrip is the time that the ping of Pace.PingTimeout took, or zero if there was none.
	PingRoundTrip time.Duration `cbor:"191,keyasint,omitempty" since:"5"`
}

// pacing is the congestion control of one link.
type pacing struct {
	pace Pace
	// windowScale is the window over the link's share of the guaranteed bytes. It is at least 1.
	windowScale float64
	// peakWindowScale is the highest since a pause last found that repair caused the delay.
	peakWindowScale float64
	// path is that of the probes. Its ambient round trip starts as the higher of both nodes'.
	path
	// sourcePath is that from the source to its other peers. It has the source's queues, but not the receiver's noise or distance.
	sourcePath path
	// response is the latest one, or nil if there is none since the link became active.
	response    *ProbeResponse
	isProbing   bool
	calibration calibration
	// lastProgressTime is when a fetch last started or bytes were last sent.
	lastProbeTime, lastProgressTime time.Time
	// lastBusyTime is when a fetch was last in flight, and lastThrottledTime when the pace last held one back for clients.
	lastBusyTime, lastThrottledTime time.Time
	hasClientLoad                   bool
}

// updateGeometricMean returns the moving geometric mean after sample.
func updateGeometricMean(mean, sample time.Duration, weight float64) time.Duration {
	return time.Duration(math.Pow(float64(mean), 1-weight) * math.Pow(float64(sample), weight))
}

// needsPing reports whether the link's round trip would excuse a longer queue than the source's own clients can afford.
func (p *pacing) needsPing() bool {
	return p.response != nil && p.response.HasClientLoad && p.sourcePath.getUsualRoundTrip() > 0 &&
		float64(p.getUsualRoundTrip()) > minPingFactor*float64(p.sourcePath.getUsualRoundTrip())
}

func (p *pacing) isSourceLate() bool {
	return p.needsPing() && p.sourcePath.isMeanLate()
}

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
	if p.isProbing, p.lastProbeTime = false, now; response == nil {
		return
	}
	s.MergeClock(now, response.ClockUnixNano)
	if roundTrip = max(roundTrip-response.PingRoundTrip, time.Microsecond); p.response == nil {
		p.path, p.sourcePath = path{ambientRoundTrip: max(response.AmbientRoundTrip, s.ambientRoundTrip)}, path{ambientRoundTrip: response.AmbientRoundTrip}
		p.windowScale = max(p.windowScale, initialBytesPerSecond*p.ambientRoundTrip.Seconds()/guaranteedBytes)
	}
	if p.response = response; response.SentBytes > 0 {
		p.lastProgressTime = now
	}
	if response.HasWaited && p.hasClientLoad {
		p.lastThrottledTime = now
	}
	if p.addRoundTrip(roundTrip); response.PingRoundTrip > 0 {
		p.sourcePath.addRoundTrip(response.PingRoundTrip)
	}
	if p.calibration.isDrained {
		coveredShare := min(float64(getProbeInterval(len(s.activeLinks))+p.meanRoundTrip)/float64(calibrationDuration), 1)
		if p.calibrate(&p.path, roundTrip, coveredShare); response.PingRoundTrip > 0 {
			p.calibrate(&p.sourcePath, response.PingRoundTrip, coveredShare)
		}
		p.resetPeakIfExplained()
		return
	}
	p.peakWindowScale = max(p.peakWindowScale, p.windowScale)
	// An unused window does not grow, because nothing has shown that the path would take it.
	step := 1/p.windowScale + math.Log(p.getToleratedRoundTrip()/float64(roundTrip))
	// Only a late mean lets a ping count, because the lower of two noisy steps is biased.
	if response.PingRoundTrip > 0 && p.isSourceLate() {
		// This is the step of a link with the same rate and the source's round trip.
		sourceWindowScale := p.windowScale * float64(p.sourcePath.getUsualRoundTrip()) / float64(p.getUsualRoundTrip())
		step = min(step, 1/sourceWindowScale+math.Log(p.sourcePath.getToleratedRoundTrip()/float64(response.PingRoundTrip)))
	}
	if step < 0 || response.HasWaited {
		p.windowScale = max(p.windowScale*math.Exp(probeWeight*step), 1)
	}
}

// updatePaces divides the node's guaranteedBytes and its floor among the active links, by their weights.
func (s *Scheduler) updatePaces(now time.Time, conditions Conditions) {
	totalWeight := s.updateWeights(now)
	floor := s.getFloor()
	s.startPauseIfLate(now)
	for _, l := range s.activeLinks {
		l.pace.Share, l.pace.ClockUnixNano = float64(l.pace.Weight)/totalWeight, s.readClock(now)
		l.hasClientLoad = conditions.HasClientLoad || l.response == nil || l.response.HasClientLoad
		l.updatePace(l.pace.Share*floor, s.isCalibrating(now, l))
	}
}

func (p *pacing) updatePace(floorBytesPerSecond float64, isCalibrating bool) {
	share, nodeBytes := p.pace.Share, float64(guaranteedBytes)
	if p.response != nil {
		share = min(share, p.response.Share)
	}
	if !p.hasClientLoad {
		nodeBytes = idleGuaranteedBytes
	}
	windowBytes := p.windowScale * share * nodeBytes
	p.pace.BytesPerSecond = int64(max(windowBytes/p.getUsualRoundTrip().Seconds(), floorBytesPerSecond, 1))
	if isCalibrating {
		windowBytes = 0
	}
	if p.pace.PingTimeout = 0; p.needsPing() || !p.calibration.startTime.IsZero() && p.response != nil && p.response.HasClientLoad {
		p.pace.PingTimeout = pingTimeoutFactor * cmp.Or(p.sourcePath.getUsualRoundTrip(), p.getUsualRoundTrip())
	}
	// Credits come in steps, so a round trip may carry only half of a window.
	p.pace.WindowBytes = int64(max(windowBytes, 2*floorBytesPerSecond*p.meanRoundTrip.Seconds()))
}

// updateWeights gives each busy link the weight of its most urgent fetch, drops the idle links and returns the sum.
func (s *Scheduler) updateWeights(now time.Time) (totalWeight float64) {
	s.activeLinks = slices.DeleteFunc(s.activeLinks, func(l *link) bool {
		wasIdle := now.Sub(l.lastBusyTime) > activityTimeout
		if wasIdle {
			l.response, l.calibration, l.pausedRoundTrip = nil, calibration{}, 0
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

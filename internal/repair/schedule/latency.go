package schedule

import (
	"math"
	"slices"
	"time"
)

const (
	// A request is late beyond tailFactor times the usual p99. The median may rise by medianFactor. P4 allows 2 for both.
	tailFactor, medianFactor = 1.75, 1.5
	// externalLatency is a lower bound for the part of a client's request that precedes and follows a measured operation.
	externalLatency = time.Millisecond
	// The usual quantiles are those of the latest samples without repair. Fewer than minUsualSampleCount give none.
	minUsualSampleCount, maxUsualSampleCount = 16, 2048
	// After usualLatencyLifetime without such a sample, only retainedSampleCount of them remain.
	usualLatencyLifetime = 8 * time.Second
	retainedSampleCount  = 128
	// The late share averages tailSampleCount requests, and at least minTailDuration, so that the probes see all of it.
	tailSampleCount = 8
	minTailDuration = 2 * minProbeInterval
	// maxLateShare bounds the effect of one stall, whose requests all end at once.
	maxLateShare = 2
	// The share above the median's limit and the request rate average medianSampleCount requests.
	medianSampleCount = 64
	// medianGain converts the excess of that share over one half to a late share.
	medianGain = 0.25
	// reportLifetime is how long a node counts as serving clients after its last request, or after it has reported one.
	reportLifetime = 2 * time.Second
)

// Operation is a part of a client's request whose latency repair can raise.
type Operation uint8

// Operations.
const (
	OperationCommit Operation = iota
	OperationBodyWrite
	OperationBodyRead
	operationCount
)

// LatencyReport is the feedback of one node that serves clients.
type LatencyReport struct {
	// LateShare is the recent share of late requests, for the operation that has the highest.
	LateShare float64 `cbor:"1,keyasint,omitempty"`
	// RequestsPerSecond is the highest rate of an operation whose usual latency is known.
	RequestsPerSecond float64 `cbor:"2,keyasint,omitempty"`
}

// version3Target is the ProbeResponse.CommitSlowdown that corresponds to targetLateShare.
const version3Target = 1.25

// GetCommitSlowdown converts r, which may be nil, for a receiver in a cluster of version 3.
func (r *LatencyReport) GetCommitSlowdown() float64 {
	if r == nil {
		return 0
	}
	return 1 + (version3Target-1)*math.Cbrt(r.LateShare/targetLateShare)
}

// getLatencyReport returns nil if the source serves no clients.
func (r *ProbeResponse) getLatencyReport() *LatencyReport {
	if r.Latency != nil || r.CommitSlowdown == 0 {
		return r.Latency
	}
	return &LatencyReport{LateShare: min(targetLateShare*math.Pow(max(r.CommitSlowdown-1, 0)/(version3Target-1), 3), maxLateShare)}
}

// LatencyMeter compares the latency of a node's client requests with that without repair. The zero value is ready.
type LatencyMeter struct {
	operations [operationCount]operationMeter
}

// AddSample records one operation. hasRepairLoad means that the node was sending or receiving bodies for repair.
func (m *LatencyMeter) AddSample(now time.Time, operation Operation, latency time.Duration, hasRepairLoad bool) {
	m.operations[operation].addSample(now, latency+externalLatency, hasRepairLoad)
}

// GetReport returns nil if the node has had no request within reportLifetime.
func (m *LatencyMeter) GetReport(now time.Time) (report *LatencyReport) {
	for index := range m.operations {
		o := &m.operations[index]
		if now.Sub(o.lastSampleTime) > reportLifetime {
			continue
		}
		if report == nil {
			report = &LatencyReport{}
		}
		report.LateShare = max(report.LateShare, o.getLateShare(now)+medianGain*max(o.aboveMedianShare-0.5, 0))
		if len(o.usualSamples) >= minUsualSampleCount {
			report.RequestsPerSecond = max(report.RequestsPerSecond, 1/max(o.meanInterval, time.Microsecond).Seconds())
		}
	}
	return report
}

type operationMeter struct {
	// usualSamples is in order of time. tailLimit and medianLimit follow from it, or are zero once it has changed.
	usualSamples           []time.Duration
	tailLimit, medianLimit time.Duration
	// lastUsualTime and lastRepairTime are those of the latest samples without and with repair load.
	lastSampleTime, lastUsualTime, lastRepairTime time.Time
	// repairPeak is a decaying maximum of the samples with repair load.
	repairPeak time.Duration
	// meanInterval is the time between samples. intervalCount is the number that it averages.
	meanInterval  time.Duration
	intervalCount int
	// lateShare is the value at lastSampleTime.
	lateShare, aboveMedianShare float64
}

func (o *operationMeter) getTailDuration() time.Duration {
	return max(tailSampleCount*o.meanInterval, minTailDuration)
}

func (o *operationMeter) getLateShare(now time.Time) float64 {
	return o.lateShare * math.Exp(-max(now.Sub(o.lastSampleTime), 0).Seconds()/o.getTailDuration().Seconds())
}

func (o *operationMeter) addSample(now time.Time, latency time.Duration, hasRepairLoad bool) {
	o.lateShare = o.getLateShare(now)
	if !o.lastSampleTime.IsZero() {
		o.intervalCount = min(o.intervalCount+1, medianSampleCount)
		o.meanInterval += (min(max(now.Sub(o.lastSampleTime), 0), reportLifetime) - o.meanInterval) / time.Duration(o.intervalCount)
	}
	o.lastSampleTime = now
	o.aboveMedianShare -= o.aboveMedianShare / medianSampleCount
	if !hasRepairLoad {
		o.addUsualSample(now, latency)
		return
	}
	o.lastRepairTime, o.repairPeak = now, max(latency, o.repairPeak-o.repairPeak/retainedSampleCount)
	if len(o.usualSamples) < minUsualSampleCount {
		return
	}
	if o.tailLimit == 0 {
		sorted := slices.Sorted(slices.Values(o.usualSamples))
		o.tailLimit = time.Duration(tailFactor * float64(sorted[len(sorted)*99/100]))
		o.medianLimit = time.Duration(medianFactor * float64(sorted[len(sorted)/2]))
	}
	if latency > o.tailLimit {
		o.lateShare = min(o.lateShare+o.meanInterval.Seconds()/o.getTailDuration().Seconds(), maxLateShare)
	}
	if latency > o.medianLimit {
		o.aboveMedianShare += 1.0 / medianSampleCount
	}
}

func (o *operationMeter) addUsualSample(now time.Time, latency time.Duration) {
	keptCount := maxUsualSampleCount - 1
	if now.Sub(o.lastUsualTime) > usualLatencyLifetime {
		keptCount = retainedSampleCount
	}
	if now.Sub(o.lastRepairTime) < pauseDuration {
		// Repair does not lower latency, so any excess is a stall, which the few samples of a pause would overrate.
		latency = min(latency, o.repairPeak)
	}
	o.usualSamples = append(o.usualSamples[max(len(o.usualSamples)-keptCount, 0):], latency)
	o.lastUsualTime, o.tailLimit = now, 0
}

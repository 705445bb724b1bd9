// Package history keeps a day of one node's activity and its latest events in bounded memory, and merges those of many nodes.
// It does no I/O. Nothing is stored, so a node's part ends when it restarts.
package history

import (
	"slices"
	"sync"
	"time"
)

// TickInterval is the interval at which a node calls Recorder.Record.
const TickInterval = 10 * time.Second

// maxTickDuration is the longest time between two calls of Record that gives a sample. A longer one is a gap.
const maxTickDuration = 3 * TickInterval

// Range names a period that ends now.
type Range string

type resolution struct {
	interval  time.Duration
	slotCount int64
}

var resolutions = map[Range]resolution{"5m": {TickInterval, 30}, "1h": {30 * time.Second, 120}, "1d": {12 * time.Minute, 120}}

// IsValid reports whether r is 5m, 1h or 1d.
func (r Range) IsValid() bool { return resolutions[r].slotCount > 0 }

func (r resolution) getSlot(unixMilli int64) int64 { return unixMilli / r.interval.Milliseconds() }

// Report is one node's history of one Range. Its times are by that node's clock.
type Report struct {
	UnixMilli     int64     `cbor:"1,keyasint,omitempty"`
	Samples       []Sample  `cbor:"2,keyasint,omitempty"`
	CommitBounds  []float64 `cbor:"3,keyasint,omitempty"`
	RequestBounds []float64 `cbor:"4,keyasint,omitempty"`
	Events        []Event   `cbor:"5,keyasint,omitempty"`
	// TickCount is the number of calls of Record.
	TickCount int64 `cbor:"6,keyasint,omitempty"`
}

// Recorder is safe for concurrent use.
type Recorder struct {
	mutex        sync.Mutex
	name         string
	previous     State
	previousTime time.Time
	tickCount    int64
	// samples are ordered by slot.
	samples                   map[Range][]Sample
	nodeEvents, clusterEvents []Event
	// repairedBytes counts since the repair in progress began, and is zero if there is none.
	repairedBytes int64
	// lacksControlLeader is what the latest event about the control group says.
	lacksControlLeader bool
}

// NewRecorder returns the recorder of the named node, which starts at now.
func NewRecorder(name string, now time.Time) *Recorder {
	r := &Recorder{name: name, previous: State{Counters: &Counters{}}, previousTime: now, samples: map[Range][]Sample{}}
	r.addNodeEvent(now, false, "%s started.", name)
	return r
}

// Record adds what happened between the previous call and state, which it keeps.
func (r *Recorder) Record(now time.Time, state State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sample := subtractCounters(state.Counters, r.previous.Counters)
	sample.MissingBodies += state.AbsentBodies
	if sample.Millis = now.UnixMilli() - r.previousTime.UnixMilli(); sample.Millis > 0 && sample.Millis <= maxTickDuration.Milliseconds() {
		for name, resolution := range resolutions {
			sample.Slot = resolution.getSlot(now.UnixMilli() - sample.Millis/2)
			r.samples[name] = addSample(r.samples[name], sample, resolution.slotCount)
		}
	}
	r.recordRepair(sample)
	r.recordOutages(now, state)
	r.recordDisks(now, state.Disks)
	r.recordMap(now, state.Map)
	r.previous, r.previousTime = state, now
	r.tickCount++
}

// addSample also drops the samples of later slots, which a clock that was set back leaves.
func addSample(samples []Sample, sample Sample, slotCount int64) []Sample {
	samples = slices.DeleteFunc(samples, func(s Sample) bool { return s.Slot > sample.Slot || s.Slot <= sample.Slot-slotCount })
	if len(samples) == 0 || samples[len(samples)-1].Slot != sample.Slot {
		return append(samples, sample)
	}
	last := &samples[len(samples)-1]
	last.addCounts(sample)
	last.Millis, last.MissingBodies = last.Millis+sample.Millis, max(last.MissingBodies, sample.MissingBodies)
	return samples
}

// BuildReport returns the samples of period, and the events that concern this node alone.
func (r *Recorder) BuildReport(now time.Time, period Range) *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &Report{
		UnixMilli: now.UnixMilli(), Samples: slices.Clone(r.samples[period]), Events: slices.Clone(r.nodeEvents), TickCount: r.tickCount,
		CommitBounds: r.previous.Counters.CommitBounds, RequestBounds: r.previous.Counters.RequestBounds,
	}
}

// BuildClusterReport returns only the changes of the cluster map. A node misses those that were undone during its absence.
func (r *Recorder) BuildClusterReport(now time.Time) *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &Report{UnixMilli: now.UnixMilli(), Events: slices.Clone(r.clusterEvents)}
}

// Package schedule decides which batch a node fetches next, from which source and at what rate.
//
// A Scheduler is a state machine without I/O, locks or a clock. The caller reports events, calls Advance after each,
// and performs the returned actions. journal/repair-scheduling.md has the measurements behind the constants.
package schedule

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// An idle source repeats a fetch that has taken hedgeFactor times its own service time, and at least minHedgeAge.
	hedgeFactor = 3 * minWindow
	minHedgeAge = 100 * time.Millisecond
	// healDeadline sets the floor of the node's rate: its largest backlog takes at most this long.
	healDeadline = 8 * time.Minute
	// maxFloorBytesPerSecond bounds that floor, which overrides client latency. It heals the backlog that P5 is
	// stated for, 300,000 bodies of 160 KiB on average, within healDeadline.
	maxFloorBytesPerSecond = 100 << 20
)

// Priority orders jobs by risk. A lower value is served first.
type Priority uint8

// Priorities.
const (
	// PriorityReader is a single chunk that a reader or a completeness check has asked for.
	PriorityReader Priority = iota
	PriorityOneCopy
	PriorityTwoCopies
	// PriorityMove is for chunks that have all their copies.
	PriorityMove
	priorityCount
)

// Job is one batch of bodies, from Submit until Finish. The scheduler owns its fields meanwhile.
type Job struct {
	Priority Priority
	// MemoryBytes is reserved from the job's first fetch until Finish.
	MemoryBytes int64
	// Sources are expected to have the bodies. Fallbacks are asked in order once every source has been.
	Sources, Fallbacks []cluster.NodeID

	hasMemory, isSupplied bool
	attempts              []attempt
}

// attempt is a fetch in flight.
type attempt struct {
	link      *link
	startTime time.Time
	// position is the number of fetches that the link had in flight at startTime, including this one.
	position int
}

// Fetch asks Source for the bodies that Job still lacks. The caller answers it with EndFetch.
type Fetch struct {
	Job    *Job
	Source cluster.NodeID
	Pace   Pace
}

// Probe sends Pace to Source, beside the fetches. The caller answers it with EndProbe.
type Probe struct {
	Source cluster.NodeID
	Pace   Pace
}

// Actions is the result of Advance.
type Actions struct {
	Fetches []Fetch
	Probes  []Probe
	// WakeTime is when Advance is due even without an event. It is zero if there is no job, and otherwise after now.
	WakeTime time.Time
}

// Conditions is the state of the node that the scheduler does not learn from events.
type Conditions struct {
	BacklogBytes  int64
	HasClientLoad bool
	// AmbientRoundTrip is the result of the node's AmbientMeter.
	AmbientRoundTrip time.Duration
}

// Scheduler holds the backfill decisions of one node.
type Scheduler struct {
	memoryLimitBytes, usedMemoryBytes int64
	// jobs are in order of priority, and then of submission.
	jobs  []*Job
	links map[cluster.NodeID]*link
	// activeLinks have had a fetch in flight within activityTimeout.
	activeLinks      []*link
	peakBacklogBytes int64
	ambientRoundTrip time.Duration
	// clockOffset is the lead of the calibration clock over the wall clock.
	clockOffset time.Duration
	// pauseTime is when the node last began a calibration by itself.
	pauseTime time.Time
	meter     meter
}

// New returns a scheduler whose jobs hold at most memoryBytes, unless a single job is larger.
// Jobs of PriorityReader never wait, so the caller bounds their number.
func New(memoryBytes int64) *Scheduler {
	return &Scheduler{memoryLimitBytes: memoryBytes, links: map[cluster.NodeID]*link{}}
}

// Submit queues a job, which has at least one source or fallback.
func (s *Scheduler) Submit(now time.Time, job *Job) {
	if job.Priority != PriorityReader && s.meter.beginJob(now) {
		s.peakBacklogBytes = 0
	}
	index := len(s.jobs)
	for index > 0 && s.jobs[index-1].Priority > job.Priority {
		index--
	}
	s.jobs = slices.Insert(s.jobs, index, job)
}

// FetchResult says how many of the bodies that a job lacked one fetch supplied.
type FetchResult uint8

// Fetch results.
const (
	SuppliedNone FetchResult = iota
	SuppliedSome
	// SuppliedAll ends the job's other fetches too. The caller cancels them and does not report them.
	SuppliedAll
)

// EndFetch records the result of a Fetch. Unless it is SuppliedAll, the job continues with its next source.
func (s *Scheduler) EndFetch(now time.Time, job *Job, source cluster.NodeID, result FetchResult) {
	index := slices.IndexFunc(job.attempts, func(a attempt) bool { return a.link.source == source })
	ended := job.attempts[index]
	job.attempts = slices.Delete(job.attempts, index, index+1)
	ended.link.addFetches(job.Priority, -1)
	switch {
	case job.Priority == PriorityReader:
	case result == SuppliedNone:
		ended.link.recordFailure(now)
	default:
		ended.link.recordSuccess(now.Sub(ended.startTime), ended.position)
	}
	if result == SuppliedAll {
		for _, overtaken := range job.attempts[:index] {
			overtaken.link.recordFailure(now)
		}
		job.dropAttempts()
		job.isSupplied = true
	}
}

func (j *Job) dropAttempts() {
	for _, dropped := range j.attempts {
		dropped.link.addFetches(j.Priority, -1)
	}
	j.attempts = nil
}

// Finish removes a job with any fetches that it has in flight, and counts the bodies that it has stored.
func (s *Scheduler) Finish(now time.Time, job *Job, storedCount, storedBytes int64) {
	job.dropAttempts()
	if job.hasMemory {
		s.usedMemoryBytes -= job.MemoryBytes
	}
	if job.Priority != PriorityReader {
		s.meter.endJob(now, storedCount, storedBytes)
	}
	index := slices.Index(s.jobs, job)
	s.jobs = slices.Delete(s.jobs, index, index+1)
}

// Advance returns the actions that are due at now.
func (s *Scheduler) Advance(now time.Time, conditions Conditions) (actions Actions) {
	if len(s.jobs) == 0 {
		return actions
	}
	s.peakBacklogBytes = max(s.peakBacklogBytes, conditions.BacklogBytes)
	actions.Fetches = append(s.startJobs(now), s.startHedges(now)...)
	s.ambientRoundTrip = conditions.AmbientRoundTrip
	s.updatePaces(now, conditions)
	for index := range actions.Fetches {
		actions.Fetches[index].Pace = s.links[actions.Fetches[index].Source].pace
	}
	actions.WakeTime = now.Add(minHedgeAge)
	for _, l := range s.activeLinks {
		if l.fetchCount == 0 || l.isProbing {
			continue
		}
		if probeTime := l.getProbeTime(len(s.activeLinks)); !probeTime.After(now) {
			l.isProbing = true
			l.calibration.recordProbe(now, s.isCalibrating(now, l))
			actions.Probes = append(actions.Probes, Probe{l.source, l.pace})
		} else if probeTime.Before(actions.WakeTime) {
			actions.WakeTime = probeTime
		}
	}
	return actions
}

// getFloor returns the bytes per second that the node may receive whatever the latency of its clients.
func (s *Scheduler) getFloor() float64 {
	return min(float64(s.peakBacklogBytes)/healDeadline.Seconds(), maxFloorBytesPerSecond)
}

// startJobs gives each waiting job, in order, the least loaded of its sources. A job whose sources are all busy
// holds up no other, but one that waits for memory holds up those after it. Less urgent jobs run slowly, so they
// leave half of the memory to the most urgent ones, and take no room in their window.
func (s *Scheduler) startJobs(now time.Time) (fetches []Fetch) {
	isMemoryFull, limitBytes := false, s.memoryLimitBytes
	for index, job := range s.jobs {
		if previous := s.jobs[max(index-1, 0)].Priority; previous != job.Priority && previous != PriorityReader {
			limitBytes = s.memoryLimitBytes / 2
		}
		if job.isSupplied || len(job.attempts) > 0 || isMemoryFull && !job.hasMemory {
			continue
		}
		l := s.chooseLink(now, job)
		switch {
		case l == nil:
		case job.Priority == PriorityReader:
			fetches = append(fetches, s.startFetch(now, job, l))
		case l.countFetches(job.Priority) >= l.window:
		case !job.hasMemory && s.usedMemoryBytes > 0 && s.usedMemoryBytes+job.MemoryBytes > limitBytes:
			isMemoryFull = true
		default:
			fetches = append(fetches, s.startFetch(now, job, l))
		}
	}
	return fetches
}

// startHedges lets the sources that have nothing to do repeat the fetches that are late, the last in line first.
func (s *Scheduler) startHedges(now time.Time) (fetches []Fetch) {
	for _, job := range slices.Backward(s.jobs) {
		if len(job.attempts) != 1 || len(job.Sources) == 0 {
			continue
		}
		l := s.chooseLink(now, job)
		if l.fetchCount == 0 && !l.isAvoided(now) && now.Sub(job.attempts[0].startTime) >= max(hedgeFactor*l.serviceTime, minHedgeAge) {
			fetches = append(fetches, s.startFetch(now, job, l))
		}
	}
	return fetches
}

// chooseLink returns nil if the job has asked every node.
func (s *Scheduler) chooseLink(now time.Time, job *Job) (best *link) {
	if len(job.Sources) == 0 && len(job.Fallbacks) > 0 {
		return s.getLink(job.Fallbacks[0])
	}
	for _, source := range job.Sources {
		if l := s.getLink(source); best == nil || l.getLoad(now) < best.getLoad(now) {
			best = l
		}
	}
	return best
}

func (s *Scheduler) startFetch(now time.Time, job *Job, l *link) Fetch {
	if index := slices.Index(job.Sources, l.source); index >= 0 {
		job.Sources = slices.Concat(job.Sources[:index], job.Sources[index+1:])
	} else {
		job.Fallbacks = job.Fallbacks[1:]
	}
	if !job.hasMemory {
		job.hasMemory = true
		s.usedMemoryBytes += job.MemoryBytes
	}
	if !slices.Contains(s.activeLinks, l) {
		s.activeLinks = append(s.activeLinks, l)
	}
	l.addFetches(job.Priority, 1)
	l.lastProgressTime = now
	job.attempts = append(job.attempts, attempt{l, now, l.fetchCount})
	return Fetch{Job: job, Source: l.source}
}

func (s *Scheduler) getLink(source cluster.NodeID) *link {
	l := s.links[source]
	if l == nil {
		l = newLink(source)
		s.links[source] = l
	}
	return l
}

package repair

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/load"
	"github.com/kavrel/kavrel/internal/repair/schedule"
)

// dispatcher gives the node's scheduler its events and its clock, and performs its actions.
type dispatcher struct {
	service *Service
	urgency urgencyTracker

	mutex     sync.Mutex
	scheduler *schedule.Scheduler
	// fetches holds the channel on which each job receives its fetches. It has capacity for one per source.
	fetches map[*schedule.Job]chan schedule.Fetch
	timer   *time.Timer
	// windowTimers clear the window of each source paceLifetime after its latest probe has ended.
	windowTimers map[cluster.NodeID]*time.Timer
}

func newDispatcher(service *Service) *dispatcher {
	return &dispatcher{
		service: service, scheduler: schedule.New(service.config.MemoryBytes),
		fetches: map[*schedule.Job]chan schedule.Fetch{}, windowTimers: map[cluster.NodeID]*time.Timer{},
	}
}

// submit returns the channel of the job's fetches. finish must follow.
func (d *dispatcher) submit(job *schedule.Job) <-chan schedule.Fetch {
	fetches := make(chan schedule.Fetch, len(job.Sources)+len(job.Fallbacks))
	d.applyEvent(func(now time.Time) {
		d.fetches[job] = fetches
		d.scheduler.Submit(now, job)
	})
	return fetches
}

func (d *dispatcher) endFetch(fetch schedule.Fetch, result schedule.FetchResult) {
	d.applyEvent(func(now time.Time) { d.scheduler.EndFetch(now, fetch.Job, fetch.Source, result) })
}

func (d *dispatcher) finish(job *schedule.Job, storedCount, storedBytes int64) {
	d.applyEvent(func(now time.Time) {
		delete(d.fetches, job)
		d.scheduler.Finish(now, job, storedCount, storedBytes)
	})
}

func (d *dispatcher) getProgress() schedule.Progress {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.GetProgress(time.Now())
}

func (d *dispatcher) mergeClock(peerUnixNano int64) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.MergeClock(time.Now(), peerUnixNano)
}

func (d *dispatcher) applyEvent(event func(now time.Time)) {
	s := d.service
	conditions := schedule.Conditions{
		BacklogBytes:  s.missingBytes.Load(),
		HasClientLoad: s.HasClientLoad(), AmbientRoundTrip: s.GetAmbientRoundTrip(),
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	event(now)
	actions := d.scheduler.Advance(now, conditions)
	for _, fetch := range actions.Fetches {
		d.fetches[fetch.Job] <- fetch
	}
	for _, probe := range actions.Probes {
		if timer := d.windowTimers[probe.Source]; timer != nil {
			timer.Stop()
		}
		s.config.Endpoint.SetRepairWindow(probe.Source, probe.Pace.WindowBytes)
		// A probe needs a job, whose goroutine Close still waits for.
		s.tasks.Go(func() { d.sendProbe(probe) })
	}
	if d.timer != nil {
		d.timer.Stop()
	}
	if !actions.WakeTime.IsZero() {
		d.timer = time.AfterFunc(actions.WakeTime.Sub(now), func() { d.applyEvent(func(time.Time) {}) })
	}
}

func (d *dispatcher) sendProbe(probe schedule.Probe) {
	d.service.RecordProbe()
	d.urgency.recordPace(probe.Pace)
	// The link's fetches report a source that does not answer.
	response, roundTrip := load.MeasureCall(d.service.ctx, d.service.config.Endpoint, probeMethod, probe.Source, &probe.Pace)
	if response != nil {
		d.service.metrics.probeDuration.Observe(roundTrip.Seconds())
	}
	d.applyEvent(func(now time.Time) {
		d.scheduler.EndProbe(now, probe.Source, roundTrip, response)
		d.windowTimers[probe.Source] = time.AfterFunc(paceLifetime, func() { d.service.config.Endpoint.ClearRepairWindow(probe.Source) })
	})
}

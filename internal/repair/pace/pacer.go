// Package pace keeps a node's background work other than backfill within the latency bound of its clients (P4).
//
// A node has one Pacer. It times the client operations of that node only, and delays the work of that node only.
// So a busy node slows its own share of a transfer, and the latency tails of many nodes do not add up.
// journal/pace.md has the measurements behind the constants.
package pace

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// MaxDelay is the longest that work waits for its turn.
	MaxDelay = 30 * time.Second
	// minBodyCostBytes accounts for the metadata and the disk request of a small body.
	minBodyCostBytes = 32 << 10
	// maxLag is how much of a late timer the Pacer makes up for.
	maxLag = 10 * time.Millisecond
	// maxSleep lets the first waiter notice a higher rate.
	maxSleep = 50 * time.Millisecond
)

// Operation is a part of a client's request whose latency the Pacer protects.
type Operation uint8

// Operations. A commit waits for links, cores and log syncs, and the others for the body disks.
const (
	Commit Operation = iota
	BodyWrite
	BodyRead
	operationCount
)

var operationNames = [operationCount]string{"commit", "body_write", "body_read"}

// Work describes a piece of background work. A few MiB at a time keep the rate even.
type Work struct {
	// Class orders the work that waits. A lower class goes first.
	Class chunkstore.Class
	// ByteCount and BodyCount are what the work reads, writes or sends on this node.
	ByteCount, BodyCount int64
	// MaxDelay ends the wait whatever the clients' latency, which gives the work a floor. It is cut to the constant MaxDelay.
	// With zero the work starts at once, and is only counted.
	MaxDelay time.Duration
}

func (w Work) getCostBytes() int64 { return max(w.ByteCount, w.BodyCount*minBodyCostBytes) }

type waiter struct {
	class chunkstore.Class
	// promoted is signaled when the waiter may have become the first.
	promoted chan struct{}
}

// queue spaces work at one rate.
type queue struct {
	// debtBytes is the started work that the rate has not paid for yet.
	debtBytes float64
	// waiters are in order of class, and then of arrival. The callers of the Pacer bound their number.
	waiters []*waiter
}

func (q *queue) reduceDebt(bytesPerSecond float64, elapsed time.Duration) {
	q.debtBytes = max(q.debtBytes-bytesPerSecond*elapsed.Seconds(), -bytesPerSecond*maxLag.Seconds())
}

func (q *queue) removeWaiter(w *waiter) {
	if q.waiters = slices.DeleteFunc(q.waiters, func(other *waiter) bool { return other == w }); len(q.waiters) > 0 {
		async.Signal(q.waiters[0].promoted)
	}
}

// Pacer spaces the background work of one node. It is safe for concurrent use.
type Pacer struct {
	decreases *prometheus.CounterVec

	mutex      sync.Mutex
	controller controller
	// queue is that of Run.
	queue
	slowStarts [jobCount]slowStart
}

// New returns a Pacer that delays nothing until it has seen clients suffer. registerer may be nil.
func New(registerer prometheus.Registerer) *Pacer {
	factory := promauto.With(registerer)
	p := &Pacer{controller: controller{bytesPerSecond: maxBytesPerSecond}}
	p.decreases = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "kavrel_pace_decreases_total", Help: "Decreases of the rate of background work, by the client operation that was late.",
	}, []string{"operation"})
	for _, name := range operationNames {
		p.decreases.WithLabelValues(name)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kavrel_pace_bytes_per_second", Help: "Rate of background work that the latency of this node's clients allows.",
	}, p.getRate)
	for job := range jobCount {
		p.slowStarts[job].bytesPerSecond = initialAdmittedBytesPerSecond
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kavrel_pace_admitted_bytes_per_second", Help: "Rate at which this node starts new stripes or decodes while it has clients.",
			ConstLabels: prometheus.Labels{"work": jobs[job].name},
		}, func() float64 { return p.getAdmittedRate(job) })
	}
	return p
}

func (p *Pacer) getRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.controller.bytesPerSecond
}

func (p *Pacer) getAdmittedRate(job Job) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.slowStarts[job].bytesPerSecond
}

// RecordLatency takes a client operation that has just succeeded.
func (p *Pacer) RecordLatency(operation Operation, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.advance()
	for job := range jobCount {
		p.slowStarts[job].lastClientTime = now
	}
	if p.controller.addLatency(now, operation, latency) {
		for job := range jobCount {
			p.slowStarts[job].decreaseRate(now)
		}
		p.decreases.WithLabelValues(operationNames[operation]).Inc()
	}
}

// RecordBackfill counts bodies that the node has read or written for backfill, so that their delays do not become usual.
// Backfill never waits here. The schedulers of its links and disks bound the queues that it builds, which noise does not affect.
func (p *Pacer) RecordBackfill(byteCount, bodyCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.controller.totalCostBytes += Work{ByteCount: byteCount, BodyCount: bodyCount}.getCostBytes()
}

// Run waits for the turn of work, and then returns the result of run. It returns the error of ctx if that ends first.
func (p *Pacer) Run(ctx context.Context, work Work, run func() error) error {
	if err := p.startWork(ctx, work); err != nil {
		return err
	}
	defer func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.controller.endWork(p.advance(), work.getCostBytes())
	}()
	return run()
}

// WaitForAdmission delays the start of a job that is not urgent and will produce byteCount bytes, for a bounded time.
// The job's steps still call Run. It returns the error of ctx if that ends first.
func (p *Pacer) WaitForAdmission(ctx context.Context, job Job, byteCount int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s := &p.slowStarts[job]
	if job == NewStripe {
		s.addJitter(p.advance(), rand.Float64()*float64(byteCount))
	}
	err := p.waitForTurn(ctx, &s.queue, s.getRate, Work{ByteCount: byteCount, BodyCount: 1, MaxDelay: jobs[job].maxDelay})
	s.lastAdmissionTime, s.isJittering = p.controller.updateTime, false
	return err
}

func (p *Pacer) startWork(ctx context.Context, work Work) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitForTurn(ctx, &p.queue, func(time.Time) float64 { return p.controller.bytesPerSecond }, work); err != nil {
		return err
	}
	p.controller.startWork(p.controller.updateTime, work.getCostBytes())
	return nil
}

// advance returns the current time. The caller holds p.mutex.
func (p *Pacer) advance() time.Time {
	now, c := time.Now(), &p.controller
	elapsed := now.Sub(c.updateTime)
	p.reduceDebt(c.bytesPerSecond, elapsed)
	for job := range jobCount {
		s := &p.slowStarts[job]
		if s.reduceDebt(s.getRate(now), elapsed); len(s.waiters) > 0 {
			s.increaseRate(now, elapsed, c.overloadCount > 0)
		}
	}
	c.advance(now)
	return now
}

// waitForTurn releases p.mutex, which the caller holds, while it sleeps. getRate returns the bytes per second of q.
func (p *Pacer) waitForTurn(ctx context.Context, q *queue, getRate func(now time.Time) float64, work Work) error {
	now := p.advance()
	w, deadline := &waiter{work.Class, make(chan struct{}, 1)}, now.Add(min(work.MaxDelay, MaxDelay))
	index := len(q.waiters)
	for index > 0 && q.waiters[index-1].class > work.Class {
		index--
	}
	q.waiters = slices.Insert(q.waiters, index, w)
	defer q.removeWaiter(w)
	for ; ctx.Err() == nil; now = p.advance() {
		delay := deadline.Sub(now)
		if q.waiters[0] == w {
			delay = min(delay, time.Duration(q.debtBytes/getRate(now)*float64(time.Second)), maxSleep)
		}
		if delay <= 0 {
			// Work that starts at its deadline leaves no lasting debt.
			q.debtBytes = max(q.debtBytes, min(q.debtBytes, 0)+float64(work.getCostBytes()))
			return nil
		}
		p.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-w.promoted:
		case <-time.After(delay):
		}
		p.mutex.Lock()
	}
	return ctx.Err()
}

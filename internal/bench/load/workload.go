package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
)

const (
	// DefaultZipfExponent is the skew that the YCSB benchmarks use.
	DefaultZipfExponent = 0.99
	// DefaultMaxAttempts spans about 3.5 seconds of backoff.
	DefaultMaxAttempts = 9
	// RampUpShare is the share of a run during which slow clients connect.
	RampUpShare = 0.2

	failureDelay           = time.Second
	defaultOpenLoopWorkers = 1024
	defaultDrainTimeout    = 2 * time.Second
	// maxSleep bounds the time until a dispatcher notices the end of a run.
	maxSleep = 50 * time.Millisecond
)

// errRunEnded is the error of a slow transfer that was still in progress at the end of its run.
var errRunEnded = errors.New("the run has ended")

// Stream is the arrival process of one kind of operation. The zero value sends nothing.
type Stream struct {
	// Rate is the number of operations per second of an open loop, or 0 for a closed loop.
	Rate float64
	// Workers is the concurrency of a closed loop, or the concurrency limit of an open loop (default 1,024).
	Workers int
}

// IsEnabled reports whether the stream sends operations.
func (s Stream) IsEnabled() bool { return s.Rate > 0 || s.Workers > 0 }

// Burst replaces the write rate for part of a run.
type Burst struct {
	Rate     float64
	Start    time.Duration
	Duration time.Duration
	// Period is the time between the starts of two bursts, or 0 for a single one.
	Period time.Duration
}

func (b Burst) isActive(offset time.Duration) bool {
	return b.Rate > 0 && offset >= b.Start && (offset-b.Start)%cmp.Or(b.Period, math.MaxInt64) < b.Duration
}

// Workload describes one run.
type Workload struct {
	// Start is the time of second 0. The zero value means now.
	Start time.Time
	// Duration is 0 for a run that lasts until Stop is closed.
	Duration time.Duration
	// Stop ends the run early when it is closed. Operations in flight complete.
	Stop <-chan struct{}
	// DrainTimeout is how long after the end overdue operations are still sent. Zero selects defaultDrainTimeout.
	DrainTimeout time.Duration

	// Write includes overwrites and deletions.
	Write Stream
	Get   Stream
	List  Stream
	Burst Burst
	// UpdateFraction is the share of writes that overwrite or delete an existing key.
	UpdateFraction float64
	// ZipfExponent skews the choice of existing keys. Zero is uniform.
	ZipfExponent float64
	// RangeSize, if positive, makes each GET read this many bytes at a random offset.
	RangeSize int64
	// HasSlowClients spreads the starts of closed-loop workers over RampUpShare of Duration, delays each for
	// failureDelay after a failure, and cancels the transfers in progress at the end, which are not counted.
	HasSlowClients bool
	// IsKeyAffected, unless nil, selects the keys of Report.AffectedSeries.
	IsKeyAffected func(key string) bool
}

// IsEnabled reports whether any stream sends operations.
func (w *Workload) IsEnabled() bool {
	return w.Write.IsEnabled() || w.Get.IsEnabled() || w.List.IsEnabled()
}

// Validate returns an error if the workload cannot run.
func (w *Workload) Validate() error {
	switch {
	case !w.IsEnabled():
		return errors.New("no operation has a rate or workers")
	case w.Burst.Rate > 0 && w.Write.Rate <= 0:
		return fmt.Errorf("burst rate %g requires a write rate", w.Burst.Rate)
	case w.RangeSize > 0 && w.UpdateFraction > 0:
		return errors.New("range reads cannot be combined with overwrites or deletions, because a range does not hold its version")
	case w.ZipfExponent < 0:
		return fmt.Errorf("exponent of the Zipf distribution is %g, expected at least 0", w.ZipfExponent)
	}
	return nil
}

// run is the state of one Generator.Run.
type run struct {
	*collector
	// end is the offset in nanoseconds from which no operation is scheduled.
	end          atomic.Int64
	drainTimeout time.Duration
	// rampUp and failureDelay are zero without slow clients.
	rampUp, failureDelay time.Duration
}

func (r *run) getEnd() time.Duration { return time.Duration(r.end.Load()) }

// Run runs workload. An open loop measures latency from each operation's scheduled start.
// Failed operations are part of the report; the error is for a run that could not be executed.
func (g *Generator) Run(ctx context.Context, workload Workload) (*Report, error) {
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	if workload.Get.IsEnabled() && !workload.Write.IsEnabled() && g.dataset.getKeyCount() == 0 {
		return nil, errors.New("reads require preloaded keys or writes")
	}
	// time.Until converts a wall clock start to the monotonic clock.
	delay := time.Until(cmp.Or(workload.Start, time.Now()))
	if delay < -time.Second {
		return nil, fmt.Errorf("start time %s passed %s ago", workload.Start.Format(time.RFC3339), -delay.Round(time.Millisecond))
	}
	current := &run{collector: newCollector(time.Now().Add(delay)), drainTimeout: cmp.Or(workload.DrainTimeout, defaultDrainTimeout)}
	current.end.Store(int64(cmp.Or(workload.Duration, math.MaxInt64/2)))
	if err := s3client.Sleep(ctx, delay); err != nil {
		return nil, err
	}
	current.startCPUTime, current.isKeyAffected = readCPUTime(), workload.IsKeyAffected

	streams, streamContext := errgroup.WithContext(ctx)
	operationContext, cancelOperations := context.WithCancelCause(ctx)
	defer cancelOperations(nil)
	if workload.HasSlowClients {
		current.rampUp, current.failureDelay = time.Duration(RampUpShare*float64(workload.Duration)), failureDelay
	}
	go func() {
		select {
		case <-workload.Stop:
			current.end.Store(int64(min(current.getEnd(), current.getElapsed())))
		case <-time.After(current.getEnd() - current.getElapsed()):
		case <-streamContext.Done():
		}
		if workload.HasSlowClients {
			cancelOperations(errRunEnded)
		}
	}()
	// Seeding with the key count gives each run of a generator different choices.
	seed := payload.Mix(g.config.Seed, uint64(g.dataset.getKeyCount()))
	startStream := func(stream Stream, burst Burst, kind Kind, operation func(*rand.Rand) outcome) {
		seed++
		streamSeed := seed
		streams.Go(func() error { return current.runStream(streamContext, stream, burst, kind, streamSeed, operation) })
	}
	startStream(workload.Write, workload.Burst, KindPut, func(random *rand.Rand) outcome {
		if random.Float64() < workload.UpdateFraction {
			return g.mutateKey(operationContext, g.chooseKey(random, workload.ZipfExponent))
		}
		return g.mutateKey(operationContext, -1)
	})
	startStream(workload.Get, Burst{}, KindGet, func(random *rand.Rand) outcome {
		switch keyIndex := g.chooseKey(random, workload.ZipfExponent); {
		case keyIndex < 0:
			return outcome{}
		case workload.RangeSize > 0:
			return g.readRange(operationContext, keyIndex, workload.RangeSize, random)
		default:
			return g.readKey(operationContext, keyIndex)
		}
	})
	startStream(workload.List, Burst{}, KindList, func(random *rand.Rand) outcome {
		return g.listPrefix(operationContext, random.IntN(g.dataset.PrefixCount))
	})
	if err := errors.Join(streams.Wait(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	return current.buildReport(), nil
}

// chooseKey returns the index of an existing key, or -1 if there is none yet.
func (g *Generator) chooseKey(random *rand.Rand, zipfExponent float64) int {
	keyCount := cmp.Or(g.preloadCount, g.dataset.getKeyCount())
	if keyCount == 0 {
		return -1
	}
	return sampleZipf(random, keyCount, zipfExponent)
}

func (r *run) runStream(ctx context.Context, stream Stream, burst Burst, kind Kind, seed uint64, operation func(*rand.Rand) outcome) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	if stream.Rate <= 0 {
		for workerIndex := range stream.Workers {
			workers.Go(func() {
				random := rand.New(rand.NewPCG(seed, uint64(workerIndex)))
				_ = s3client.Sleep(ctx, r.rampUp/time.Duration(stream.Workers)*time.Duration(workerIndex))
				for now := r.getElapsed(); now < r.getEnd() && ctx.Err() == nil; now = r.getElapsed() {
					result := operation(random)
					if r.record(now, result); result.err != nil {
						_ = s3client.Sleep(ctx, min(r.failureDelay, r.getEnd()-r.getElapsed()))
					}
				}
			})
		}
		return nil
	}
	schedule := make(chan time.Duration)
	defer close(schedule)
	// A worker starts only when all others are busy, so a light load reuses a few stacks that stay in the cache.
	workerCount := 0
	submit := func(scheduled time.Duration) {
		select {
		case schedule <- scheduled:
			return
		default:
		}
		if workerCount < cmp.Or(stream.Workers, defaultOpenLoopWorkers) {
			workerCount++
			random := rand.New(rand.NewPCG(seed, uint64(workerCount)))
			workers.Go(func() {
				for scheduled := range schedule {
					r.record(scheduled, operation(random))
				}
			})
		}
		schedule <- scheduled
	}
	timer, err := newPreciseTimer()
	if err != nil {
		return fmt.Errorf("create timer: %w", err)
	}
	defer timer.close()
	// A random phase keeps streams and generators with equal rates from sending at the same instants.
	phase := rand.New(rand.NewPCG(seed, math.MaxUint64)).Float64()
	return r.dispatch(ctx, timer.sleep, submit, kind, phase/stream.Rate, func(offset time.Duration) float64 {
		if burst.isActive(offset) {
			return burst.Rate
		}
		return stream.Rate
	})
}

// dispatch submits each scheduled offset when it is due. The schedule never depends on the answers.
func (r *run) dispatch(
	ctx context.Context, sleep func(time.Duration) error, submit func(time.Duration), kind Kind, firstSeconds float64, getRate func(time.Duration) float64,
) error {
	for seconds := firstSeconds; ctx.Err() == nil; {
		scheduled, now, end := time.Duration(seconds*float64(time.Second)), r.getElapsed(), r.getEnd()
		switch {
		case now < min(scheduled, end):
			if err := sleep(min(scheduled-now, maxSleep)); err != nil {
				return fmt.Errorf("wait for timer: %w", err)
			}
			continue
		case scheduled >= end:
			return nil
		case now > end+r.drainTimeout:
			r.record(scheduled, outcome{kind: kind, counts: stats.Counts{Unsent: 1}})
		default:
			submit(scheduled)
		}
		seconds += 1 / getRate(scheduled)
	}
	return nil
}

package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	// maxSlowdown is the rise in client latency that backfill allows itself. The promise is a factor of two.
	maxSlowdown = 1.5
	// initialPace is in bytes per second.
	initialPace   = 64 << 20
	minBatchBytes = 128 << 10
	// batchDuration is how much of the pace one fetch takes, so that slow repair also has small bursts.
	batchDuration = 2 * time.Millisecond
	pacePeriod    = 200 * time.Millisecond
	// healDeadline sets the floor of the pace: the largest backlog of a rebuild takes at most this long.
	healDeadline = 8 * time.Minute
	// minFloorShare and maxFloorShare bound the floor, which overrides client latency, as parts of the repair rate.
	minFloorShare = 1.0 / 32
	maxFloorShare = 0.25
	// idleTimeout is the pause after which the next fetch begins a new rebuild.
	idleTimeout = 5 * time.Second
	// rateAveragingTime is the time constant of the rates in Status.
	rateAveragingTime = 8 * time.Second
)

// pacer sets the rate at which a node fetches. It raises the rate while the client latency on this node and on
// its sources stays within maxSlowdown, and lowers it otherwise, down to a floor that meets healDeadline.
type pacer struct {
	limiter *rate.Limiter
	window  *fetchWindow

	mutex       sync.Mutex
	periodStart time.Time
	// slowdowns, which are the sources', periodBodies and periodBytes are the observations of the running period.
	slowdowns                 map[cluster.NodeID]float64
	periodBodies, periodBytes float64
	rebuild                   rebuildState
}

// rebuildState is what the pacer has learned since it was last idle.
type rebuildState struct {
	start            time.Time
	peakBacklogBytes int64
	// hasClientLoad is whether this node or a source reported client work in the latest period.
	hasClientLoad, isThrottled      bool
	bodiesPerSecond, bytesPerSecond float64
}

func newPacer() *pacer {
	return &pacer{limiter: rate.NewLimiter(initialPace, maxBatchBytes), window: newFetchWindow(), slowdowns: map[cluster.NodeID]float64{}}
}

func (p *pacer) getBatchBytes() int64 {
	return min(max(int64(float64(p.limiter.Limit())*batchDuration.Seconds()), minBatchBytes), maxBatchBytes)
}

// beginFetch waits until a fetch of byteCount bytes may start. Unless it fails, endFetch must follow.
func (p *pacer) beginFetch(ctx context.Context, byteCount int64) (endFetch func(), err error) {
	for remainingBytes := byteCount; remainingBytes > 0; remainingBytes -= maxBatchBytes {
		if err := p.limiter.WaitN(ctx, int(min(remainingBytes, maxBatchBytes))); err != nil {
			return nil, err
		}
	}
	if err := p.waitForProbe(ctx); err != nil || !p.hasClientLoad() {
		return func() {}, err
	}
	start, err := p.window.acquire(ctx, float64(p.limiter.Limit())/float64(max(byteCount, 1)))
	return func() { p.window.release(start) }, err
}

func (p *pacer) hasClientLoad() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.rebuild.hasClientLoad
}

func (p *pacer) waitForProbe(ctx context.Context) error {
	if delay := p.getPauseTime(); delay > 0 && !async.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

// getPauseTime returns the time for which fetches pause now, so that nodes can measure their latency without repair.
func (p *pacer) getPauseTime() time.Duration {
	if !p.hasClientLoad() {
		return 0
	}
	return getProbeDelay(time.Now())
}

// waitUrgently charges a fetch without waiting for its turn, so that the backlog yields to it.
func (p *pacer) waitUrgently(ctx context.Context, byteCount int64) error {
	if p.limiter.Tokens() > -maxBatchBytes {
		p.limiter.ReserveN(time.Now(), int(min(byteCount, maxBatchBytes)))
	}
	return p.waitForProbe(ctx)
}

func (p *pacer) observeSlowdown(node cluster.NodeID, slowdown float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slowdown > 0 {
		p.slowdowns[node] = slowdown
	}
}

// recordProgress counts stored bodies and, once per period, adjusts the rate.
func (p *pacer) recordProgress(bodyCount int, byteCount, backlogBytes, uploadLimit int64, ownSlowdown float64) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.periodStart) > idleTimeout {
		p.periodStart, p.periodBodies, p.periodBytes = now, 0, 0
		p.rebuild = rebuildState{start: now}
		p.limiter.SetLimit(initialPace)
	}
	p.periodBodies, p.periodBytes = p.periodBodies+float64(bodyCount), p.periodBytes+float64(byteCount)
	elapsed := now.Sub(p.periodStart)
	if elapsed < pacePeriod {
		return
	}
	r := &p.rebuild
	achieved := p.periodBytes / elapsed.Seconds()
	weight := elapsed.Seconds() / max(min(now.Sub(r.start)/2, rateAveragingTime), elapsed).Seconds()
	r.bytesPerSecond += (achieved - r.bytesPerSecond) * weight
	r.bodiesPerSecond += (p.periodBodies/elapsed.Seconds() - r.bodiesPerSecond) * weight
	r.peakBacklogBytes = max(r.peakBacklogBytes, backlogBytes)
	floor := max(min(float64(r.peakBacklogBytes)/healDeadline.Seconds(), float64(uploadLimit)*maxFloorShare), float64(uploadLimit)*minFloorShare)
	floor *= float64(probeInterval) / float64(probeInterval-probeDuration)
	if r.hasClientLoad {
		// Time spent in a probe says nothing about what the disks and the network deliver.
		achieved = p.periodBytes / (elapsed - getProbeTime(p.periodStart, now)).Seconds()
	}
	// The receiver takes all the bytes, so its own slowdown is not averaged with those of its many sources.
	slowdown := max(ownSlowdown, p.getMeanSlowdown())
	r.hasClientLoad = slowdown > 0
	p.limiter.SetLimit(rate.Limit(r.choosePace(float64(p.limiter.Limit()), achieved, floor, slowdown)))
	p.periodStart, p.periodBodies, p.periodBytes = now, 0, 0
	clear(p.slowdowns)
}

// getMeanSlowdown returns zero if no source reported client work.
func (p *pacer) getMeanSlowdown() (mean float64) {
	for _, slowdown := range p.slowdowns {
		mean += slowdown / float64(len(p.slowdowns))
	}
	return mean
}

// choosePace returns the rate for the next period.
func (r *rebuildState) choosePace(pace, achieved, floor, slowdown float64) float64 {
	// The ceiling keeps the pace near what the disks and the network deliver, so that a cut takes effect at once.
	ceiling := max(2*achieved, initialPace)
	switch load := slowdown / maxSlowdown; {
	case slowdown == 0:
		r.isThrottled, pace = false, 2*pace
	case load > 1:
		r.isThrottled, pace = true, min(pace, 1.25*achieved)*max(1-(load-1)/2, 0.75)
	default:
		// The constant term lets the pace leave the floor quickly once the baseline has followed a burst.
		pace += (pace + initialPace) * (1 - load) / 2
	}
	return max(min(pace, ceiling), floor)
}

func (p *pacer) getStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.periodStart) > idleTimeout {
		return Status{}
	}
	return Status{BytesPerSecond: p.rebuild.bytesPerSecond, BodiesPerSecond: p.rebuild.bodiesPerSecond, IsThrottled: p.rebuild.isThrottled}
}

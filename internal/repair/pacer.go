package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	// maxSlowdown is the rise in client latency that backfill allows itself. The promise is a factor of two.
	maxSlowdown = 1.5
	// initialPace, minPace and minBatchBytes are in bytes per second and bytes.
	initialPace   = 64 << 20
	minPace       = 2 << 20
	minBatchBytes = 128 << 10
	// batchDuration is how much of the pace one fetch takes, so that slow repair also has small bursts.
	batchDuration = 2 * time.Millisecond
	// healDeadline sets the floor of the pace: the largest backlog of a rebuild takes at most this long.
	healDeadline = 8 * time.Minute
	// maxFloorShare is the part of the repair rate up to which the floor overrides client latency.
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

	mutex       sync.Mutex
	periodStart time.Time
	// slowdowns, periodBodies and periodBytes are the observations of the running period.
	slowdowns                 map[cluster.NodeID]float64
	periodBodies, periodBytes float64
	rebuild                   rebuildState
}

// rebuildState is what the pacer has learned since it was last idle.
type rebuildState struct {
	start            time.Time
	peakBacklogBytes int64
	// reference is the slowdown that is not caused by repair, such as that of a burst of client requests.
	reference float64
	// floorPeriodCount counts the consecutive periods at the floor in which the slowdown stayed too high.
	floorPeriodCount                int
	isThrottled, hasBeenThrottled   bool
	bodiesPerSecond, bytesPerSecond float64
}

func newPacer() *pacer {
	return &pacer{limiter: rate.NewLimiter(initialPace, maxBatchBytes), slowdowns: map[cluster.NodeID]float64{}}
}

func (p *pacer) getBatchBytes() int64 {
	return min(max(int64(float64(p.limiter.Limit())*batchDuration.Seconds()), minBatchBytes), maxBatchBytes)
}

func (p *pacer) wait(ctx context.Context, byteCount int64) error {
	for ; byteCount > 0; byteCount -= maxBatchBytes {
		if err := p.limiter.WaitN(ctx, int(min(byteCount, maxBatchBytes))); err != nil {
			return err
		}
	}
	return nil
}

// charge counts a fetch that does not wait, so that the backlog yields to it.
func (p *pacer) charge(byteCount int64) {
	if p.limiter.Tokens() > -maxBatchBytes {
		p.limiter.ReserveN(time.Now(), int(min(byteCount, maxBatchBytes)))
	}
}

func (p *pacer) observeSlowdown(node cluster.NodeID, slowdown float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slowdown > 0 {
		p.slowdowns[node] = slowdown
	}
}

// recordProgress counts stored bodies and, once per period, adjusts the rate.
func (p *pacer) recordProgress(bodyCount int, byteCount, backlogBytes, uploadLimit int64) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.periodStart) > idleTimeout {
		p.periodStart, p.periodBodies, p.periodBytes = now, 0, 0
		p.rebuild = rebuildState{start: now, reference: 1}
		p.limiter.SetLimit(initialPace)
	}
	p.periodBodies, p.periodBytes = p.periodBodies+float64(bodyCount), p.periodBytes+float64(byteCount)
	elapsed := now.Sub(p.periodStart)
	if elapsed < latencyPeriod {
		return
	}
	r := &p.rebuild
	achieved := p.periodBytes / elapsed.Seconds()
	weight := elapsed.Seconds() / max(min(now.Sub(r.start)/2, rateAveragingTime), elapsed).Seconds()
	r.bytesPerSecond += (achieved - r.bytesPerSecond) * weight
	r.bodiesPerSecond += (p.periodBodies/elapsed.Seconds() - r.bodiesPerSecond) * weight
	r.peakBacklogBytes = max(r.peakBacklogBytes, backlogBytes)
	floor := max(min(float64(r.peakBacklogBytes)/healDeadline.Seconds(), float64(uploadLimit)*maxFloorShare), minPace)
	p.limiter.SetLimit(rate.Limit(r.choosePace(float64(p.limiter.Limit()), achieved, floor, p.getMeanSlowdown())))
	p.periodStart, p.periodBodies, p.periodBytes = now, 0, 0
	clear(p.slowdowns)
}

// getMeanSlowdown returns zero if no node reported client work.
func (p *pacer) getMeanSlowdown() (mean float64) {
	for _, slowdown := range p.slowdowns {
		mean += slowdown / float64(len(p.slowdowns))
	}
	return mean
}

// choosePace returns the rate for the next period.
func (r *rebuildState) choosePace(pace, achieved, floor, slowdown float64) float64 {
	const rebasePeriodCount = 5
	if slowdown > 0 && slowdown < r.reference {
		r.reference = max((r.reference+slowdown)/2, 1)
	}
	// The ceiling keeps the pace near what the disks and the network deliver, so that a cut takes effect at once.
	ceiling := max(2*achieved, initialPace)
	switch load := slowdown / (maxSlowdown * r.reference); {
	case slowdown == 0:
		r.isThrottled, pace = false, 2*pace
	case load > 1:
		if r.floorPeriodCount++; pace > floor {
			r.floorPeriodCount = 0
		} else if r.floorPeriodCount >= rebasePeriodCount {
			r.reference = slowdown
		}
		r.isThrottled, r.hasBeenThrottled, pace = true, true, min(pace, achieved)*max(1/load, 0.75)
	case r.hasBeenThrottled:
		r.floorPeriodCount, pace = 0, pace*(1.03+(1-load)/2)
	default:
		pace *= 1.1 + (1 - load)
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

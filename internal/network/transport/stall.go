package transport

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A node is stalled while it sends nothing at all, and another one answers at once. That verdict takes a fraction of the
// time of an examination, and ends with the node's next answer. Its timeout grows with every delay that proves to be
// harmless, so on busy machines the examination decides alone. journal/stalled-nodes.md has the measurements.

const (
	// The timeout of a check is stallFactor times the longest recent delay, and at least minStallTimeout.
	minStallTimeout = 15 * time.Millisecond
	stallFactor     = 2
	// From maxStallTimeout on, no check starts. The probes of examinations still measure the delays.
	maxStallTimeout = saturatedTolerance
	// maxBriefStall is the longest stall that a saturated cluster tolerates. The verdict on a shorter one was premature.
	maxBriefStall = saturatedSilentRoundCount * roundInterval
	// The delay of a probe counts for about probeDelayHalfLife, and a premature verdict for about briefStallHalfLife.
	probeDelayHalfLife = toleranceHalfLife
	briefStallHalfLife = 10 * time.Minute
	// stallStepCount is the number of parts of the timeout. The reference must answer after each.
	stallStepCount = 2
)

// decayingPeak is the maximum of some durations, each of which halves in every halfLife since it was added.
type decayingPeak struct {
	halfLife, value time.Duration
	updateTime      time.Time
}

func (p *decayingPeak) getValue() time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(-float64(time.Since(p.updateTime))/float64(p.halfLife)))
}

func (p *decayingPeak) addSample(sample time.Duration) {
	p.value, p.updateTime = max(p.getValue(), min(sample, maxStallTimeout)), time.Now()
}

// stallDetector holds the checks of all nodes.
type stallDetector struct {
	mutex sync.Mutex
	// checks has a context for each node with an unanswered probe, which ends when the node proves not to be stalled.
	checks                   map[cluster.NodeID]context.Context
	probeDelays, briefStalls decayingPeak
}

func newStallDetector() *stallDetector {
	return &stallDetector{
		checks:      map[cluster.NodeID]context.Context{},
		probeDelays: decayingPeak{halfLife: probeDelayHalfLife}, briefStalls: decayingPeak{halfLife: briefStallHalfLife},
	}
}

// IsStalled reports whether node has sent nothing since a check began, for much longer than any node has recently.
// It is a hint, never a guard.
func (t *Transport) IsStalled(node cluster.NodeID) bool {
	return t.getRemoteNode(node).isStalled()
}

func (r *remoteNode) isStalled() bool { return r.hasStallVerdict.Load() && !r.hasSent.Load() }

// WatchStallCheck returns nil unless node is stalled or may be found so. The channel is closed when that ends.
func (t *Transport) WatchStallCheck(node cluster.NodeID) <-chan struct{} {
	t.stalls.mutex.Lock()
	defer t.stalls.mutex.Unlock()
	if ctx := t.stalls.checks[node]; ctx != nil && ctx.Err() == nil {
		return ctx.Done()
	}
	return nil
}

// startStallCheck probes another node, unless a check of it is running. It does not block.
func (t *Transport) startStallCheck(node cluster.NodeID) {
	// The duration of a handshake says nothing about a stall.
	if node == t.Node() || !t.IsConnected(node, ClassMetadata) {
		return
	}
	d, remote := t.stalls, t.getRemoteNode(node)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	timeout := max(minStallTimeout, stallFactor*max(d.probeDelays.getValue(), d.briefStalls.getValue()))
	if d.checks[node] != nil || timeout >= maxStallTimeout {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	d.checks[node] = ctx
	t.workers.Go(func() {
		var judgement sync.WaitGroup
		judgement.Go(func() {
			if !t.waitForStall(ctx, remote, timeout) {
				cancel()
				return
			}
			remote.hasStallVerdict.Store(true)
			t.metrics.stallVerdicts.Inc()
			t.examiner.getHooks().OnSlowNode(node)
		})
		delay, isAnswered := t.measureExcessDelay(t.ctx, remote)
		cancel()
		judgement.Wait()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if remote.hasStallVerdict.Swap(false) && isAnswered && delay < maxBriefStall {
			d.briefStalls.addSample(delay)
		}
		delete(d.checks, node)
	})
}

// waitForStall reports whether remote has stayed silent for timeout plus its round trip, while a reference has answered.
// Those answers show that neither this process nor its link nor all nodes are delayed.
func (t *Transport) waitForStall(ctx context.Context, remote *remoteNode, timeout time.Duration) bool {
	step := (timeout + remote.updateMinRoundTrip(0)) / stallStepCount
	remote.hasSent.Store(false)
	for range stallStepCount {
		if !async.Sleep(ctx, step) || remote.hasSent.Load() {
			return false
		}
		reference := t.selectStallReference(remote.id)
		if reference == nil {
			return false
		}
		if delay, isAnswered := t.measureExcessDelay(ctx, reference); !isAnswered || delay > timeout/stallStepCount {
			return false
		}
	}
	return !remote.hasSent.Load()
}

// selectStallReference returns the nearest connected reference other than node, or nil.
func (t *Transport) selectStallReference(node cluster.NodeID) (nearest *remoteNode) {
	t.examiner.mutex.Lock()
	references := t.examiner.listReferencesLocked()
	t.examiner.mutex.Unlock()
	for _, id := range references {
		if reference := t.getRemoteNode(id); id != node && !reference.isStalled() && t.IsConnected(id, ClassMetadata) &&
			(nearest == nil || reference.updateMinRoundTrip(0) < nearest.updateMinRoundTrip(0)) {
			nearest = reference
		}
	}
	return nearest
}

// measureExcessDelay returns how much longer a probe of remote takes than its shortest round trip, and records that.
func (t *Transport) measureExcessDelay(ctx context.Context, remote *remoteNode) (delay time.Duration, isAnswered bool) {
	sendTime := time.Now()
	t.metrics.delayProbes.Inc()
	// A refusal, such as that of an overloaded node, is an answer too.
	if _, err := t.Call(ctx, remote.id, ClassMetadata, delayProbeMethod, Message{}); ctx.Err() != nil || errors.Is(err, ErrUnreachable) || errors.Is(err, ErrConnectionLost) {
		return 0, false
	}
	return t.recordProbeDelay(remote, time.Since(sendTime)), true
}

// recordProbeDelay returns how much roundTrip exceeds the shortest one to remote.
func (t *Transport) recordProbeDelay(remote *remoteNode, roundTrip time.Duration) time.Duration {
	delay := roundTrip - remote.updateMinRoundTrip(roundTrip)
	t.stalls.mutex.Lock()
	defer t.stalls.mutex.Unlock()
	t.stalls.probeDelays.addSample(delay)
	return delay
}

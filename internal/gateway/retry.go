package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// retryTimeout bounds one step of a request: a route, the quorum of a chunk, a commit, a query or a chunk read.
	retryTimeout = 10 * time.Second
	// outageRetryTimeout replaces retryTimeout for a shard that has been failing for longer than that,
	// so that its requests do not exhaust the admission of the other shards.
	outageRetryTimeout = time.Second
	minBackoff         = time.Millisecond
	maxBackoff         = 40 * time.Millisecond
	// watchInterval is how often a call without an answer looks for a new leader or new members.
	watchInterval = 200 * time.Millisecond
	// maxLateThreshold bounds Gateway.getLateThreshold, which replaces watchInterval while most calls are slow.
	maxLateThreshold = 1500 * time.Millisecond
)

// retry paces and bounds the attempts of one step on one shard.
type retry struct {
	shard     *shardRouter
	startTime time.Duration
	backoff   time.Duration
}

func (s *shardRouter) newRetry() retry { return retry{shard: s, startTime: s.gateway.getUptime()} }

// recordFailure returns a 503 that names cause once the step has run out of time.
func (r *retry) recordFailure(cause error) error {
	s := r.shard
	now := s.gateway.getUptime()
	if previous := time.Duration(s.lastFailureTime.Swap(int64(now))); previous == 0 || now-previous > outageRetryTimeout {
		s.firstFailureTime.Store(int64(now))
	}
	elapsed, outage := now-r.startTime, now-time.Duration(s.firstFailureTime.Load())
	if elapsed < outageRetryTimeout || elapsed < retryTimeout && outage < retryTimeout {
		s.gateway.metrics.retries.Inc()
		return nil
	}
	s.gateway.metrics.timeouts.Inc()
	return object.ErrServiceUnavailable.WithMessage("Shard %s is unavailable after %s: %v.", s.id, elapsed.Round(time.Millisecond), cause)
}

func (s *shardRouter) recordSuccess() {
	if s.lastFailureTime.Load() != 0 {
		s.lastFailureTime.Store(0)
	}
}

// advanceBackoff returns the pause before the next attempt.
func (r *retry) advanceBackoff() time.Duration {
	r.backoff = min(max(2*r.backoff, minBackoff), maxBackoff)
	return r.backoff
}

// prepareAttempt pauses and refreshes the route after a failure. An error ends the step.
func (r *retry) prepareAttempt(ctx context.Context, cause error) error {
	if err := r.recordFailure(cause); err != nil {
		return err
	}
	if !async.Sleep(ctx, r.advanceBackoff()) {
		return ctx.Err()
	}
	r.shard.refreshRoute(ctx)
	return ctx.Err()
}

// leaderCall makes one attempt on node and returns the refusal and the route of the response.
type leaderCall func(ctx context.Context, node cluster.NodeID) (shardrpc.Refusal, *shardrpc.Route, error)

// callLeader repeats call, following the leadership, until it gets a response that is no refusal.
func (s *shardRouter) callLeader(ctx context.Context, call leaderCall) error {
	retry, wait := s.newRetry(), &leaderWait{shard: s}
	defer wait.end()
	// The handshakes of this call go first.
	defer s.gateway.endpoint.Preconnect()
	if leader := s.getRoute().Leader; s.gateway.needsRelay(leader.Node()) {
		// Its members have probably replaced it.
		s.refreshRoute(ctx)
	}
	for isFirstAttempt := true; ; isFirstAttempt = false {
		if err := ctx.Err(); err != nil {
			return err
		}
		cause := errNoLeader
		if node, relay := s.selectPath(); node != 0 {
			if cause = s.attemptCall(ctx, node, relay, retry.startTime+retryTimeout, wait, call); cause == nil {
				s.lastAnswerTime.Store(int64(s.gateway.getUptime()))
				s.recordSuccess()
				return nil
			}
			if next := s.getLeader(); isFirstAttempt && next != 0 && next != node {
				// The refusal has named the leader, so the second attempt needs neither a pause nor a new route.
				s.gateway.metrics.retries.Inc()
				continue
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		wait.countIfSilent()
		if err := retry.prepareAttempt(ctx, cause); err != nil {
			return err
		}
	}
}

func (s *shardRouter) attemptCall(ctx context.Context, node, relay cluster.NodeID, deadline time.Duration, wait *leaderWait, call leaderCall) error {
	g, startTime := s.gateway, s.gateway.getUptime()
	ctx, stopWatch := g.watchCall(ctx, node, func(ctx context.Context) bool {
		s.examineNode(node)
		if g.getUptime()-startTime >= watchInterval {
			wait.countIfSilent()
		}
		return g.getUptime() >= deadline || s.hasOtherLeader(ctx, node)
	})
	defer stopWatch()
	if relay != 0 {
		ctx = peer.WithRelay(ctx, node, relay)
	}
	refusal, route, err := call(ctx, node)
	if err != nil {
		if relay != 0 {
			s.forgetLeader(node)
		}
		return err
	}
	g.leaderWaits.latency.addSample(min(g.getUptime()-startTime, max(watchInterval, g.getLateThreshold())))
	return s.recordResponse(node, refusal, route)
}

// recordResponse learns from the response of a presumed leader, and converts a refusal to an error.
func (s *shardRouter) recordResponse(node cluster.NodeID, refusal shardrpc.Refusal, route *shardrpc.Route) error {
	s.updateRoute(node, route)
	if refusal == shardrpc.RefusalNone {
		return nil
	}
	s.forgetLeader(node)
	return fmt.Errorf("node %s does not lead the shard", node)
}

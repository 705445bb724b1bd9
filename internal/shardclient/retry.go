package shardclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// RetryTimeout bounds one step of a request: a route, the quorum of a chunk, a commit, a query or a chunk read.
	RetryTimeout = 10 * time.Second
	// OutageRetryTimeout replaces RetryTimeout for a shard that has been failing for longer than that,
	// so that its requests do not exhaust the admission of the other shards.
	OutageRetryTimeout = time.Second
	minBackoff         = time.Millisecond
	MaxBackoff         = 40 * time.Millisecond
	// WatchInterval is how often a call without an answer looks for a new leader or new members.
	WatchInterval = 200 * time.Millisecond
	// minLateThreshold and maxLateThreshold bound Client.GetLateThreshold, which replaces WatchInterval while most calls are slow.
	minLateThreshold = 10 * time.Millisecond
	maxLateThreshold = 1500 * time.Millisecond
)

// Retry paces and bounds the attempts of one step on one target.
type Retry struct {
	client    *Client
	target    Target
	startTime time.Duration
	backoff   time.Duration
}

// NewRetry starts the timeout of a step on target.
func (c *Client) NewRetry(target Target) Retry {
	return Retry{client: c, target: target, startTime: c.GetUptime()}
}

// GetStartTime returns the value of Client.GetUptime at the start of the step.
func (r *Retry) GetStartTime() time.Duration { return r.startTime }

// RecordFailure returns a 503 that names cause once the step has run out of time.
func (r *Retry) RecordFailure(cause error) error {
	s := r.client.Resolve(r.target)
	now := s.client.GetUptime()
	elapsed, outage := now-r.startTime, s.extendOutage(now)
	if elapsed < OutageRetryTimeout || elapsed < RetryTimeout && outage < RetryTimeout {
		s.client.metrics.retries.Inc()
		return nil
	}
	s.client.metrics.timeouts.Inc()
	return object.ErrServiceUnavailable.WithMessage("Shard %s is unavailable after %s: %v.%s", s.id, elapsed.Round(time.Millisecond), cause, s.describeStartupWait())
}

// extendOutage records a failure at now, and returns how long the shard has been failing.
func (s *Router) extendOutage(now time.Duration) time.Duration {
	if previous := time.Duration(s.lastFailureTime.Load()); previous == 0 || now-previous > OutageRetryTimeout {
		s.firstFailureTime.Store(int64(now))
	}
	// A concurrent failure that reads this value must not read the start of an earlier outage, so it is stored last.
	s.lastFailureTime.Store(int64(now))
	return now - time.Duration(s.firstFailureTime.Load())
}

// describeStartupWait returns the sentences that name the remedy if a replica waits for an absent node, or "".
func (s *Router) describeStartupWait() string {
	if nodes := s.awaitedNodes.Load(); nodes != nil {
		for _, id := range *nodes {
			if node := s.client.maps.GetMap().Nodes[id]; node != nil && s.client.IsSuspected(id) {
				return fmt.Sprintf(" A replica's start-up check waits for %[1]s. If that node cannot return, an operator must run `kavrel node skip %[1]s`.", node.Name)
			}
		}
	}
	return ""
}

func (s *Router) recordSuccess() {
	if s.lastFailureTime.Load() != 0 {
		s.lastFailureTime.Store(0)
		s.awaitedNodes.Store(nil)
	}
}

// AdvanceBackoff returns the pause before the next attempt.
func (r *Retry) AdvanceBackoff() time.Duration {
	r.backoff = min(max(2*r.backoff, minBackoff), MaxBackoff)
	return r.backoff
}

// PrepareAttempt pauses and refreshes the route after a failure. An error ends the step.
func (r *Retry) PrepareAttempt(ctx context.Context, cause error) error {
	if err := r.RecordFailure(cause); err != nil {
		return err
	}
	if !async.Sleep(ctx, r.AdvanceBackoff()) {
		return ctx.Err()
	}
	r.client.Resolve(r.target).RefreshRoute(ctx)
	return ctx.Err()
}

// leaderCall makes one attempt on node, the presumed leader of the shard of router, and returns the refusal and the route of the response.
type leaderCall func(ctx context.Context, router *Router, node cluster.NodeID) (shardrpc.Refusal, *shardrpc.Route, error)

// callLeader repeats call until it gets a response that is no refusal. Each attempt follows the map and the leadership.
func (c *Client) callLeader(ctx context.Context, target Target, call leaderCall) error {
	if err := c.checkTarget(target); err != nil {
		return err
	}
	s, retry, wait := c.Resolve(target), c.NewRetry(target), &leaderWait{waits: &c.leaderWaits}
	defer wait.end()
	// The handshakes of this call go first.
	defer s.client.endpoint.Preconnect()
	if leader := s.GetRoute().Leader; s.client.needsRelay(leader.Node()) {
		// Its members have probably replaced it.
		s.RefreshRoute(ctx)
	}
	var previousCause error
	for isFirstAttempt := true; ; s, isFirstAttempt = c.Resolve(target), false {
		if err := ctx.Err(); err != nil {
			return err
		}
		cause := errNoLeader
		if node, relay := s.selectPath(); node != 0 {
			if cause = s.attemptCall(ctx, node, relay, retry.startTime+RetryTimeout, wait, call); cause == nil {
				s.lastAnswerTime.Store(int64(s.client.GetUptime()))
				s.recordSuccess()
				return nil
			}
			if errors.Is(cause, object.ErrRequestAbandoned) {
				return cause
			}
			if errors.Is(cause, object.ErrWrongShard) {
				if isMoved, err := c.followSplit(ctx, target, s); err != nil {
					return err
				} else if isMoved {
					continue
				}
			}
			if next := s.GetLeader(); isFirstAttempt && next != 0 && next != node {
				// The refusal has named the leader, so the second attempt needs neither a pause nor a new route.
				s.client.metrics.retries.Inc()
				continue
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if previousCause != nil && errors.Is(cause, context.Canceled) {
			// The watch ended this attempt, which says less about the shard than the previous failure.
			cause = previousCause
		}
		previousCause = cause
		wait.countIfSilent(s)
		if err := retry.PrepareAttempt(ctx, cause); err != nil {
			return err
		}
	}
}

func (s *Router) attemptCall(ctx context.Context, node, relay cluster.NodeID, deadline time.Duration, wait *leaderWait, call leaderCall) error {
	c, startTime := s.client, s.client.GetUptime()
	ctx, stopWatch := c.watchCall(ctx, node, func(ctx context.Context) bool {
		s.ExamineNode(node)
		if c.GetUptime()-startTime >= WatchInterval {
			wait.countIfSilent(s)
		}
		return c.GetUptime() >= deadline || s.hasOtherLeader(ctx, node)
	})
	defer stopWatch()
	if relay != 0 {
		ctx = peer.WithRelay(ctx, node, relay)
	}
	refusal, route, err := call(ctx, s, node)
	if err != nil {
		if relay != 0 {
			s.forgetLeader(node)
		}
		return err
	}
	c.leaderWaits.latency.AddSample(min(c.GetUptime()-startTime, max(WatchInterval, c.GetLateThreshold())))
	return s.recordResponse(node, refusal, route)
}

// recordResponse learns from the response of a presumed leader, and converts a refusal to an error.
func (s *Router) recordResponse(node cluster.NodeID, refusal shardrpc.Refusal, route *shardrpc.Route) error {
	s.UpdateRoute(node, route)
	if refusal == shardrpc.RefusalNone {
		return nil
	}
	s.forgetLeader(node)
	return fmt.Errorf("node %s does not lead the shard", node)
}

package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/replica"
)

const (
	// A read is hedged after minHedgeDelay plus hedgeFactor times the usual latency, so overload adds few hedges.
	minHedgeDelay = 5 * time.Millisecond
	hedgeFactor   = 3
	// hedgeBytesPerSecond adds the transfer time of a large chunk to that delay.
	hedgeBytesPerSecond = 200 << 20
	// roundTripResolution is the difference in round-trip time below which sources count as equally near.
	roundTripResolution = 5 * time.Millisecond
)

// smoothedDuration is an exponentially weighted moving average. Concurrent samples may be lost.
type smoothedDuration struct{ nanoseconds atomic.Int64 }

func (s *smoothedDuration) getValue() time.Duration { return time.Duration(s.nanoseconds.Load()) }

func (s *smoothedDuration) addSample(sample time.Duration) {
	current := s.getValue()
	s.nanoseconds.Store(int64(current + (sample-current)/16))
}

// fetchBody returns the verified body of reference from any host of shard or any of holders.
func (g *Gateway) fetchBody(ctx context.Context, shard *shardRouter, reference chunk.Reference, holders []cluster.ReplicaID) (*buffer.Buffer, error) {
	retry := shard.newRetry()
	for isRouteRefreshed := false; ; isRouteRefreshed = true {
		body, err := g.fetchFromSources(ctx, shard.id, reference, g.rankSources(shard, holders), retry.startTime+retryTimeout)
		if err == nil {
			return body, nil
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if isRouteRefreshed && isBodyRefusal(err) {
			g.metrics.unreadableChunks.Inc()
			if errors.Is(err, chunk.ErrUnreadable) {
				return nil, object.ErrServiceUnavailable.WithMessage("The remaining copies of chunk %s of shard %s cannot be read now.", reference.ID, shard.id)
			}
			return nil, object.ErrServiceUnavailable.WithMessage("No replica of shard %s has a good copy of chunk %s.", shard.id, reference.ID)
		}
		if err := retry.prepareAttempt(ctx, err); err != nil {
			return nil, err
		}
	}
}

// isBodyRefusal reports whether err is the answer of a source that cannot supply a good copy.
func isBodyRefusal(err error) bool {
	return errors.Is(err, chunk.ErrMissing) || errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrUnreadable)
}

// rankSources orders the hosts: this node, voters by distance, other hosts, suspected nodes. Ties are random.
func (g *Gateway) rankSources(shard *shardRouter, holders []cluster.ReplicaID) []cluster.NodeID {
	membership := shard.getRoute().Membership
	getRank := func(node cluster.NodeID) time.Duration {
		switch member := membership.FindMember(node); {
		case member != 0 && node == g.endpoint.Node():
			return -1
		case g.isSuspected(node):
			return 2 * retryTimeout
		case !membership.IsVoter(member):
			return retryTimeout
		}
		return g.endpoint.GetRoundTripTime(node).Truncate(roundTripResolution)
	}
	sources := shard.listHosts(holders)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	slices.SortStableFunc(sources, func(a, b cluster.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return sources
}

// fetchFromSources asks the sources in order, continuing with the next when one fails or is slow. Its error satisfies isBodyRefusal
// only if that of every source does, and is then chunk.ErrUnreadable if any of them is.
func (g *Gateway) fetchFromSources(
	ctx context.Context, shard cluster.GroupID, reference chunk.Reference, sources []cluster.NodeID, deadline time.Duration,
) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		body *buffer.Buffer
		err  error
	}
	outcomes := make(chan outcome)
	hedgeDelay := minHedgeDelay + hedgeFactor*g.fetchLatency.getValue() + time.Duration(reference.Size)*time.Second/hedgeBytesPerSecond
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	failure := chunk.ErrMissing
	for pendingCount := 0; len(sources) > 0 || pendingCount > 0; {
		if len(sources) > 0 {
			node := sources[0]
			sources, pendingCount = sources[1:], pendingCount+1
			g.tasks.start(func() {
				body, err := g.readBody(ctx, shard, node, reference)
				select {
				case outcomes <- outcome{body, err}:
				case <-ctx.Done():
					body.Release()
				}
			})
		}
		if len(sources) > 0 {
			timer.Reset(hedgeDelay)
		} else {
			timer.Reset(max(deadline-g.getUptime(), hedgeDelay))
		}
		select {
		case result := <-outcomes:
			if pendingCount--; result.err == nil {
				return result.body, nil
			}
			if isBodyRefusal(failure) && (!errors.Is(failure, chunk.ErrUnreadable) || !isBodyRefusal(result.err)) {
				failure = result.err
			}
		case <-timer.C:
			if len(sources) == 0 {
				return nil, fmt.Errorf("read chunk %s: %w", reference.ID, context.DeadlineExceeded)
			}
			g.metrics.hedges.Inc()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, failure
}

func (g *Gateway) readBody(ctx context.Context, shard cluster.GroupID, node cluster.NodeID, reference chunk.Reference) (*buffer.Buffer, error) {
	startTime := time.Now()
	response, bodies, err := replica.ReadBody.CallWithBodies(ctx, g.endpoint, node, &replica.BodyRequest{Shard: shard, ID: reference.ID})
	if err != nil {
		return nil, err
	}
	defer buffer.ReleaseAll(bodies)
	if response.Refusal == replica.RefusalUnreadableBody {
		return nil, chunk.ErrUnreadable
	}
	if len(bodies) == 0 {
		return nil, chunk.ErrMissing
	}
	if err := g.verifyBody(shard, node, reference, bodies[0]); err != nil {
		return nil, err
	}
	// The sample excludes the wait before a hedge, which would otherwise lengthen every later wait.
	g.fetchLatency.addSample(time.Since(startTime))
	return bodies[0].Retain(), nil
}

// verifyBody checks the copy that node sent, and tells node in the background if it is bad.
func (g *Gateway) verifyBody(shard cluster.GroupID, node cluster.NodeID, reference chunk.Reference, body *buffer.Buffer) error {
	err := reference.Verify(body.Bytes())
	if err != nil {
		g.metrics.badBodies.Inc()
		g.tasks.start(func() {
			ctx, cancel := context.WithTimeout(g.tasks.ctx, retryTimeout)
			defer cancel()
			_, reportError := replica.ReportBadBody.Call(ctx, g.endpoint, node, &replica.BodyRequest{Shard: shard, ID: reference.ID})
			g.logger.Warn("replica sent a bad body", "shard", shard, "holder", node, "error", errors.Join(err, reportError))
		})
	}
	return err
}

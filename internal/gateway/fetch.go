package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// bodyRead describes a read from any replica.
type bodyRead struct {
	reference chunk.Reference
	// location is a hint, which is zero unless the chunk was coded at its lookup.
	location chunk.Location
	// ranges is nil for the whole body.
	ranges []chunk.Range
	// holders may have the body in addition to the hosts of the shard.
	holders []cluster.ReplicaID
	// preferredSource, unless zero, is asked first among equally near sources, so that its disk reads sequentially.
	preferredSource cluster.NodeID
	// isBackground makes the read yield to those of clients.
	isBackground bool
	// verify checks the answer of one source, which has at least one body. It borrows bodies, and may run concurrently.
	verify func(bodies []*buffer.Buffer) (readResult, error)
}

func (r *bodyRead) getSize() (size int) {
	for _, part := range r.ranges {
		size += part.End - part.Start
	}
	return cmp.Or(size, int(r.reference.Size))
}

// readResult is a verified answer.
type readResult struct {
	pieces []*buffer.Buffer
	// opener, unless nil, verifies every block of the chunk.
	opener *chunk.Opener
	source cluster.NodeID
}

// fetchBody returns the verified, stored bytes of a whole body. read has neither ranges nor verify.
func (g *Gateway) fetchBody(ctx context.Context, target shardclient.Target, read bodyRead) (*buffer.Buffer, error) {
	read.verify = func(bodies []*buffer.Buffer) (readResult, error) {
		if err := read.reference.Verify(bodies[0].Bytes()); err != nil {
			return readResult{}, err
		}
		return readResult{pieces: []*buffer.Buffer{bodies[0].Retain()}}, nil
	}
	result, err := g.fetchVerified(ctx, target, &read)
	if err != nil {
		return nil, err
	}
	return result.pieces[0], nil
}

// fetchVerified returns the first answer to read that passes its verification.
func (g *Gateway) fetchVerified(ctx context.Context, target shardclient.Target, read *bodyRead) (readResult, error) {
	if read.location.IsCoded() {
		if result, err := g.fetchCoded(ctx, target, read); !errors.Is(err, fragments.ErrNotCoded) {
			return result, err
		}
	}
	retry, reference := g.shards.NewRetry(target), &read.reference
	for isRouteRefreshed := false; ; isRouteRefreshed = true {
		router := g.shards.Resolve(target)
		result, err := g.fetchFromSources(ctx, router, read, router.RankSources(read.holders, read.preferredSource), retry.GetStartTime()+shardclient.RetryTimeout)
		if err == nil {
			return result, nil
		}
		if ctx.Err() != nil {
			return readResult{}, ctx.Err()
		}
		if g.mayBeCoded(router.GetShard(), err) {
			if result, err := g.fetchCoded(ctx, target, read); !errors.Is(err, fragments.ErrNotCoded) {
				return result, err
			}
		}
		if isRouteRefreshed && isBodyRefusal(err) && g.shards.Resolve(target) == router {
			g.metrics.unreadableChunks.Inc()
			if errors.Is(err, chunk.ErrUnreadable) {
				return readResult{}, object.ErrServiceUnavailable.WithMessage("The remaining copies of chunk %s of shard %s cannot be read now.", reference.ID, router.GetShard())
			}
			return readResult{}, object.ErrServiceUnavailable.WithMessage("No replica of shard %s has a good copy of chunk %s.", router.GetShard(), reference.ID)
		}
		if err := retry.PrepareAttempt(ctx, err); err != nil {
			return readResult{}, err
		}
	}
}

// isBodyRefusal reports whether err is the answer of a source that cannot supply a good copy.
func isBodyRefusal(err error) bool {
	return errors.Is(err, chunk.ErrMissing) || errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, chunk.ErrUnreadable)
}

// fetchFromSources asks the sources in order, continuing with the next when one fails or is slow. Its error satisfies isBodyRefusal
// only if that of every source does, and is then chunk.ErrUnreadable if any of them is.
func (g *Gateway) fetchFromSources(
	ctx context.Context, router *shardclient.Router, read *bodyRead, sources []cluster.NodeID, deadline time.Duration,
) (readResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		readResult
		err     error
		latency time.Duration
	}
	outcomes := make(chan outcome)
	hedgeDelay := g.hedges.getDelay(read.getSize())
	if read.isBackground {
		hedgeDelay = backgroundHedgeDelay
	}
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	failure := chunk.ErrMissing
	var lastSource cluster.NodeID
	for pendingCount := 0; len(sources) > 0 || pendingCount > 0; {
		sourceTimeout := hedgeDelay
		if len(sources) > 0 {
			node := sources[0]
			sources, lastSource, pendingCount = sources[1:], node, pendingCount+1
			if !g.endpoint.IsConnected(node, shardrpc.ReadBody.Class) {
				sourceTimeout += hedgeHandshakeDelay
			}
			g.tasks.Go(func() {
				startTime := time.Now()
				result, err := g.readBody(ctx, router.GetShard(), node, read)
				select {
				case outcomes <- outcome{result, err, time.Since(startTime)}:
				case <-ctx.Done():
					buffer.ReleaseAll(result.pieces)
				}
			})
		}
		if len(sources) > 0 {
			timer.Reset(sourceTimeout)
		} else {
			timer.Reset(max(deadline-g.shards.GetUptime(), hedgeDelay))
		}
		select {
		case result := <-outcomes:
			if pendingCount--; result.err == nil {
				if !read.isBackground {
					g.hedges.recordRead(result.latency, result.source != lastSource)
				}
				return result.readResult, nil
			}
			if isBodyRefusal(failure) && (!errors.Is(failure, chunk.ErrUnreadable) || !isBodyRefusal(result.err)) {
				failure = result.err
			}
		case <-timer.C:
			if len(sources) == 0 {
				return readResult{}, fmt.Errorf("read chunk %s: %w", read.reference.ID, context.DeadlineExceeded)
			}
			g.metrics.hedges.Inc()
			router.ExamineNode(lastSource)
		case <-ctx.Done():
			return readResult{}, ctx.Err()
		}
	}
	return readResult{}, failure
}

func (g *Gateway) readBody(ctx context.Context, shard cluster.GroupID, node cluster.NodeID, read *bodyRead) (readResult, error) {
	response, bodies, err := shardrpc.ReadBody.CallWithBodies(ctx, g.endpoint, node, &shardrpc.ReadRequest{
		Shard: shard, ID: read.reference.ID, Ranges: read.ranges, IsSealed: read.reference.IsSealed(), IsBackground: read.isBackground,
	})
	if err != nil {
		return readResult{}, err
	}
	defer buffer.ReleaseAll(bodies)
	if response.Refusal == shardrpc.RefusalUnreadableBody {
		return readResult{}, chunk.ErrUnreadable
	}
	if len(bodies) == 0 {
		return readResult{}, chunk.ErrMissing
	}
	result, err := read.verify(bodies)
	if err != nil {
		g.reportBadBody(shard, node, read.reference.ID, err)
		return readResult{}, err
	}
	result.source = node
	return result, nil
}

// reportBadBody tells node in the background that its copy has failed verification with cause.
func (g *Gateway) reportBadBody(shard cluster.GroupID, node cluster.NodeID, id chunk.ID, cause error) {
	g.metrics.badBodies.Inc()
	g.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(g.tasks.Context(), shardclient.RetryTimeout)
		defer cancel()
		_, err := shardrpc.ReportBadBody.Call(ctx, g.endpoint, node, &shardrpc.BodyRequest{Shard: shard, ID: id})
		g.logger.Warn("replica sent a bad body", "shard", shard, "holder", node, "error", errors.Join(cause, err))
	})
}

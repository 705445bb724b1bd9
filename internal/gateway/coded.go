package gateway

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// mayBeCoded reports whether a chunk that the replicas of shard have failed to supply with failure may have been coded
// since its lookup. This node's map may be too old to have the holders, so a refusal of all replicas suffices.
func (g *Gateway) mayBeCoded(shard cluster.GroupID, failure error) bool {
	m := g.GetMap()
	return g.fragments != nil && m.ClusterVersion >= cluster.Version5 && (isBodyRefusal(failure) || len(m.GetPlacement(shard).HolderSets) > 0)
}

// fetchCoded is fetchVerified from the chunk's stripe. The error is fragments.ErrNotCoded if the chunk has none.
func (g *Gateway) fetchCoded(ctx context.Context, target shardclient.Target, read *bodyRead) (result readResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, shardclient.RetryTimeout)
	defer cancel()
	coded := &fragments.ChunkRead{
		Shard: g.shards.Resolve(target).GetShard(), Reference: read.reference, Location: read.location, Ranges: read.ranges,
		Priority: fragments.PriorityClient,
		// A hedge reads K fragments, so it waits longer than one for a copy.
		HedgeDelay: 2 * g.hedges.getDelay(read.getSize()),
		FindStripe: func(ctx context.Context) (*object.QueryResult, error) {
			result, err := g.shards.Query(ctx, target, &object.Query{ChunkStripe: &read.reference.ID})
			if err == nil && result.Error.Is(object.ErrContentCollected) {
				return nil, fragments.ErrNotCoded
			}
			return result, err
		},
		Verify: func(bodies []*buffer.Buffer) (err error) {
			result, err = read.verify(bodies)
			return err
		},
	}
	if read.isBackground {
		coded.Priority, coded.HedgeDelay = fragments.PriorityBackgroundRead, backgroundHedgeDelay
	}
	startTime := g.shards.GetUptime()
	if err = g.fragments.ReadChunk(ctx, coded); errors.Is(err, erasure.ErrTooFewFragments) {
		// The holders may have moved, or the chunk have been coded again, during the read.
		if _, syncErr := g.control.SyncMap(ctx); syncErr != nil {
			g.logger.Debug("refresh the holders of a stripe", "error", syncErr)
		}
		coded.Shard = g.shards.Resolve(target).GetShard()
		err = g.fragments.ReadChunk(ctx, coded)
	}
	switch {
	case err == nil:
		if result.source = coded.Source; coded.Source != 0 && !read.isBackground {
			g.hedges.recordRead(g.shards.GetUptime()-startTime, false)
		}
	case errors.Is(err, erasure.ErrTooFewFragments), errors.Is(err, context.DeadlineExceeded):
		g.metrics.unreadableChunks.Inc()
		err = object.ErrServiceUnavailable.WithMessage("Too few fragments of chunk %s of shard %s can be read now.", read.reference.ID, coded.Shard)
	}
	return result, err
}

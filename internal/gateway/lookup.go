package gateway

import (
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const hintSlotCount = 32 << 10

// lookupKey is equal for Get queries that have the same answer.
type lookupKey struct {
	bucket          cluster.BucketID
	revision        uint64
	key             string
	versionID       object.VersionID
	byteRange       object.Range
	partNumber      int
	hasRange        bool
	isHead          bool
	includesUpdates bool
	// caller is zero in the key of a hint.
	caller object.Caller
}

func newLookupKey(query *object.Query) lookupKey {
	get := query.Get
	key := lookupKey{
		bucket: query.Bucket, revision: query.BucketRevision, key: query.Key,
		versionID: get.VersionID, partNumber: get.PartNumber, isHead: get.IsHead, includesUpdates: get.IncludesUpdates,
	}
	if get.Range != nil {
		key.hasRange, key.byteRange = true, *get.Range
	}
	return key
}

// lookupHints predicts the first window of a lookup. A wrong prediction costs a transfer, never correctness.
type lookupHints struct {
	seed maphash.Seed
	// slots is a direct-mapped table from a lookup to the first block of its latest result.
	slots [hintSlotCount]atomic.Pointer[contentPosition]
	// readSize is a slowly decaying maximum of the sizes of first reads.
	readSize atomic.Int64
}

func newLookupHints() *lookupHints { return &lookupHints{seed: maphash.MakeSeed()} }

func (h *lookupHints) getSlot(key lookupKey) *atomic.Pointer[contentPosition] {
	return &h.slots[maphash.Comparable(h.seed, key)%hintSlotCount]
}

func (h *lookupHints) recordWindow(slot *atomic.Pointer[contentPosition], window *chunk.Window) {
	if previous, position := slot.Load(), getStartPosition(window); previous == nil || *previous != position {
		slot.Store(new(position))
	}
	size, previous := int64(window.GetSize()), h.readSize.Load()
	if !window.Reference.IsSealed() {
		size = int64(window.Reference.Size)
	}
	if size = max(size, previous-previous/16); size != previous {
		h.readSize.Store(size)
	}
}

// lookUpVersion runs a Get query. d, unless nil, may receive the result's first window.
// Concurrent equal queries share one that starts after they arrived.
func (g *Gateway) lookUpVersion(ctx context.Context, target shardclient.Target, query *object.Query, d *download) (*object.QueryResult, error) {
	key := newLookupKey(query)
	slot := g.hints.getSlot(key)
	// No query checks the expiry, so the sessions of one key share their lookups.
	key.caller = query.Caller
	key.caller.ExpiresUnixMilli = 0
	return g.lookups.Call(ctx, key, func(ctx context.Context, isShared bool) (*object.QueryResult, error) {
		var answer shardclient.QueryAnswer
		var err error
		if expectedSize := int(g.hints.readSize.Load()); !isShared && d != nil && !key.isHead && expectedSize > 0 &&
			g.shards.Resolve(target).GetLikelyMembership().FindMember(g.endpoint.Node()) == 0 && g.windowMemory.tryReserve(expectedSize, prefetchLimit) {
			defer g.windowMemory.release(expectedSize)
			answer, err = g.queryWithOptionalBody(ctx, target, query, slot.Load())
		} else {
			answer.Result, err = g.shards.Query(ctx, target, query)
		}
		defer buffer.ReleaseAll(answer.Bodies)
		if err != nil || len(answer.Result.Extents) == 0 {
			return answer.Result, err
		}
		window := answer.Result.GetFirstWindow()
		g.hints.recordWindow(slot, &window)
		if len(answer.Bodies) > 0 && window.CanAccompanyQuery() {
			d.acceptFirstWindow(&answer, &window)
		}
		return answer.Result, nil
	})
}

// acceptFirstWindow verifies the bodies that came with a lookup. If they are bad, the download reads them elsewhere.
func (d *download) acceptFirstWindow(answer *shardclient.QueryAnswer, window *chunk.Window) {
	g := d.gateway
	result, err := planWindowRead(*window, nil).openBodies(answer.Bodies)
	if err != nil {
		g.reportBadBody(answer.Shard, answer.Node, window.Reference.ID, err)
		return
	}
	g.cache.addWindow(window, result)
	if !g.windowMemory.tryReserve(window.GetSize(), multiBlockLimit) {
		buffer.ReleaseAll(result.pieces)
		return
	}
	g.metrics.cacheMisses.Inc()
	result.source = answer.Node
	d.addWindow(&answer.Result.Extents[0], window, true).readResult = result
}

// queryWithOptionalBody repeats a slow QueryWithBody as a Query, so that another replica can supply the body.
// hint, unless nil, is the predicted start of the result.
func (g *Gateway) queryWithOptionalBody(ctx context.Context, target shardclient.Target, query *object.Query, hint *contentPosition) (shardclient.QueryAnswer, error) {
	var cachedChunk *chunk.ID
	if hint != nil && g.cache.hasBlock(*hint) {
		cachedChunk = &hint.id
	}
	bodyContext, cancel := context.WithTimeout(ctx, g.hedges.getDelay(int(g.hints.readSize.Load()))+hedgeFactor*g.shards.GetLeaderLatency())
	defer cancel()
	if answer, err := g.shards.QueryWithBody(bodyContext, target, query, cachedChunk); err == nil || bodyContext.Err() == nil {
		return answer, err
	}
	result, err := g.shards.Query(ctx, target, query)
	return shardclient.QueryAnswer{Result: result}, err
}

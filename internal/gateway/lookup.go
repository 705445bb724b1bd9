package gateway

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/replica"
)

const (
	hintSlotCount = 32 << 10
	// queryWithBodyTimeout bounds the wait for a leader whose body disk hangs while its Raft group works.
	queryWithBodyTimeout = time.Second
)

// lookupKey is equal for Get queries that have the same answer.
type lookupKey struct {
	bucket     cluster.BucketID
	revision   uint64
	key        string
	versionID  object.VersionID
	byteRange  object.Range
	partNumber int
	hasRange   bool
	isHead     bool
}

func newLookupKey(query *object.Query) lookupKey {
	get := query.Get
	key := lookupKey{
		bucket: query.Bucket, revision: query.BucketRevision, key: query.Key,
		versionID: get.VersionID, partNumber: get.PartNumber, isHead: get.IsHead,
	}
	if get.Range != nil {
		key.hasRange, key.byteRange = true, *get.Range
	}
	return key
}

// lookupHints predicts the first chunk of a lookup. A wrong prediction costs a transfer, never correctness.
type lookupHints struct {
	seed maphash.Seed
	// slots is a direct-mapped table from a lookup to the first chunk of its latest result.
	slots [hintSlotCount]atomic.Pointer[chunk.ID]
	// chunkSize is a slowly decaying maximum of the sizes of first chunks.
	chunkSize atomic.Int64
}

func newLookupHints() *lookupHints { return &lookupHints{seed: maphash.MakeSeed()} }

func (h *lookupHints) getSlot(key lookupKey) *atomic.Pointer[chunk.ID] {
	return &h.slots[maphash.Comparable(h.seed, key)%hintSlotCount]
}

func (h *lookupHints) recordChunk(slot *atomic.Pointer[chunk.ID], reference chunk.Reference) {
	if previous := slot.Load(); previous == nil || *previous != reference.ID {
		slot.Store(new(reference.ID))
	}
	previous := h.chunkSize.Load()
	if size := max(int64(reference.Size), previous-previous/16); size != previous {
		h.chunkSize.Store(size)
	}
}

// lookUpVersion runs a Get query. memory is nil or empty, and may receive the result's first chunk, verified.
// Concurrent equal queries share one that starts after they arrived.
func (g *Gateway) lookUpVersion(ctx context.Context, shard *shardRouter, query *object.Query, memory *reservation) (*object.QueryResult, error) {
	key := newLookupKey(query)
	return g.lookups.call(ctx, key, func(ctx context.Context, isShared bool) (*object.QueryResult, error) {
		method, request, slot := replica.Query, &replica.QueryRequest{Shard: shard.id, Query: query}, g.hints.getSlot(key)
		expectedSize := int(g.hints.chunkSize.Load())
		if !isShared && memory != nil && !key.isHead && expectedSize > 0 &&
			shard.getRoute().Membership.FindMember(g.endpoint.Node()) == 0 && memory.tryPin(expectedSize) {
			method = replica.QueryWithBody
			if id := slot.Load(); id != nil && g.cache.hasBody(*id) {
				request.CachedChunk = id
			}
		}
		answer, err := shard.queryLeaderOrOmitBody(ctx, method, request)
		defer buffer.ReleaseAll(answer.bodies)
		if method == replica.QueryWithBody {
			memory.release()
		}
		if err != nil || len(answer.result.Extents) == 0 {
			return answer.result, err
		}
		reference := answer.result.Extents[0].Reference
		g.hints.recordChunk(slot, reference)
		if len(answer.bodies) > 0 && g.verifyBody(shard.id, answer.node, reference, answer.bodies[0]) == nil {
			g.cache.addBody(reference.ID, answer.bodies[0])
			if memory.tryPin(int(reference.Size)) {
				g.metrics.cacheMisses.Inc()
				memory.body = answer.bodies[0].Retain()
			}
		}
		return answer.result, nil
	})
}

// queryLeaderOrOmitBody repeats a slow QueryWithBody as a Query, so that another replica can supply the body.
func (s *shardRouter) queryLeaderOrOmitBody(
	ctx context.Context, method peer.Method[replica.QueryRequest, replica.QueryResponse], request *replica.QueryRequest,
) (queryAnswer, error) {
	if method == replica.QueryWithBody {
		bodyContext, cancel := context.WithTimeout(ctx, queryWithBodyTimeout)
		defer cancel()
		if answer, err := s.queryLeader(bodyContext, method, request); err == nil || bodyContext.Err() == nil {
			return answer, err
		}
	}
	return s.queryLeader(ctx, replica.Query, request)
}

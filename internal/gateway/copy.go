package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	// One copy transfers between these numbers of chunks at once, in at most 1/copyMemoryDivisor of the chunk memory.
	minCopyChunkCount, maxCopyChunkCount = 2, 16
	copyMemoryDivisor                    = 4
	// A chunk that takes slowCopyDuration halves that number, so that a slow link or disk causes no timeout.
	slowCopyDuration = shardclient.RetryTimeout / 10
)

// copyWindow bounds the chunks of one copy that are in flight. Each of them sends its duration to finished.
type copyWindow struct {
	runningCount, limit int
	finished            chan time.Duration
}

func (w *copyWindow) admitChunk() {
	for ; w.runningCount >= w.limit; w.runningCount-- {
		if <-w.finished < slowCopyDuration {
			w.limit = min(w.limit+1, cap(w.finished))
		} else {
			w.limit = max(w.limit/2, minCopyChunkCount)
		}
	}
	w.runningCount++
}

// copyContent stores the bodies of source under new IDs and commits u.command. A sealed body keeps its bytes and its key.
// It is copied whole, so that key opens nothing that the copy does not contain.
func (u *upload) copyContent(ctx context.Context, source *object.StoredContent) (*object.Result, error) {
	if u.bucket.ID == 0 {
		return nil, object.ErrNoSuchBucket
	}
	if err := u.checkSpace(ctx, source.Result.Length); err != nil {
		return nil, err
	}
	g, sourceTarget := u.gateway, shardclient.SelectKey(source.Bucket, source.Key)
	chunkCount := min(g.writes.Memory.GetCapacity()/copyMemoryDivisor/int64(g.GetMap().ChunkSize), maxCopyChunkCount)
	window := &copyWindow{limit: minCopyChunkCount, finished: make(chan time.Duration, max(chunkCount, minCopyChunkCount))}
	err := u.commitInOrder(ctx, maxCopyChunkCount, func(ctx context.Context, pending chan<- pendingChunk) (err error) {
		for extents, offset := source.Result.Extents, int64(0); offset < source.Result.Length && ctx.Err() == nil; extents = extents[1:] {
			if len(extents) == 0 {
				if extents, err = g.queryExtents(ctx, source.Bucket, source.Key, source.Result, offset); err != nil {
					return err
				}
			}
			if extents[0].Offset != offset {
				return fmt.Errorf("extent of key %q starts at offset %d, expected %d", source.Key, extents[0].Offset, offset)
			}
			pending <- u.startChunkCopy(ctx, window, sourceTarget, &extents[0])
			offset = extents[0].GetEnd()
		}
		return nil
	})
	if err == nil {
		err = source.PrepareCommit()
	}
	if err != nil {
		return nil, err
	}
	u.completeCall(nil, true)
	return u.commitLastChunk(ctx, &bodyStore{})
}

func (u *upload) startChunkCopy(ctx context.Context, window *copyWindow, source shardclient.Target, extent *object.Extent) pendingChunk {
	window.admitChunk()
	var stored storedChunk
	g, target, result := u.gateway, u.target, make(chan error, 1)
	g.tasks.Go(func() {
		var err error
		startTime := time.Now()
		stored, err = g.copyChunk(ctx, source, target, extent)
		window.finished <- time.Since(startTime)
		result <- err
	})
	return func(context.Context) (storedChunk, error) {
		err := <-result
		return stored, err
	}
}

// copyChunk verifies the body of extent, seals it if it has format 1, and stores it on a quorum of target.
func (g *Gateway) copyChunk(ctx context.Context, source, target shardclient.Target, extent *object.Extent) (storedChunk, error) {
	reference, memory := extent.Reference, g.writes.Memory.NewReservation()
	defer memory.Release()
	sealedSize := chunk.GetSealedSize(reference.GetContentSize())
	if err := memory.Grow(ctx, buffer.AlignUp(sealedSize)); err != nil {
		return storedChunk{}, err
	}
	body, err := g.fetchBody(ctx, source, bodyRead{reference: reference, location: extent.Location})
	if err != nil {
		return storedChunk{}, fmt.Errorf("read the copy's source at offset %d: %w", extent.Offset, err)
	}
	if content := body; !reference.IsSealed() {
		body = buffer.Get(sealedSize)
		reference = chunk.SealBody(chunk.ID{}, body.Bytes(), content.Bytes())
		content.Release()
	}
	defer body.Release()
	body.MarkCiphertext()
	body.SetHash(reference.Hash)
	return g.startStore(ctx, target, body, reference, nil).waitForQuorum(ctx)
}

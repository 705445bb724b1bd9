package gateway

import (
	"slices"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

const (
	// cacheEntryOverhead and openerOverhead approximate the bytes of bookkeeping per piece and per opener.
	cacheEntryOverhead = 256
	openerOverhead     = 1536
	// openerShareDivisor gives the openers their part of the capacity.
	openerShareDivisor = 32
)

// chunkCache holds verified content, and the openers of chunks that were read in part. Bodies are immutable, so it
// needs no invalidation. Admission is W-TinyLFU, and a hit takes no global lock.
type chunkCache struct {
	// entries admits and evicts the pieces of a chunk together, because a read does not skip scattered pieces.
	entries *otter.Cache[chunk.ID, *cacheEntry]
	openers *otter.Cache[chunk.ID, *chunk.Opener]
	// runningReads covers the time from a miss to its result, which a full cache may not admit.
	runningReads sharedReads
}

// contentPosition is the start of a block.
type contentPosition struct {
	id     chunk.ID
	offset int32
}

func getStartPosition(window *chunk.Window) contentPosition {
	return contentPosition{window.Reference.ID, int32(window.Start)}
}

// cachedPiece is the content of a chunk from start to end.
type cachedPiece struct {
	start, end int32
	content    *buffer.Buffer
}

func (p cachedPiece) isCoveredBy(pieces []cachedPiece) bool {
	return slices.ContainsFunc(pieces, func(other cachedPiece) bool { return other.start <= p.start && p.end <= other.end })
}

// cacheEntry is immutable, and guards a reference to each piece.
// A reader can find an entry that is being evicted, and pooled buffers
// are reused, so the buffer's own count cannot tell the reader that it is too late. Entries are never reused.
type cacheEntry struct {
	pieces   []cachedPiece
	weight   uint32
	pinCount atomic.Int32
}

func (e *cacheEntry) tryPin() bool {
	for {
		count := e.pinCount.Load()
		if count == 0 {
			return false
		}
		if e.pinCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (e *cacheEntry) unpin() {
	if e.pinCount.Add(-1) == 0 {
		for _, piece := range e.pieces {
			piece.content.Release()
		}
	}
}

func newChunkCache(capacityBytes int64) *chunkCache {
	// Maintenance runs on the calling goroutine, which keeps the size bound tight and leaves nothing to stop.
	runInline := func(task func()) { task() }
	c := &chunkCache{
		entries: otter.Must(&otter.Options[chunk.ID, *cacheEntry]{
			MaximumWeight:    uint64(capacityBytes),
			Weigher:          func(_ chunk.ID, entry *cacheEntry) uint32 { return entry.weight },
			OnAtomicDeletion: func(event otter.DeletionEvent[chunk.ID, *cacheEntry]) { event.Value.unpin() },
			Executor:         runInline,
		}),
		openers: otter.Must(&otter.Options[chunk.ID, *chunk.Opener]{
			MaximumWeight: uint64(capacityBytes),
			Weigher:       func(_ chunk.ID, opener *chunk.Opener) uint32 { return uint32(opener.GetTableSize() + openerOverhead) },
			Executor:      runInline,
		}),
	}
	c.setCapacity(capacityBytes)
	return c
}

func (c *chunkCache) setCapacity(capacityBytes int64) {
	openerBytes := capacityBytes / openerShareDivisor
	c.entries.SetMaximum(uint64(capacityBytes - openerBytes))
	c.openers.SetMaximum(uint64(openerBytes))
}

// findPiece returns the entry of a chunk and the index of a piece that contains the block at position, or -1.
// It counts no access.
func (c *chunkCache) findPiece(position contentPosition) (entry *cacheEntry, index int) {
	found, isPresent := c.entries.GetEntryQuietly(position.id)
	if !isPresent {
		return nil, -1
	}
	return found.Value, slices.IndexFunc(found.Value.pieces, func(piece cachedPiece) bool {
		return piece.start <= position.offset && position.offset < piece.end
	})
}

// getPiece returns a new reference to a piece that contains the block at position, and its offset, or nil.
// A download sets countsAccess once per chunk, so that large chunks do not seem more popular.
func (c *chunkCache) getPiece(position contentPosition, countsAccess bool) (piece *buffer.Buffer, offset int) {
	entry, index := c.findPiece(position)
	if index < 0 || !entry.tryPin() {
		return nil, 0
	}
	defer entry.unpin()
	if countsAccess {
		c.entries.GetIfPresent(position.id)
	}
	return entry.pieces[index].content.Retain(), int(entry.pieces[index].start)
}

// hasBlock reports whether the block at position is cached, without counting an access.
func (c *chunkCache) hasBlock(position contentPosition) bool {
	_, index := c.findPiece(position)
	return index >= 0
}

// addPieces offers verified pieces of chunk id to the cache. It takes over the slice and borrows the buffers.
func (c *chunkCache) addPieces(id chunk.ID, pieces []cachedPiece) {
	c.entries.Compute(id, func(previous *cacheEntry, isPresent bool) (*cacheEntry, otter.ComputeOp) {
		if isPresent {
			pieces = slices.DeleteFunc(pieces, func(piece cachedPiece) bool { return piece.isCoveredBy(previous.pieces) })
			addedCount := len(pieces)
			if addedCount == 0 {
				return previous, otter.CancelOp
			}
			for _, piece := range previous.pieces {
				if !piece.isCoveredBy(pieces[:addedCount]) {
					pieces = append(pieces, piece)
				}
			}
		}
		entry := &cacheEntry{pieces: pieces}
		entry.pinCount.Store(1)
		for _, piece := range pieces {
			entry.weight += uint32(piece.content.Retain().Cap() + cacheEntryOverhead)
		}
		return entry, otter.WriteOp
	})
}

// addWindow offers the result of reading window, which it borrows, to the cache.
func (c *chunkCache) addWindow(window *chunk.Window, result readResult) {
	position := getStartPosition(window)
	pieces := make([]cachedPiece, len(result.pieces))
	for index, piece := range result.pieces {
		pieces[index] = cachedPiece{position.offset, position.offset + int32(piece.Len()), piece}
		position.offset = pieces[index].end
	}
	c.addPieces(position.id, pieces)
	if result.opener != nil && (window.Start > chunk.BlockSize || window.End < window.Reference.GetContentSize()) {
		c.openers.SetIfAbsent(position.id, result.opener)
	}
}

// getOpener returns the opener of id, or nil.
func (c *chunkCache) getOpener(id chunk.ID) *chunk.Opener {
	opener, _ := c.openers.GetIfPresent(id)
	return opener
}

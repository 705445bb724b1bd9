package gateway

import (
	"sync/atomic"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
)

const (
	// cacheEntryOverhead and openerOverhead approximate the bytes of bookkeeping per piece and per opener.
	cacheEntryOverhead = 256
	openerOverhead     = 1536
	// openerShareDivisor gives the openers their part of the capacity.
	openerShareDivisor = 32
	// A piece of a chunk above maxEagerChunkSize is cached only when it is read a second time. Content that is read once
	// then returns its buffers to the pool while they are still in the processor's cache.
	maxEagerChunkSize = 1 << 20
)

// chunkCache holds verified content, and the openers of chunks that were read in part. Bodies are immutable, so it
// needs no invalidation. Admission is W-TinyLFU, and a hit takes no global lock.
type chunkCache struct {
	// entries is keyed by the start of a piece. No piece crosses a multiple of chunk.MaxPieceSize.
	entries *otter.Cache[contentPosition, *cacheEntry]
	openers *otter.Cache[chunk.ID, *chunk.Opener]
	// recentReads is a direct-mapped table of the fingerprints of pieces that were read but not cached.
	recentReads []atomic.Uint64
}

// contentPosition is the start of a block.
type contentPosition struct {
	id     chunk.ID
	offset int32
}

func getStartPosition(window *chunk.Window) contentPosition {
	return contentPosition{window.Reference.ID, int32(window.Start)}
}

// cacheEntry guards one buffer reference. A reader can find an entry that is being evicted, and pooled buffers
// are reused, so the buffer's own count cannot tell the reader that it is too late. Entries are never reused.
type cacheEntry struct {
	body     *buffer.Buffer
	size     int32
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
		e.body.Release()
	}
}

func newChunkCache(capacityBytes int64) *chunkCache {
	// Maintenance runs on the calling goroutine, which keeps the size bound tight and leaves nothing to stop.
	runInline := func(task func()) { task() }
	c := &chunkCache{
		recentReads: make([]atomic.Uint64, capacityBytes/chunk.BlockSize+1),
		entries: otter.Must(&otter.Options[contentPosition, *cacheEntry]{
			MaximumWeight:    uint64(capacityBytes),
			Weigher:          func(_ contentPosition, entry *cacheEntry) uint32 { return entry.weight },
			OnAtomicDeletion: func(event otter.DeletionEvent[contentPosition, *cacheEntry]) { event.Value.unpin() },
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

// findEntry returns the entry that contains the block at position and its start, or nil. It counts no access.
func (c *chunkCache) findEntry(position contentPosition) (*cacheEntry, contentPosition) {
	start := contentPosition{position.id, position.offset &^ (chunk.MaxPieceSize - 1)}
	for ; start.offset <= position.offset; start.offset += chunk.BlockSize {
		if found, isPresent := c.entries.GetEntryQuietly(start); isPresent && start.offset+found.Value.size > position.offset {
			return found.Value, start
		}
	}
	return nil, position
}

// getPiece returns a new reference to a piece that contains the block at position, and its offset, or nil.
func (c *chunkCache) getPiece(position contentPosition) (piece *buffer.Buffer, offset int) {
	entry, start := c.findEntry(position)
	if entry == nil || !entry.tryPin() {
		return nil, 0
	}
	defer entry.unpin()
	c.entries.GetIfPresent(start) // Counts the access.
	return entry.body.Retain(), int(start.offset)
}

// hasBlock reports whether the block at position is cached, without counting an access.
func (c *chunkCache) hasBlock(position contentPosition) bool {
	entry, _ := c.findEntry(position)
	return entry != nil
}

// addPiece offers a verified piece, which it borrows, to the cache. It replaces a shorter piece with the same start.
func (c *chunkCache) addPiece(start contentPosition, piece *buffer.Buffer) {
	entry := &cacheEntry{body: piece.Retain(), size: int32(piece.Len()), weight: uint32(piece.Cap() + cacheEntryOverhead)}
	entry.pinCount.Store(1)
	if existing, isInserted := c.entries.SetIfAbsent(start, entry); existing.size < entry.size {
		c.entries.Set(start, entry)
	} else if !isInserted {
		entry.unpin()
	}
}

// recordRead reports whether the piece at start was read recently.
func (c *chunkCache) recordRead(start contentPosition) bool {
	fingerprint := xxh3.Hash(start.id[:]) + uint64(start.offset/chunk.BlockSize)
	return c.recentReads[fingerprint%uint64(len(c.recentReads))].Swap(fingerprint) == fingerprint
}

// addWindow offers the result of reading window, which it borrows, to the cache.
func (c *chunkCache) addWindow(window *chunk.Window, result readResult) {
	position := getStartPosition(window)
	for _, piece := range result.pieces {
		if window.Reference.GetContentSize() <= maxEagerChunkSize || c.recordRead(position) {
			c.addPiece(position, piece)
		}
		position.offset += int32(piece.Len())
	}
	if result.opener != nil && (window.Start > chunk.BlockSize || window.End < window.Reference.GetContentSize()) {
		c.openers.SetIfAbsent(position.id, result.opener)
	}
}

// getOpener returns the opener of id, or nil.
func (c *chunkCache) getOpener(id chunk.ID) *chunk.Opener {
	opener, _ := c.openers.GetIfPresent(id)
	return opener
}

package gateway

import (
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
)

// cacheEntryOverhead approximates the bytes of bookkeeping per cached chunk.
const cacheEntryOverhead = 256

// chunkCache holds verified bodies. Bodies are immutable, so it needs no invalidation.
// Admission is W-TinyLFU, and a hit takes no global lock.
type chunkCache struct {
	entries *otter.Cache[chunk.ID, *cacheEntry]
}

// cacheEntry guards one buffer reference. A reader can find an entry that is being evicted, and pooled buffers
// are reused, so the buffer's own count cannot tell the reader that it is too late. Entries are never reused.
type cacheEntry struct {
	body     *buffer.Buffer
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
	return &chunkCache{entries: otter.Must(&otter.Options[chunk.ID, *cacheEntry]{
		MaximumWeight:    uint64(capacityBytes),
		Weigher:          func(_ chunk.ID, entry *cacheEntry) uint32 { return entry.weight },
		OnAtomicDeletion: func(event otter.DeletionEvent[chunk.ID, *cacheEntry]) { event.Value.unpin() },
		// Maintenance runs on the calling goroutine, which keeps the size bound tight and leaves nothing to stop.
		Executor: func(task func()) { task() },
	})}
}

// getBody returns a new reference to the body of id, or nil.
func (c *chunkCache) getBody(id chunk.ID) *buffer.Buffer {
	entry, isPresent := c.entries.GetIfPresent(id)
	if !isPresent || !entry.tryPin() {
		return nil
	}
	defer entry.unpin()
	return entry.body.Retain()
}

// hasBody reports whether id is cached, without counting an access.
func (c *chunkCache) hasBody(id chunk.ID) bool {
	_, isPresent := c.entries.GetEntryQuietly(id)
	return isPresent
}

// addBody offers a verified body, which it borrows, to the cache.
func (c *chunkCache) addBody(id chunk.ID, body *buffer.Buffer) {
	entry := &cacheEntry{body: body.Retain(), weight: uint32(body.Cap() + cacheEntryOverhead)}
	entry.pinCount.Store(1)
	if _, isInserted := c.entries.SetIfAbsent(id, entry); !isInserted {
		entry.unpin()
	}
}

package replica

import (
	"bytes"
	"errors"
	"hash/maphash"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/kavrel/kavrel/internal/multiraft"
)

const (
	// rowSlotBytes is the memory of a slot whose key and value have maxCachedRowBytes together.
	rowSlotBytes      = 1024
	maxCachedRowBytes = 896
	writeStripeCount  = 512
)

var rowHashSeed = maphash.MakeSeed()

// writeTracker tells whether a row of one replica may have changed since it was read. The goroutine that applies
// the log records each write before its batch is committed, and calls finishBatch afterwards.
type writeTracker struct {
	committedBatchCount atomic.Uint64
	// latestBatches holds, by the hash of a key, the number of the latest batch with such a key. The first is 1.
	latestBatches [writeStripeCount]atomic.Uint64
}

// recordWrites records the writes that were added to batch since it had startLength bytes.
func (w *writeTracker) recordWrites(batch *pebble.Batch, startLength int) {
	number := w.committedBatchCount.Load() + 1
	for records := batchrepr.Reader(batch.Repr()[startLength:]); len(records) > 0; {
		kind, key, _, _, err := records.Next()
		if err != nil || kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			w.recordWriteOfAllRows()
			return
		}
		w.latestBatches[maphash.Bytes(rowHashSeed, key)%writeStripeCount].Store(number)
	}
}

func (w *writeTracker) recordWriteOfAllRows() {
	for index := range w.latestBatches {
		w.latestBatches[index].Store(w.committedBatchCount.Load() + 1)
	}
}

func (w *writeTracker) finishBatch() { w.committedBatchCount.Add(1) }

// rowCache is a direct-mapped table of the results of the point lookups of queries, for all shards of a node.
// It stands in for the local database alone: a query that uses it still confirms its leadership.
type rowCache []atomic.Pointer[cachedRow]

func newRowCache(capacityBytes int64) rowCache { return make(rowCache, 1+capacityBytes/rowSlotBytes) }

// cachedRow is immutable. It was read after the first batchCount batches of writes were committed.
type cachedRow struct {
	writes     *writeTracker
	batchCount uint64
	key, value []byte
	isFound    bool
}

func (*cachedRow) Close() error { return nil }

// cachingReader reads the state machine rows of one replica, with the same results as Reader.
type cachingReader struct {
	pebble.Reader
	cache  rowCache
	writes *writeTracker
	// isLeading excludes the installation of a snapshot, which writes learns of only afterwards.
	isLeading func() bool
}

func (s *Service) newQueryReader(group *multiraft.Group) pebble.Reader {
	writes := group.GetStateMachine().(*stateMachine).writes
	return &cachingReader{s.config.Metadata, s.rows, writes, func() bool { return group.GetTermView().IsLeading }}
}

func (r *cachingReader) Get(key []byte) ([]byte, io.Closer, error) {
	if !r.isLeading() {
		return r.Reader.Get(key)
	}
	hash := maphash.Bytes(rowHashSeed, key)
	slot, latestBatch := &r.cache[hash%uint64(len(r.cache))], r.writes.latestBatches[hash%writeStripeCount].Load()
	if row := slot.Load(); row != nil && row.writes == r.writes && latestBatch <= row.batchCount && bytes.Equal(row.key, key) {
		if !row.isFound {
			return nil, nil, pebble.ErrNotFound
		}
		return row.value, row, nil
	}
	batchCount := r.writes.committedBatchCount.Load()
	value, closer, err := r.Reader.Get(key)
	if (err == nil || errors.Is(err, pebble.ErrNotFound)) && len(key)+len(value) <= maxCachedRowBytes {
		copied := slices.Concat(key, value)
		slot.Store(&cachedRow{r.writes, batchCount, copied[:len(key)], copied[len(key):], err == nil})
	}
	return value, closer, err
}

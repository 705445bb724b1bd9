package replica

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// maxJournalBytes bounds the keys that are written between two calls of Journal.TakeChanges.
const maxJournalBytes = 8 << 20

var errJournalIncomplete = errors.New("too many rows have changed, or a snapshot has replaced them")

// Journal collects the keys that apply writes in one replica, so that a split can copy its rows while they change.
// It is in memory only: another leader starts the copy again.
type Journal struct {
	metadata *metastore.Store
	prefix   []byte

	mutex           sync.Mutex
	writtenKeys     map[string]struct{}
	deletedPrefixes []string
	byteCount       int
	isIncomplete    bool
	// isBatchOpen means that the journal may have keys of a batch that is not committed. waiter, unless nil, receives the changes when it is.
	isBatchOpen bool
	waiter      chan JournalChanges
}

// JournalChanges is all that has changed from the Rows of the previous JournalChanges to its own. Its owner closes Rows.
type JournalChanges struct {
	Rows                         *pebble.Snapshot
	WrittenKeys, DeletedPrefixes []string
	isIncomplete                 bool
}

// StartJournal replaces any other journal of the replica. It misses the batch that is being applied, so the caller commits
// an entry before it takes changes. The caller calls stop.
func (s Shard) StartJournal() (journal *Journal, stop func()) {
	journal = &Journal{metadata: s.service.config.Metadata, prefix: metastore.SpaceState.MakeGroupKey(s.ID()), writtenKeys: map[string]struct{}{}}
	current := &s.GetStateMachine().(*stateMachine).journal
	current.Swap(journal).markIncomplete()
	return journal, func() { current.CompareAndSwap(journal, nil) }
}

// TakeChanges empties the journal between two batches. Calls must not overlap.
func (j *Journal) TakeChanges(ctx context.Context) (changes JournalChanges, err error) {
	waiter := make(chan JournalChanges, 1)
	j.mutex.Lock()
	if j.waiter = waiter; !j.isBatchOpen {
		j.serveWaiter()
	}
	j.mutex.Unlock()
	select {
	case changes = <-waiter:
		if changes.isIncomplete {
			return JournalChanges{}, errors.Join(errJournalIncomplete, changes.Rows.Close())
		}
		return changes, nil
	case <-ctx.Done():
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.waiter, j.isIncomplete = nil, true; len(waiter) > 0 {
		err = (<-waiter).Rows.Close()
	}
	return JournalChanges{}, errors.Join(ctx.Err(), err)
}

// serveWaiter requires j.mutex.
func (j *Journal) serveWaiter() {
	j.waiter <- JournalChanges{j.metadata.NewSnapshot(), slices.Collect(maps.Keys(j.writtenKeys)), j.deletedPrefixes, j.isIncomplete}
	j.waiter, j.deletedPrefixes, j.byteCount = nil, nil, 0
	clear(j.writtenKeys)
}

// recordWrites records the writes that were added to batch since it had startLength bytes. j may be nil, as in the methods below.
func (j *Journal) recordWrites(batch *pebble.Batch, startLength int) {
	if j == nil {
		return
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.isBatchOpen = true
	for records := batchrepr.Reader(batch.Repr()[startLength:]); len(records) > 0 && !j.isIncomplete; {
		kind, key, end, _, err := records.Next()
		switch {
		case err == nil && !bytes.HasPrefix(key, j.prefix):
			continue
		case err == nil && (kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindDelete):
			j.writtenKeys[string(key)] = struct{}{}
		case err == nil && kind == pebble.InternalKeyKindRangeDelete && len(key) > len(j.prefix) && bytes.Equal(end, metastore.GetPrefixEnd(key)):
			j.deletedPrefixes = append(j.deletedPrefixes, string(key))
		default:
			j.isIncomplete = true
		}
		j.byteCount += len(key)
		j.isIncomplete = j.isIncomplete || j.byteCount > maxJournalBytes
	}
}

// finishBatch follows each committed batch.
func (j *Journal) finishBatch() {
	if j == nil {
		return
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.isBatchOpen = false; j.waiter != nil {
		j.serveWaiter()
	}
}

func (j *Journal) markIncomplete() {
	if j == nil {
		return
	}
	j.mutex.Lock()
	j.isIncomplete = true
	j.mutex.Unlock()
	j.finishBatch()
}

package rowdigest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// maxRetainedRowCount bounds the rows of a finished batch that a Tracker remembers. It forgets all of a larger batch.
const maxRetainedRowCount = 256

// rowChange holds the hashes of a row before and after a batch. That of an absent row is zero.
type rowChange struct {
	before, after            uint64
	isBeforeKnown, isWritten bool
}

type keyRange struct{ start, end []byte }

func isInRanges(ranges []keyRange, key []byte) bool {
	return slices.ContainsFunc(ranges, func(r keyRange) bool { return bytes.Compare(r.start, key) <= 0 && bytes.Compare(key, r.end) < 0 })
}

// Tracker computes the effect of a batch on the digest of one group. It takes the writes from the batch itself, so none
// escapes it. It reads each replaced row, unless the writer has reported a read of it or the previous batch wrote it.
// A Tracker is not safe for concurrent use.
type Tracker struct {
	prefix []byte
	layout Layout

	// batch is nil outside BeginBatch and FinishBatch. rows and deletedRanges cover its first parsedLength bytes.
	batch         *pebble.Batch
	parsedLength  int
	rows          map[string]rowChange
	deletedRanges []keyRange
	err           error
	previousRows  map[string]rowChange
}

// NewTracker returns the tracker of the state rows of group.
func NewTracker(group cluster.GroupID, layout Layout) *Tracker {
	return &Tracker{prefix: metastore.SpaceState.MakeGroupKey(group), layout: layout}
}

// GetLayout returns the argument of NewTracker.
func (t *Tracker) GetLayout() Layout { return t.layout }

// ForgetRows must be called after the rows have changed outside a tracked batch.
func (t *Tracker) ForgetRows() { t.previousRows = nil }

// BeginBatch starts to track batch, which is empty.
func (t *Tracker) BeginBatch(batch *pebble.Batch) {
	if t.rows == nil {
		t.rows = map[string]rowChange{}
	}
	t.batch, t.parsedLength, t.deletedRanges, t.err = batch, batchrepr.HeaderLen, nil, nil
}

// RecordValue reports a row that was read through the batch. It does nothing if t is nil or tracks no batch.
func (t *Tracker) RecordValue(key, value []byte) {
	if t != nil && t.batch != nil {
		t.recordRead(key, hashRow(key, value))
	}
}

// RecordAbsence is RecordValue for a key without a row.
func (t *Tracker) RecordAbsence(key []byte) {
	if t != nil && t.batch != nil {
		t.recordRead(key, 0)
	}
}

func (t *Tracker) recordRead(key []byte, hash uint64) {
	// A read after a write of its key does not show the row before the batch.
	t.parseWrites()
	if _, isKnown := t.rows[string(key)]; !isKnown {
		t.rows[string(key)] = rowChange{before: hash, isBeforeKnown: true}
	}
}

func (t *Tracker) parseWrites() {
	for records := batchrepr.Reader(t.batch.Repr()[t.parsedLength:]); len(records) > 0 && t.err == nil; {
		kind, key, value, _, err := records.Next()
		switch {
		case err != nil:
			t.err = err
		case !bytes.HasPrefix(key, t.prefix):
		case kind == pebble.InternalKeyKindSet:
			t.recordWrite(string(key), hashRow(key, value))
		case kind == pebble.InternalKeyKindDelete:
			t.recordWrite(string(key), 0)
		case kind == pebble.InternalKeyKindRangeDelete:
			t.deletedRanges = append(t.deletedRanges, keyRange{bytes.Clone(key), bytes.Clone(value)})
			for rowKey := range t.rows {
				if string(key) <= rowKey && rowKey < string(value) {
					t.recordWrite(rowKey, 0)
				}
			}
		default:
			t.err = fmt.Errorf("the write of key %x has the unsupported kind %s", key, kind)
		}
	}
	t.parsedLength = t.batch.Len()
}

func (t *Tracker) recordWrite(key string, hash uint64) {
	change := t.rows[key]
	change.after, change.isWritten = hash, true
	t.rows[key] = change
}

// FinishBatch applies the writes of the batch to digest, and reports whether it had any. stored has the rows before
// the batch. Unless the caller then commits the batch, it must discard digest and call ForgetRows.
func (t *Tracker) FinishBatch(stored pebble.Reader, digest *Digest) (hasWrites bool, err error) {
	t.parseWrites()
	err, hasWrites = t.err, len(t.deletedRanges) > 0
	for index := range t.deletedRanges {
		err = errors.Join(err, t.subtractRange(stored, digest, index))
	}
	var key []byte
	for rowKey, change := range t.rows {
		if !change.isWritten {
			continue
		}
		key, hasWrites = append(key[:0], rowKey...), true
		switch previous := t.previousRows[rowKey]; {
		case isInRanges(t.deletedRanges, key):
			change.before = 0
		case change.isBeforeKnown:
		case previous.isWritten:
			change.before = previous.after
		case err == nil:
			change.before, err = readHash(stored, key)
		}
		if change.after != change.before {
			digest.addToSection(t.layout.getSection(key), change.after-change.before)
		}
	}
	clear(t.previousRows)
	if t.batch, t.rows, t.previousRows = nil, t.previousRows, t.rows; len(t.previousRows) > maxRetainedRowCount {
		t.previousRows = nil
	}
	return hasWrites, err
}

// subtractRange removes the stored rows that are in deletedRanges[index] and in no earlier range.
func (t *Tracker) subtractRange(stored pebble.Reader, digest *Digest, index int) error {
	deleted := t.deletedRanges[index]
	section := t.layout.getSection(deleted.start)
	if len(section) > 0 && len(t.prefix)+len(section) == len(deleted.start) && bytes.Equal(deleted.end, metastore.GetPrefixEnd(deleted.start)) {
		digest.deleteSection(section)
		return nil
	}
	iterator, err := stored.NewIter(&pebble.IterOptions{LowerBound: deleted.start, UpperBound: deleted.end})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && bytes.HasPrefix(iterator.Key(), t.prefix); iterator.Next() {
		if key := iterator.Key(); !isInRanges(t.deletedRanges[:index], key) {
			digest.addToSection(t.layout.getSection(key), -hashRow(key, iterator.Value()))
		}
	}
	return iterator.Close()
}

func readHash(reader pebble.Reader, key []byte) (uint64, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read key %x: %w", key, err)
	}
	hash := hashRow(key, value)
	return hash, closer.Close()
}

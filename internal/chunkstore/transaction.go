package chunkstore

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/metastore"
)

// rowsPerTransaction bounds how long background work keeps a Put waiting for the index lock.
const rowsPerTransaction = 64

// transaction changes index rows together with the counters of their segments.
//
// Invariant: each body in a segment is named by one row of tableIndex, tableQuarantine or tableGarbage,
// or is punched. A segment's row counts the first two kinds.
type transaction struct {
	store *Store
	batch *pebble.Batch
	// rows holds the new rows of the changed segments.
	rows       map[*segment]*segmentRow
	hasGarbage bool
	// err is the first failure. It aborts the transaction.
	err error
}

// updateIndex runs change under the index lock and commits it without a sync. Pebble has one log,
// so a crash keeps a prefix of the transactions.
func (s *Store) updateIndex(change func(*transaction)) error {
	s.indexLock <- struct{}{}
	defer func() { <-s.indexLock }()
	t := transaction{store: s, batch: s.config.Metadata.NewIndexedBatch(), rows: map[*segment]*segmentRow{}}
	defer t.batch.Close()
	change(&t)
	for segment, row := range t.rows {
		t.recordError(t.batch.Set(tableSegment.makeNumericKey(uint64(segment.id)), codec.Marshal(row), nil))
	}
	if t.err != nil || t.batch.Empty() {
		return t.err
	}
	if err := t.batch.Commit(pebble.NoSync); err != nil {
		return fmt.Errorf("commit body index: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for segment, row := range t.rows {
		s.setSegmentRow(segment, *row)
	}
	s.isIndexDirty = true
	if t.hasGarbage {
		s.hasGarbage = true
		s.wakeMaintenance()
	}
	return nil
}

// syncIndex makes every committed transaction durable.
func (s *Store) syncIndex() error {
	s.mutex.Lock()
	isDirty := s.isIndexDirty
	s.isIndexDirty = false
	s.mutex.Unlock()
	if !isDirty {
		return nil
	}
	return s.config.Metadata.Sync()
}

func (t *transaction) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

// editRow returns the row that the transaction will store for segment.
func (t *transaction) editRow(segment *segment) *segmentRow {
	if t.rows[segment] == nil {
		row := segment.row
		t.rows[segment] = &row
	}
	return t.rows[segment]
}

// count adds delta bodies like entry to the counters of its segment.
func (t *transaction) count(table table, entry IndexEntry, delta int64) {
	segment := t.store.getSegment(entry.segment)
	if segment == nil {
		t.recordError(fmt.Errorf("body index names unknown segment %016x", entry.segment))
		return
	}
	row := t.editRow(segment)
	if table == tableQuarantine {
		row.QuarantinedCount += delta
		return
	}
	row.BodyCount += delta
	row.LiveBytes += delta * int64(entry.Size)
}

func (t *transaction) getEntry(table table, key bodyKey) (IndexEntry, bool) {
	if table == tableIndex && !t.getNewestIDs(key.shard).mayContain(key.id) {
		return IndexEntry{}, false
	}
	entry, isFound, err := table.getEntry(t.batch, key)
	t.recordError(err)
	return entry, isFound
}

// hasRow reports whether table still holds row unchanged.
func (t *transaction) hasRow(table table, row indexRow) bool {
	entry, isFound := t.getEntry(table, row.key)
	return isFound && entry == row.entry
}

func (t *transaction) insertRow(table table, row indexRow) {
	if table == tableIndex {
		t.recordID(row.key)
	}
	t.recordError(t.batch.Set(table.makeBodyKey(row.key), row.entry.encode(), nil))
	t.count(table, row.entry, 1)
}

// removeRow deletes an existing row without freeing its space.
func (t *transaction) removeRow(table table, row indexRow) {
	t.recordError(t.batch.Delete(table.makeBodyKey(row.key), nil))
	t.count(table, row.entry, -1)
}

// addGarbage schedules the space of entry, which no row names, for punching.
func (t *transaction) addGarbage(entry IndexEntry) {
	t.recordError(t.batch.Set(extent{entry.segment, entry.offset, entry.getEnd()}.makeKey(), nil, nil))
	t.hasGarbage = true
}

// freeRow deletes the row of key, if there is one, and frees its space.
func (t *transaction) freeRow(table table, key bodyKey) {
	if entry, isFound := t.getEntry(table, key); isFound {
		t.removeRow(table, indexRow{key, entry})
		t.addGarbage(entry)
	}
}

// freeBody deletes and frees the indexed and the quarantined copy of a body.
func (t *transaction) freeBody(key bodyKey) {
	t.freeRow(tableIndex, key)
	if t.store.quarantinedCount > 0 {
		t.freeRow(tableQuarantine, key)
	}
}

// putBody indexes a good, durable copy in place of any other.
func (t *transaction) putBody(row indexRow) {
	t.freeBody(row.key)
	t.insertRow(tableIndex, row)
}

// quarantine keeps a bad copy, which no row names, until a good copy arrives or the body is deleted.
func (t *transaction) quarantine(row indexRow) {
	t.freeRow(tableQuarantine, row.key)
	t.insertRow(tableQuarantine, row)
}

func (t *transaction) notifyBodyLost(key bodyKey) {
	if hook := t.store.config.OnBodyLost; hook != nil {
		hook(t.batch, key.shard, key.id)
	}
}

func (t *transaction) notifyBodiesLost() {
	if hook := t.store.config.OnBodiesLost; hook != nil {
		hook(t.batch)
	}
}

// forgetSegment deletes the row and the garbage rows of a segment that holds no bodies.
func (s *Store) forgetSegment(segment *segment) error {
	return s.updateIndex(func(t *transaction) {
		prefix := tableGarbage.makeNumericKey(uint64(segment.id))
		t.recordError(errors.Join(
			t.batch.Delete(tableSegment.makeNumericKey(uint64(segment.id)), nil),
			t.batch.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), nil)))
		s.files.evict(segment)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.setSegmentRow(segment, segmentRow{IsLost: true})
		delete(s.segments, segment.id)
	})
}

package chunkstore

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
)

// rowsPerTransaction bounds how long background work keeps a Put waiting for transactionLock.
const rowsPerTransaction = 64

// deletesPerTransaction is lower, because each deletion reads up to two rows at random keys.
const deletesPerTransaction = 16

// transaction changes index rows together with the counters of their segments.
//
// Invariant: each body in a segment is named by one row of tableIndex, tableQuarantine or tableGarbage,
// or is punched. A linked body has one row of the first two kinds for each of its spaces. A segment's row counts those rows.
type transaction struct {
	catalog *catalog
	batch   *pebble.Batch
	// rows holds the new rows of the changed segments.
	rows map[*segment]*segmentRow
	// garbageDisks are the disks that get garbage rows.
	garbageDisks []DiskID
	// absentKeys are known to have no row in tableIndex.
	absentKeys map[bodyKey]bool
	// err is the first failure. It aborts the transaction.
	err error
}

// update runs change under transactionLock and commits it without a sync. Pebble has one log,
// so a crash keeps a prefix of the transactions.
func (c *catalog) update(change func(*transaction)) error {
	c.transactionLock <- struct{}{}
	defer func() { <-c.transactionLock }()
	t := transaction{catalog: c, batch: c.config.Metadata.NewIndexedBatch(), rows: map[*segment]*segmentRow{}}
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
	for segment, row := range t.rows {
		c.setSegmentRow(segment, row)
	}
	c.isDirty.Store(true)
	for _, disk := range t.garbageDisks {
		if owner := c.getOwner(disk); owner != nil {
			owner.reportGarbage()
		}
	}
	return nil
}

// sync makes every committed transaction durable.
func (c *catalog) sync() error {
	if !c.isDirty.Swap(false) {
		return nil
	}
	return c.config.Metadata.Sync()
}

func (t *transaction) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

// editRow returns the row that the transaction will store for segment.
func (t *transaction) editRow(segment *segment) *segmentRow {
	if t.rows[segment] == nil {
		t.rows[segment] = new(segment.getRow())
	}
	return t.rows[segment]
}

// count adds delta bodies like entry to the counters of its segment.
func (t *transaction) count(table table, entry IndexEntry, delta int64) {
	segment := t.catalog.getSegment(entry.segment)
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
	if table == tableIndex && (t.absentKeys[key] || !t.getNewestIDs(key.space).mayContain(key.id)) {
		return IndexEntry{}, false
	}
	entry, isFound, err := table.getEntry(t.batch, key)
	t.recordError(err)
	return entry, isFound
}

// findAbsentKeys saves getEntry a lookup of its own for each of entries that is not in the index.
func (t *transaction) findAbsentKeys(entries []blockEntry) {
	lookup := indexLookup{reader: t.batch, isRepeated: len(entries) > 1}
	t.absentKeys = make(map[bodyKey]bool, len(entries))
	for _, entry := range entries {
		_, isFound, err := lookup.getEntry(tableIndex, entry.getKey())
		t.recordError(err)
		t.absentKeys[entry.getKey()] = !isFound
	}
	t.recordError(lookup.close())
}

// hasRow reports whether table still holds row unchanged.
func (t *transaction) hasRow(table table, row indexRow) bool {
	entry, isFound := t.getEntry(table, row.key)
	return isFound && entry == row.entry
}

func (t *transaction) insertRow(table table, row indexRow) {
	if table == tableIndex {
		t.recordID(row.key)
		delete(t.absentKeys, row.key)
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
	t.addGarbageRange(entry.DiskID, extent{entry.segment, entry.offset, entry.getEnd()})
}

func (t *transaction) addGarbageRange(disk DiskID, garbage extent) {
	t.recordError(t.batch.Set(garbage.makeKey(), nil, nil))
	if !slices.Contains(t.garbageDisks, disk) {
		t.garbageDisks = append(t.garbageDisks, disk)
	}
}

// freeRow deletes the row of key, if there is one, and frees its space.
func (t *transaction) freeRow(table table, key bodyKey) {
	if entry, isFound := t.getEntry(table, key); isFound {
		t.removeRow(table, indexRow{key, entry})
		t.freeSpace(indexRow{key, entry})
	}
}

// freeSpace takes a row that is in no table.
func (t *transaction) freeSpace(row indexRow) {
	if !t.unlinkRow(row) {
		t.addGarbage(row.entry)
	}
}

// freeBody deletes and frees the indexed and the quarantined copy of a body.
func (t *transaction) freeBody(key bodyKey) {
	t.freeRow(tableIndex, key)
	if t.catalog.quarantinedCount > 0 {
		t.freeRow(tableQuarantine, key)
	}
}

// putBody indexes a good, durable copy in place of any other.
func (t *transaction) putBody(row indexRow) {
	t.freeBody(row.key)
	t.insertRow(tableIndex, row)
}

// adoptBody indexes a copy that was stored earlier. Unless it isHashed and its disk is eligible, another copy may yet
// turn out to be the better one, and is therefore kept in the quarantine.
func (t *transaction) adoptBody(row indexRow, isHashed bool) {
	indexed, isIndexed := t.getEntry(tableIndex, row.key)
	if isIndexed && t.catalog.isDiskInService(indexed.DiskID) && !t.catalog.isDiskInService(row.entry.DiskID) {
		t.notifyBodyLost(row.key)
	}
	if isHashed && t.catalog.isDiskEligible(row.entry.DiskID) {
		t.putBody(row)
		return
	}
	if isIndexed {
		t.removeRow(tableIndex, indexRow{row.key, indexed})
		t.quarantine(indexRow{row.key, indexed}, false)
	}
	t.insertRow(tableIndex, row)
}

// quarantine keeps a bad copy, which no row names, until a good copy arrives or the body is deleted.
// There is one row for each body, so a copy that isCorrupt yields to an earlier one, which may be merely unreadable.
func (t *transaction) quarantine(row indexRow, isCorrupt bool) {
	if _, isQuarantined := t.getEntry(tableQuarantine, row.key); isQuarantined && isCorrupt {
		t.freeSpace(row)
		return
	}
	t.freeRow(tableQuarantine, row.key)
	t.insertRow(tableQuarantine, row)
}

// restoreBody returns a quarantined copy to the index, unless the rows of its segment are being dropped.
func (t *transaction) restoreBody(row indexRow) {
	if segment := t.catalog.getSegment(row.entry.segment); segment != nil && !segment.getRow().IsLost {
		t.removeRow(tableQuarantine, row)
		t.adoptBody(row, true)
	}
}

func (t *transaction) notifyBodyLost(key bodyKey) {
	if hook := t.catalog.config.OnBodyLost; hook != nil {
		hook(t.batch, key.space, key.id)
	}
}

func (t *transaction) notifyBodiesLost() {
	if hook := t.catalog.config.OnBodiesLost; hook != nil {
		hook(t.batch)
	}
}

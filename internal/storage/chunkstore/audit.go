package chunkstore

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// journal/segment-compaction.md has the measurements.
const (
	// maxAuditDuration is the time after which one check starts no further audit.
	maxAuditDuration = checkInterval / 40
	// A segment is audited again once it has lost 1/auditDivisor of its bodies.
	auditDivisor = 8
	// Compaction must free at least minCompactionGain, and 1/compactionGainDivisor of the bytes that it moves.
	minCompactionGain     = 32 << 10
	compactionGainDivisor = 8
)

// auditRecord describes the last audit of a segment since its disk was attached.
type auditRecord struct {
	copyCount int64
	// hasAddedGarbage means that the next audit shows whether the punches have freed anything.
	hasAddedGarbage bool
}

// segmentAudit is the result of comparing the file of a sealed segment with the index.
type segmentAudit struct {
	entryCount int
	// liveRows are the rows of tableIndex and tableQuarantine that name the segment.
	liveRows []indexRow
	// deadRanges hold data, but no live body, no header of one and no part of the footer.
	deadRanges []extent
	// overheadBytes is the size of the footer and of the headers of live bodies.
	overheadBytes int64
	// punchedRows are those of liveRows whose range has a hole, as in an image from after their deletion.
	punchedRows []indexRow
}

func (r segmentRow) getCopyCount() int64 { return r.BodyCount + r.QuarantinedCount }

// auditSegments frees what deleted bodies have left in those of segments that are due, as far as maxAuditDuration allows.
func (m *maintenance) auditSegments(segments []*segment) (err error) {
	startTime := time.Now()
	for _, segment := range segments {
		if err == nil && time.Since(startTime) < maxAuditDuration && m.isAuditDue(segment) {
			err = m.auditSegment(segment)
		}
	}
	return err
}

func (m *maintenance) isAuditDue(segment *segment) bool {
	row, last := segment.getRow(), segment.lastAudit.Load()
	if !row.IsSealed || row.isEmpty() || segment.isActive.Load() || !m.isModifiable(segment) || !m.mayCompact() || m.compactedSegment.Load() == segment {
		return false
	}
	if segment.hasHungAudit.Load() {
		return false
	}
	return last == nil || last.hasAddedGarbage || (last.copyCount-row.getCopyCount())*auditDivisor >= last.copyCount
}

// auditSegment turns the dead ranges of segment into garbage rows. Without any, it passes a sparse segment to compaction.
func (m *maintenance) auditSegment(segment *segment) error {
	row := segment.row.Load()
	if hasGarbage, err := m.catalog.hasGarbageRows(segment); err != nil || hasGarbage {
		return err
	}
	audit, err := m.readAudit(segment, *row)
	segment.hasHungAudit.Store(errors.Is(err, errHung))
	if isMediaError(err) {
		// Bad sectors must not take the disk out of service for work that only frees space.
		m.recordReadError(err)
	} else if err != nil || audit == nil && segment.row.Load() != row {
		return err
	}
	if audit != nil {
		segment.mayBePunched.Store(false)
		for _, punched := range audit.punchedRows {
			// That quarantines the copy unless the file system stores its zeros as a hole.
			m.catalog.isIntactCopy(tableIndex, punched)
		}
	}
	record, last := &auditRecord{copyCount: row.getCopyCount()}, segment.lastAudit.Load()
	// Data that outlasts a punch is on a volume without holes.
	isPunchIneffective := last != nil && last.hasAddedGarbage && last.copyCount == record.copyCount
	switch {
	case audit == nil:
	case len(audit.deadRanges) > 0 && !isPunchIneffective:
		record.hasAddedGarbage = true
		if err := m.catalog.addGarbageRanges(segment, audit.deadRanges); err != nil {
			return err
		}
	case row.QuarantinedCount == 0 && audit.isSparse():
		// The record must precede the request, because a failed compaction removes it.
		if segment.lastAudit.Store(record); !m.requestCompaction(segment, audit.liveRows) {
			segment.lastAudit.Store(last)
		}
		return nil
	}
	segment.lastAudit.Store(record)
	return nil
}

// readAudit returns nil if the segment has no deleted body and no hole, or if the file does not list every copy that row counts.
// A sealed segment gains no copy, so finding that many proves that no row names any other range, now or later.
func (v *volume) readAudit(segment *segment, row segmentRow) (*segmentAudit, error) {
	file, err := v.openSegment(v.lifetime, classMaintenance, segment.id)
	if err != nil {
		return nil, err
	}
	defer file.release()
	entries, hasFooter, err := segment.readFooter(file, row.End)
	if err == nil && !hasFooter {
		entries, err = segment.scanEntries(file, row.End)
	}
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	holeOffset := int64(math.MaxInt64)
	if segment.mayBePunched.Load() {
		holeOffset, err = file.findHole(0)
	}
	if err != nil || int64(len(entries)) <= row.getCopyCount() && holeOffset >= entries[len(entries)-1].getEnd() {
		return nil, err
	}
	liveRows, err := v.catalog.findLiveRows(segment, row, entries)
	if err != nil {
		return nil, err
	}
	audit := &segmentAudit{entryCount: len(entries), overheadBytes: row.End - entries[len(entries)-1].getEnd()}
	var deadRanges []extent
	var headerOffset, previousEnd, keptEnd int64
	keepRange := func(offset, end int64) {
		if offset > keptEnd {
			deadRanges = append(deadRanges, extent{segment.id, keptEnd, offset})
		}
		keptEnd = end
	}
	for index, entry := range entries {
		// Only a header separates two bodies.
		if entry.offset > previousEnd {
			headerOffset = entry.offset - blockSize
		}
		if previousEnd = entry.getEnd(); len(liveRows[index]) == 0 {
			continue
		}
		if headerOffset >= keptEnd {
			keepRange(headerOffset, headerOffset+blockSize)
			audit.overheadBytes += blockSize
		}
		keepRange(entry.offset, entry.getEnd())
		audit.liveRows = append(audit.liveRows, liveRows[index]...)
		if holeOffset < entry.offset {
			if holeOffset, err = file.findHole(entry.offset); err != nil {
				return nil, err
			}
		}
		if holeOffset < entry.getEnd() {
			audit.punchedRows = append(audit.punchedRows, liveRows[index]...)
		}
	}
	// A link that was added meanwhile would not be in the count, and its source may have been deleted since.
	if current := segment.getRow(); int64(len(audit.liveRows)) != row.getCopyCount() || current != row && current.LinkCount+row.LinkCount > 0 {
		return nil, nil
	}
	// The headers of a truncated file may list bodies beyond its end.
	keepRange(min(previousEnd, row.End-row.End%blockSize), row.End)
	for _, dead := range deadRanges {
		dataOffset, err := file.findData(dead.offset)
		if err != nil {
			return nil, err
		}
		if dataOffset < dead.end {
			audit.deadRanges = append(audit.deadRanges, extent{segment.id, dataOffset - dataOffset%blockSize, dead.end})
		}
	}
	return audit, nil
}

// isSparse reports whether moving the live bodies is worth its writes. Half of the bodies must have been deleted,
// so compaction moves no more bodies than were deleted.
func (a *segmentAudit) isSparse() bool {
	gain, movedBytes := a.overheadBytes, int64(0)
	for _, dead := range a.deadRanges {
		gain += dead.end - dead.offset
	}
	for _, row := range a.liveRows {
		gain, movedBytes = gain-2*blockEntrySize, movedBytes+getStoredSize(row.entry.Size)
	}
	return 2*len(a.liveRows) <= a.entryCount && gain >= max(minCompactionGain, movedBytes/compactionGainDivisor)
}

// findLiveRows returns the rows that name each of entries. Its lookups in those tables all see one state.
func (c *catalog) findLiveRows(segment *segment, row segmentRow, entries []blockEntry) (_ [][]indexRow, err error) {
	tables := []table{tableIndex}
	if row.QuarantinedCount > 0 {
		tables = append(tables, tableQuarantine)
	}
	lookup, liveRows := indexLookup{reader: c.config.Metadata, isRepeated: true}, make([][]indexRow, len(entries))
	defer func() { err = errors.Join(err, lookup.close()) }()
	for _, table := range tables {
		for index, entry := range entries {
			var spaces []SpaceID
			if row.LinkCount > 0 {
				if spaces, err = readLinkedSpaces(c.config.Metadata, segment.id, entry.offset); err != nil {
					return nil, err
				}
			}
			if spaces == nil {
				spaces = []SpaceID{entry.space}
			}
			for _, entry.space = range spaces {
				if found, isFound, err := lookup.getEntry(table, entry.getKey()); err != nil {
					return nil, err
				} else if expected := segment.makeIndexRow(entry); isFound && found == expected.entry {
					liveRows[index] = append(liveRows[index], expected)
				}
			}
		}
	}
	return liveRows, nil
}

func (c *catalog) hasGarbageRows(segment *segment) (bool, error) {
	iterator, err := metastore.NewPrefixIterator(c.config.Metadata, tableGarbage.makeNumericKey(uint64(segment.id)))
	if err != nil {
		return false, err
	}
	return iterator.First(), iterator.Close()
}

// addGarbageRanges schedules ranges of segment for punching, unless its rows are being dropped.
func (c *catalog) addGarbageRanges(segment *segment, ranges []extent) error {
	for page := range slices.Chunk(ranges, rowsPerTransaction) {
		err := c.update(func(t *transaction) {
			for _, dead := range page {
				if !segment.getRow().IsLost {
					t.addGarbageRange(segment.disk, dead)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

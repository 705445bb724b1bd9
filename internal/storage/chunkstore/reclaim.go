package chunkstore

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// A round of reclamation ends at the first of these limits.
	maxPunchesPerRound     = 256
	maxGarbageRowsPerRound = 1 << 14
	maxFreedBytesPerRound  = 256 << 20
	// maxRetainedFooterCount bounds the retired segments whose entries stay in memory; the others are rescanned.
	maxRetainedFooterCount = 8
)

// extent is a range of a segment.
type extent struct {
	segment     segmentID
	offset, end int64
}

func (e extent) makeKey() []byte {
	return tableGarbage.makeNumericKey(uint64(e.segment), uint64(e.offset), uint64(e.end))
}

// segmentGarbage is one segment's share of a round.
type segmentGarbage struct {
	segment *segment
	// rows are the garbage rows, and holes the same ranges with adjacent ones merged.
	rows, holes []extent
}

// listGarbage returns one round of the disk's garbage from cursor on, and the next cursor.
func (v *volume) listGarbage(cursor []byte) (round []*segmentGarbage, next []byte, err error) {
	iterator, err := metastore.NewPrefixIterator(v.config.Metadata, []byte(tableGarbage))
	if err != nil {
		return nil, nil, err
	}
	var current *segmentGarbage
	var rowCount, punchCount, byteCount int64
	for iterator.SeekGE(cursor); iterator.Valid(); rowCount++ {
		key := iterator.Key()
		if rowCount >= maxGarbageRowsPerRound || punchCount >= maxPunchesPerRound || byteCount >= maxFreedBytesPerRound {
			next = slices.Clone(key)
			break
		}
		row := extent{
			segmentID(tableGarbage.parseNumericField(key, 0)),
			int64(tableGarbage.parseNumericField(key, 1)), int64(tableGarbage.parseNumericField(key, 2)),
		}
		if current == nil || current.segment.id != row.segment {
			segment := v.catalog.getSegment(row.segment)
			if segment == nil || segment.disk != v.getDiskID() {
				iterator.SeekGE(metastore.GetPrefixEnd(tableGarbage.makeNumericKey(uint64(row.segment))))
				continue
			}
			current = &segmentGarbage{segment: segment}
			round = append(round, current)
		}
		current.rows = append(current.rows, row)
		if last := len(current.holes) - 1; last >= 0 && current.holes[last].end == row.offset {
			current.holes[last].end = row.end
		} else if row.end > row.offset {
			current.holes = append(current.holes, row)
			punchCount++
		}
		byteCount += row.end - row.offset
		iterator.Next()
	}
	return round, next, iterator.Close()
}

// reclaimSpace frees one round of garbage from cursor on, and returns the next cursor, or nil after the last row.
func (v *volume) reclaimSpace(cursor []byte) ([]byte, error) {
	round, next, err := v.listGarbage(cursor)
	if err != nil || len(round) == 0 {
		return next, err
	}
	// A transaction changes the rows in memory after its commit. Unless it has ended, a segment that it has emptied
	// would lose its last garbage rows and never be removed.
	if err := v.catalog.update(func(*transaction) {}); err != nil {
		return nil, err
	}
	// The garbage rows must be durable first, or a crash would restore index rows that name holes.
	if err := v.config.Metadata.Sync(); err != nil {
		return nil, err
	}
	for _, garbage := range round {
		err = errors.Join(err, v.reclaimSegment(garbage))
	}
	return next, err
}

func (v *volume) reclaimSegment(garbage *segmentGarbage) error {
	segment := garbage.segment
	if !v.isModifiable(segment) {
		return nil
	}
	// The order matters: an active segment may gain a body after its row was read.
	if !segment.isActive.Load() && segment.getRow().isEmpty() {
		return v.removeSegment(segment)
	}
	v.punchRoundCount.Add(1)
	err := v.withSegmentFile(segment, true, func(file *deviceFile) error {
		for _, hole := range garbage.holes {
			if err := file.punchHole(hole.offset, hole.end-hole.offset); err != nil {
				return err
			}
			v.metrics.punchedBytes.Add(float64(hole.end - hole.offset))
		}
		// The holes must be durable before their garbage rows go, or a crash would leak the space.
		return file.sync()
	})
	if err != nil {
		return err
	}
	batch := v.config.Metadata.NewBatch()
	defer batch.Close()
	for _, row := range garbage.rows {
		err = errors.Join(err, batch.Delete(row.makeKey(), nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

// removeSegment unlinks an empty segment that no writer owns.
func (v *volume) removeSegment(segment *segment) error {
	// The row must be durably empty first, or a crash would turn the absent file into lost bodies.
	if err := v.config.Metadata.Sync(); err != nil {
		return err
	}
	_, err := useSegmentFile(v, segment.id, func(name string) (struct{}, error) { return struct{}{}, v.device.removeFile(classMaintenance, name) })
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = v.device.syncDirectory(classMaintenance)
	}
	if err != nil {
		v.handleSegmentError(segment, err)
		return err
	}
	defer v.files.evict(segment)
	return v.catalog.deleteSegmentRows(segment)
}

// retiredSegment is a segment with the entries of its footer, or nil if they must be read from its headers.
type retiredSegment struct {
	*segment
	entries []blockEntry
}

// retireSegment queues a segment that takes no more writes.
func (v *volume) retireSegment(segment *segment, entries []blockEntry) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.retiredSegments) >= maxRetainedFooterCount {
		entries = nil
	}
	segment.isActive.Store(false)
	v.retiredSegments = append(v.retiredSegments, retiredSegment{segment, entries})
	v.wakeMaintenance()
}

func (v *volume) takeRetiredSegments() []retiredSegment {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	queue := v.retiredSegments
	v.retiredSegments = nil
	return queue
}

// sealRetiredSegments writes the footer of each retired segment, or removes it if it is empty.
// A segment that fails stays open until the disk is attached again.
func (v *volume) sealRetiredSegments() (err error) {
	for _, retired := range v.takeRetiredSegments() {
		switch row := retired.getRow(); {
		case !v.isModifiable(retired.segment):
		case row.isEmpty():
			err = errors.Join(err, v.removeSegment(retired.segment))
		case !row.IsSealed:
			err = errors.Join(err, v.sealSegment(retired, row.End))
		}
	}
	return err
}

func (v *volume) sealSegment(retired retiredSegment, end int64) error {
	err := v.withSegmentFile(retired.segment, true, func(file *deviceFile) (err error) {
		end, err = retired.writeFooter(file, end, retired.entries)
		return err
	})
	if err != nil {
		return err
	}
	return v.markSealed(retired.segment, end)
}

// markSealed records the final size of segment. The row follows the segment's index rows in Pebble's log,
// so it is never durable without them.
func (v *volume) markSealed(segment *segment, size int64) error {
	return v.catalog.update(func(t *transaction) {
		row := t.editRow(segment)
		row.IsSealed, row.End = true, size
	})
}

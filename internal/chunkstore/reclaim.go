package chunkstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/disk"
)

const (
	// maxPendingDeleteCount bounds the queue of Delete, which drops the excess.
	maxPendingDeleteCount = 1 << 17
	// A round of reclamation ends at the first of these limits.
	maxPunchesPerRound     = 256
	maxGarbageRowsPerRound = 1 << 14
	maxFreedBytesPerRound  = 256 << 20
	// maxRetainedFooterCount bounds the retired segments whose entries stay in memory; the others are rescanned.
	maxRetainedFooterCount = 8
)

// Delete queues bodies for deletion and never blocks. It is a hint: a full queue or a restart drops it.
func (s *Store) Delete(shard cluster.GroupID, ids ...chunk.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	acceptedCount := min(len(ids), maxPendingDeleteCount-len(s.pendingDeletes))
	s.pendingDeletes = appendBodyKeys(s.pendingDeletes, shard, ids[:acceptedCount])
	s.metrics.droppedDeletes.Add(float64(len(ids) - acceptedCount))
	if acceptedCount > 0 {
		s.wakeMaintenance()
	}
}

// DeleteNow removes bodies from the index before it returns. Their space is freed in the background.
// The removal is durable with the next metadata sync.
func (s *Store) DeleteNow(ctx context.Context, shard cluster.GroupID, ids ...chunk.ID) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	return s.deleteBodies(ctx, appendBodyKeys(nil, shard, ids))
}

func appendBodyKeys(keys []bodyKey, shard cluster.GroupID, ids []chunk.ID) []bodyKey {
	for _, id := range ids {
		keys = append(keys, bodyKey{shard, id})
	}
	return keys
}

func (s *Store) deleteBodies(ctx context.Context, keys []bodyKey) error {
	for page := range slices.Chunk(keys, rowsPerTransaction) {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := s.updateIndex(func(t *transaction) {
			for _, key := range page {
				t.freeBody(key)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) applyPendingDeletes() error {
	s.mutex.Lock()
	keys := s.pendingDeletes
	s.pendingDeletes = nil
	s.mutex.Unlock()
	return s.deleteBodies(s.lifetime, keys)
}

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
	id segmentID
	// rows are the garbage rows, and holes the same ranges with adjacent ones merged.
	rows, holes []extent
}

// listGarbage returns one round of garbage from cursor on, and the next cursor.
func (s *Store) listGarbage(cursor []byte) (round []*segmentGarbage, next []byte, err error) {
	var current *segmentGarbage
	var rowCount, punchCount, byteCount int64
	next, err = tableGarbage.scan(s.config.Metadata, cursor, func(key, _ []byte) (bool, error) {
		row := extent{
			segmentID(tableGarbage.parseNumericField(key, 0)),
			int64(tableGarbage.parseNumericField(key, 1)), int64(tableGarbage.parseNumericField(key, 2)),
		}
		if current == nil || current.id != row.segment {
			current = &segmentGarbage{id: row.segment}
			round = append(round, current)
		}
		current.rows = append(current.rows, row)
		if last := len(current.holes) - 1; last >= 0 && current.holes[last].end == row.offset {
			current.holes[last].end = row.end
		} else if row.end > row.offset {
			current.holes = append(current.holes, row)
			punchCount++
		}
		rowCount, byteCount = rowCount+1, byteCount+row.end-row.offset
		return rowCount < maxGarbageRowsPerRound && punchCount < maxPunchesPerRound && byteCount < maxFreedBytesPerRound, nil
	})
	return round, next, err
}

// reclaimSpace frees one round of garbage from cursor on, and returns the next cursor, or nil after the last row.
func (s *Store) reclaimSpace(cursor []byte) ([]byte, error) {
	round, next, err := s.listGarbage(cursor)
	if err != nil || len(round) == 0 {
		return nil, err
	}
	// The garbage rows must be durable first, or a crash would restore index rows that name holes.
	if err := s.config.Metadata.LogData(nil, pebble.Sync); err != nil {
		return nil, err
	}
	for _, garbage := range round {
		err = errors.Join(err, s.reclaimSegment(garbage))
	}
	return next, err
}

func (s *Store) reclaimSegment(garbage *segmentGarbage) error {
	s.mutex.Lock()
	segment := s.segments[garbage.id]
	isIntact := segment != nil && s.isIntact(segment)
	isRemovable := isIntact && segment.row.isEmpty() && !segment.isActive
	s.mutex.Unlock()
	if !isIntact {
		return nil
	}
	if isRemovable {
		return s.removeSegment(segment)
	}
	err := s.modifySegment(segment, func(file disk.File) error {
		for _, hole := range garbage.holes {
			if err := file.PunchHole(hole.offset, hole.end-hole.offset); err != nil {
				return err
			}
			s.metrics.punchedBytes.Add(float64(hole.end - hole.offset))
		}
		// The holes must be durable before their garbage rows go, or a crash would leak the space.
		return file.Sync()
	})
	if err != nil {
		return err
	}
	batch := s.config.Metadata.NewBatch()
	defer batch.Close()
	for _, row := range garbage.rows {
		err = errors.Join(err, batch.Delete(row.makeKey(), nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

// modifySegment runs modify on a new descriptor, so that it cannot consume a sync error meant for a writer.
// It refuses a file of the wrong size, and reports a failure as damage to the segment or to its disk.
func (s *Store) modifySegment(segment *segment, modify func(disk.File) error) error {
	if err := s.checkSize(segment); err != nil {
		return err
	}
	file, err := s.config.FileSystem.Open(segment.getPath())
	if err == nil {
		err = errors.Join(modify(file), file.Close())
	}
	s.handleSegmentError(segment, err)
	return err
}

// removeSegment unlinks an empty segment that no writer owns.
func (s *Store) removeSegment(segment *segment) error {
	// The row must be durably empty first, or a crash would turn the absent file into lost bodies.
	if err := s.config.Metadata.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	err := s.config.FileSystem.Remove(segment.getPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = s.config.FileSystem.SyncDirectory(segment.volume.directory)
	}
	if err != nil {
		s.handleSegmentError(segment, err)
		return err
	}
	return s.forgetSegment(segment)
}

// retiredSegment is a segment with the entries of its footer, or nil if they must be read from its headers.
type retiredSegment struct {
	*segment
	entries []blockEntry
}

// retireSegment queues a segment that takes no more writes.
func (s *Store) retireSegment(segment *segment, entries []blockEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.retiredSegments) >= maxRetainedFooterCount {
		entries = nil
	}
	segment.isActive = false
	s.retiredSegments = append(s.retiredSegments, retiredSegment{segment, entries})
	s.wakeMaintenance()
}

// sealRetiredSegments writes the footer of each retired segment, or removes it if it is empty.
// A segment that fails stays open until the next start.
func (s *Store) sealRetiredSegments() (err error) {
	s.mutex.Lock()
	queue := s.retiredSegments
	s.retiredSegments = nil
	s.mutex.Unlock()
	for _, retired := range queue {
		s.mutex.Lock()
		row, isIntact := retired.row, s.isIntact(retired.segment)
		s.mutex.Unlock()
		switch {
		case !isIntact || s.lifetime.Err() != nil:
		case row.isEmpty():
			err = errors.Join(err, s.removeSegment(retired.segment))
		case !row.IsSealed:
			err = errors.Join(err, s.sealSegment(retired, row.End))
		}
	}
	return err
}

func (s *Store) sealSegment(retired retiredSegment, end int64) error {
	err := s.modifySegment(retired.segment, func(file disk.File) (err error) {
		end, err = retired.writeFooter(file, end, retired.entries)
		return err
	})
	if err != nil {
		return err
	}
	return s.markSealed(retired.segment, end)
}

// markSealed records the final size of segment. The row follows the segment's index rows in Pebble's log,
// so it is never durable without them.
func (s *Store) markSealed(segment *segment, size int64) error {
	return s.updateIndex(func(t *transaction) {
		row := t.editRow(segment)
		row.IsSealed, row.End = true, size
	})
}

package chunkstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
)

// reportDamage has maintenance check every body of segment.
func (s *Store) reportDamage(segment *segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.segments[segment.id] == segment {
		s.damagedSegments[segment] = struct{}{}
		s.wakeMaintenance()
	}
}

// HasUnresolvedDamage reports whether the index may still list bodies of a damaged file or a failed disk.
// Once it is false, OnBodiesLost has been called for every such body.
func (s *Store) HasUnresolvedDamage() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.damagedSegments) > 0
}

// handleSegmentError attributes err, which may be nil, to the segment's file or to its disk.
func (s *Store) handleSegmentError(segment *segment, err error) {
	switch {
	case err == nil, isResourceError(err):
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, io.ErrUnexpectedEOF):
		s.reportDamage(segment)
	default:
		s.failVolume(segment.volume, err)
	}
}

// checkSize reports damage and returns an error unless the file of segment exists with a plausible size.
func (s *Store) checkSize(segment *segment) error {
	row := s.getSegmentRow(segment)
	size, err := s.config.FileSystem.GetSize(segment.getPath())
	if err == nil && !row.isSizeExpected(size) {
		err = fmt.Errorf("%s has %d bytes, expected %d: %w", segment.getPath(), size, row.End, io.ErrUnexpectedEOF)
	}
	s.handleSegmentError(segment, err)
	return err
}

// resolveDamage drops the rows of segments that are gone, and rehashes the bodies of the other damaged segments.
// It reads the whole index once, however many segments are damaged. After an error it can be repeated.
func (s *Store) resolveDamage() error {
	s.mutex.Lock()
	damaged := maps.Clone(s.damagedSegments)
	s.mutex.Unlock()
	if len(damaged) == 0 {
		return nil
	}
	isLost := make(map[segmentID]bool, len(damaged))
	for segment := range damaged {
		var err error
		if isLost[segment.id], err = s.closeDamagedSegment(segment); err != nil {
			return err
		}
	}
	for _, table := range []table{tableIndex, tableQuarantine} {
		isMatch := func(entry IndexEntry) bool {
			isSegmentLost, isDamaged := isLost[entry.segment]
			return isSegmentLost || (isDamaged && table == tableIndex)
		}
		err := table.forEachPage(s.config.Metadata, isMatch, func(rows []indexRow) error {
			return s.dropBadRows(table, rows, isLost)
		})
		if err != nil {
			return err
		}
	}
	for segment := range damaged {
		if err := s.finishDamagedSegment(segment, isLost[segment.id]); err != nil {
			return err
		}
	}
	s.config.Logger.Warn("checked the bodies of damaged or lost segments", "segmentCount", len(damaged))
	return s.syncIndex()
}

// closeDamagedSegment waits for any transaction that saw the segment intact, and reports whether it is lost.
// A segment that is not lost gets an impossible size, so that a restart repeats the check.
func (s *Store) closeDamagedSegment(segment *segment) (isLost bool, err error) {
	s.files.evict(segment)
	if isLost = s.isVolumeFailed(segment.volume) || s.getSegmentRow(segment).IsLost; !isLost {
		_, err := s.config.FileSystem.GetSize(segment.getPath())
		isLost = errors.Is(err, fs.ErrNotExist)
	}
	return isLost, s.updateIndex(func(t *transaction) {
		row := t.editRow(segment)
		row.IsLost, row.IsSealed, row.End = isLost, true, -1
		if row.BodyCount > 0 {
			t.notifyBodiesLost()
		}
	})
}

// dropBadRows removes the rows of lost segments, and quarantines the other rows if they fail verification.
func (s *Store) dropBadRows(table table, rows []indexRow, isLost map[segmentID]bool) error {
	var badRows []indexRow
	for _, row := range rows {
		if !isLost[row.entry.segment] {
			body, err := s.readCopy(s.lifetime, ClassRepair, row)
			body.Release()
			if err == nil {
				continue
			}
			if !errors.Is(err, chunk.ErrCorrupt) {
				return err
			}
		}
		badRows = append(badRows, row)
	}
	err := s.updateIndex(func(t *transaction) {
		for _, row := range badRows {
			if !t.hasRow(table, row) {
				continue
			}
			t.removeRow(table, row)
			if !isLost[row.entry.segment] {
				t.quarantine(row)
			}
		}
		if table == tableIndex && len(badRows) > 0 {
			s.metrics.lostBodies.Add(float64(len(badRows)))
			t.notifyBodiesLost()
		}
	})
	return errors.Join(err, s.lifetime.Err())
}

// finishDamagedSegment forgets a lost segment, and accepts the present size of any other.
func (s *Store) finishDamagedSegment(segment *segment, isLost bool) error {
	var err error
	if isLost {
		err = s.forgetSegment(segment)
	} else {
		var size int64
		size, err = s.config.FileSystem.GetSize(segment.getPath())
		if s.handleSegmentError(segment, err); err == nil {
			err = s.markSealed(segment, size)
		} else if !isResourceError(err) {
			// The file or its disk was lost during the check, which maintenance repeats.
			return nil
		}
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A disk that failed during the check needs another pass.
	if isLost || segment.volume.failure == nil {
		delete(s.damagedSegments, segment)
	}
	if !isLost && !segment.isActive {
		s.retiredSegments = append(s.retiredSegments, retiredSegment{segment: segment})
	}
	s.hasGarbage = true
	s.wakeMaintenance()
	return nil
}

// ListQuarantinedChunks returns up to maxCount chunks of each shard whose copy here is quarantined.
func (s *Store) ListQuarantinedChunks(maxCount int) (map[cluster.GroupID][]chunk.ID, error) {
	chunks := map[cluster.GroupID][]chunk.ID{}
	_, err := tableQuarantine.scan(s.config.Metadata, nil, func(encoded, _ []byte) (bool, error) {
		if key := tableQuarantine.parseBodyKey(encoded); len(chunks[key.shard]) < maxCount {
			chunks[key.shard] = append(chunks[key.shard], key.id)
		}
		return true, nil
	})
	return chunks, err
}

// retryQuarantine indexes the quarantined copies that pass verification again, as after a transient read error.
// It checks a bounded number from cursor on, and returns the next cursor.
func (s *Store) retryQuarantine(cursor []byte) ([]byte, error) {
	const maxRowCount = 256
	var rows []indexRow
	next, err := tableQuarantine.scan(s.config.Metadata, cursor, func(key, value []byte) (bool, error) {
		entry, err := ParseIndexValue(value)
		if err == nil {
			rows = append(rows, indexRow{tableQuarantine.parseBodyKey(key), entry})
		}
		return len(rows) < maxRowCount, err
	})
	for _, row := range rows {
		body, readErr := s.readCopy(s.lifetime, ClassRepair, row)
		if body.Release(); readErr != nil {
			continue
		}
		err = errors.Join(err, s.updateIndex(func(t *transaction) {
			if t.hasRow(tableQuarantine, row) {
				t.removeRow(tableQuarantine, row)
				t.putBody(row)
			}
		}))
	}
	return next, err
}

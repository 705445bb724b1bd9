package chunkstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/codec"
	"github.com/kavrel/kavrel/internal/disk"
	"github.com/kavrel/kavrel/internal/metastore"
)

// recover makes the index agree with the disks. Unless a disk lost data or the metadata is new,
// it reads one row and one file size per segment, and the records that the index lacks.
func (s *Store) recover() error {
	rows := map[segmentID]segmentRow{}
	_, err := tableSegment.scan(s.config.Metadata, nil, func(key, value []byte) (bool, error) {
		var row segmentRow
		err := codec.Unmarshal(value, &row)
		rows[segmentID(tableSegment.parseNumericField(key, 0))] = row
		return true, err
	})
	if err != nil {
		return err
	}
	if err := s.attachVolumes(rows); err != nil {
		return err
	}
	segments := s.loadSegments(rows)
	steps := []func(*volume) error{
		func(v *volume) error { s.checkSegmentsAtStart(segments[v]); return nil },
		s.indexNewRecords,
	}
	for _, step := range steps {
		var group errgroup.Group
		for _, v := range s.volumes {
			group.Go(func() error { return step(v) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if err := s.resolveDamage(); err != nil {
			return err
		}
	}
	return s.syncIndex()
}

// attachVolumes reads the label of every directory, and writes new labels only if none is refused.
func (s *Store) attachVolumes(rows map[segmentID]segmentRow) error {
	knownDisks := map[DiskID]bool{}
	for _, row := range rows {
		knownDisks[row.Disk] = true
	}
	// hadLabel has an entry for each volume that needs a new label.
	hadLabel := map[*volume]bool{}
	for _, directory := range s.config.Directories {
		found, isFound, readErr := s.readLabel(directory)
		if isResourceError(readErr) {
			return readErr
		}
		if !isFound {
			found = label{Disk: DiskID(generateID())}
		} else if err := s.checkLabel(directory, found, knownDisks); err != nil {
			return err
		}
		v := s.newVolume(found.Disk, directory)
		for _, other := range s.volumes {
			if other.id == v.id || isSameDirectory(other.directory, directory) {
				return fmt.Errorf("body directories %s and %s are the same disk", other.directory, directory)
			}
		}
		var err error
		if v.isDraining, err = metastore.GetRow(s.config.Metadata, tableDraining.makeNumericKey(uint64(v.id)), nil); err != nil {
			return err
		}
		s.volumes = append(s.volumes, v)
		if readErr != nil {
			s.failVolume(v, readErr)
		} else if !isFound || found.Node != s.config.Node || found.NodeName != s.config.NodeName {
			hadLabel[v] = isFound
		}
	}
	for v, isAdopted := range hadLabel {
		// A full disk serves under its old label, which names the same disk ID, until a later start replaces it.
		if err := s.writeLabel(v); err != nil && (!isAdopted || !errors.Is(err, disk.ErrNoSpace)) {
			s.failVolume(v, err)
		}
	}
	for _, v := range s.volumes {
		if _, err := s.refreshUsage(v); err != nil {
			s.failVolume(v, err)
		}
	}
	return nil
}

// checkLabel accepts a disk of this node, a disk that the metadata knows, and,
// while the metadata knows no segment, a disk of an earlier node with the same name.
func (s *Store) checkLabel(directory string, found label, knownDisks map[DiskID]bool) error {
	if found.Version > formatVersion {
		return fmt.Errorf("%s has format %d, expected at most %d: %w",
			directory, found.Version, formatVersion, metastore.ErrNewerFormat)
	}
	if found.Node == s.config.Node || knownDisks[found.Disk] || (len(knownDisks) == 0 && found.NodeName == s.config.NodeName) {
		return nil
	}
	return fmt.Errorf("%w: %s was written by node %q (%s), and this is node %q (%s); use another directory or empty it",
		ErrForeignDisk, directory, found.NodeName, found.Node, s.config.NodeName, s.config.Node)
}

// loadSegments registers rows, marks those of absent disks as damaged, and returns the others by disk.
func (s *Store) loadSegments(rows map[segmentID]segmentRow) map[*volume][]*segment {
	segments := map[*volume][]*segment{}
	absentVolume := &volume{failure: ErrNoDisk}
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		loaded := &segment{id: id, volume: absentVolume}
		if index := slices.IndexFunc(s.volumes, func(v *volume) bool { return v.id == rows[id].Disk }); index >= 0 {
			loaded.volume = s.volumes[index]
		}
		s.segments[id] = loaded
		if s.setSegmentRow(loaded, rows[id]); s.isIntact(loaded) {
			segments[loaded.volume] = append(segments[loaded.volume], loaded)
		} else {
			s.damagedSegments[loaded] = struct{}{}
		}
	}
	return segments
}

// checkSegmentsAtStart reports each segment that is absent, short or older than its row.
func (s *Store) checkSegmentsAtStart(segments []*segment) {
	for _, segment := range segments {
		row := s.getSegmentRow(segment)
		if s.checkSize(segment) != nil || row.IsSealed || row.End == 0 {
			continue
		}
		// modifySegment reports its own failure.
		_ = s.modifySegment(segment, func(file disk.File) error {
			header, isValid, _ := segment.readIndexBlock(file, kindHeader, row.NewestRecord)
			if !isValid || header.link != row.End {
				s.reportDamage(segment)
			}
			return nil
		})
	}
}

// indexNewRecords indexes the tails of open segments and all segments that have no row.
// It returns only errors of the metadata and of process limits; a disk error takes v out of service.
func (s *Store) indexNewRecords(v *volume) error {
	if s.isVolumeFailed(v) {
		return nil
	}
	// After a process crash, a file may be visible although its directory entry is not durable.
	names, err := s.config.FileSystem.List(v.directory)
	if err = errors.Join(err, s.config.FileSystem.SyncDirectory(v.directory)); err != nil {
		s.failVolume(v, err)
	}
	for _, name := range names {
		id, isSegment := parseSegmentName(name)
		if !isSegment || s.isVolumeFailed(v) {
			continue
		}
		segment := s.getSegment(id)
		if segment == nil {
			segment = s.addSegment(id, v, false)
		}
		row := s.getSegmentRow(segment)
		if segment.volume != v || (row.IsSealed && !row.isEmpty()) {
			continue
		}
		if !row.IsSealed {
			err := s.modifySegment(segment, func(file disk.File) error { return s.indexSegment(segment, file, row.End) })
			if isResourceError(err) {
				return err
			}
		}
		s.retireSegment(segment, nil)
	}
	return nil
}

// indexSegment indexes the bodies after offset: in one step from a footer, or else record by record.
func (s *Store) indexSegment(segment *segment, file disk.File, offset int64) error {
	// After a process crash, a record may be readable although it is not durable.
	if err := file.Sync(); err != nil {
		return err
	}
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	if offset == 0 {
		entries, hasFooter, err := segment.readFooter(file, size)
		if err != nil {
			return err
		}
		if hasFooter {
			return s.indexEntries(segment, file, entries, true, func(row *segmentRow) { row.IsSealed, row.End = true, size })
		}
	}
	return segment.scanRecords(file, offset, size, func(header indexBlock) error {
		return s.indexEntries(segment, file, header.entries, false, func(row *segmentRow) {
			row.NewestRecord, row.End = header.offset, min(header.link, size-size%blockSize)
		})
	})
}

// copyState is the result of examining a body during recovery.
type copyState uint8

const (
	copyGood copyState = iota
	// copyIncomplete is punched, or was never written in full.
	copyIncomplete
	// copyBad is complete but wrong or unreadable.
	copyBad
)

// indexEntries examines entries and commits their rows together with updateRow.
func (s *Store) indexEntries(
	segment *segment, file disk.File, entries []blockEntry, isFromFooter bool, updateRow func(*segmentRow),
) error {
	states := make([]copyState, len(entries))
	for index, entry := range entries {
		var err error
		if states[index], err = s.examineCopy(file, segment.makeIndexRow(entry), isFromFooter); err != nil {
			return err
		}
	}
	return s.updateIndex(func(t *transaction) {
		updateRow(t.editRow(segment))
		for index, entry := range entries {
			row := segment.makeIndexRow(entry)
			switch _, isIndexed := t.getEntry(tableIndex, row.key); {
			case states[index] == copyGood:
				t.putBody(row)
			case states[index] == copyBad && !isIndexed:
				t.quarantine(row)
			default:
				t.addGarbage(row.entry)
			}
		}
	})
}

// examineCopy hashes a body, unless a footer lists it, it has no hole, and it would replace no other copy.
// Such a body is left to the scrubber, because hashing every sealed segment would take days.
func (s *Store) examineCopy(file disk.File, row indexRow, isFromFooter bool) (copyState, error) {
	hole, err := file.FindHole(row.entry.offset)
	if err != nil {
		return copyBad, err
	}
	hasHole := hole < row.entry.getEnd()
	if isFromFooter && !hasHole {
		if isIndexed, err := HasBody(s.config.Metadata, row.key.shard, row.key.id); err != nil || !isIndexed {
			return copyGood, err
		}
	}
	// A hole is not proof of deletion: some file systems and copy tools store zeros as holes.
	body, err := readAndHash(file, row)
	body.Release()
	switch {
	case err == nil:
		return copyGood, nil
	case !errors.Is(err, chunk.ErrCorrupt):
		return copyBad, err
	case hasHole:
		return copyIncomplete, nil
	}
	return copyBad, nil
}

package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

// reportDamage has maintenance check every body of segment.
func (v *volume) reportDamage(segment *segment) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if segment.disk == v.getDiskID() && v.catalog.getSegment(segment.id) == segment {
		v.damagedSegments[segment] = struct{}{}
		v.wakeMaintenance()
	}
}

// handleSegmentError attributes err, which may be nil, to the segment's file or to its disk.
func (v *volume) handleSegmentError(segment *segment, err error) {
	if isFileDamage(err) {
		v.reportDamage(segment)
	} else if isDeviceError(err) && !isResourceError(err) {
		v.leaveService(err)
	}
}

// checkSize reports damage and returns an error unless the file of segment exists with a plausible size.
func (v *volume) checkSize(segment *segment) error {
	row := segment.getRow()
	size, err := v.getSegmentSize(segment.id)
	if err == nil && !row.isSizeExpected(size) {
		err = fmt.Errorf("%s has %d bytes, expected %d: %w", v.device.getPath(segment.getName().String()), size, row.End, io.ErrUnexpectedEOF)
	}
	v.handleSegmentError(segment, err)
	return err
}

// withSegmentFile runs use on a new descriptor, so that it cannot consume a sync error meant for a writer.
// It refuses a file of the wrong size, and reports a failure as damage to the segment or to its disk.
func (v *volume) withSegmentFile(segment *segment, isWritable bool, use func(*deviceFile) error) (err error) {
	if err := v.checkSize(segment); err != nil {
		return err
	}
	var file *deviceFile
	if isWritable {
		file, err = v.openWritableSegment(segment.id)
	} else {
		file, err = v.openSegment(v.lifetime, classMaintenance, segment.id)
	}
	if err == nil {
		defer file.release()
		err = use(file)
	}
	v.handleSegmentError(segment, err)
	return err
}

// checkMounted must succeed before an absent file counts as lost, since every file of an unmounted or exchanged disk is absent.
func (v *volume) checkMounted(ctx context.Context, class Class) error {
	if _, err := v.device.getFileSize(ctx, class, labelName); err != nil {
		return err
	}
	found, err := v.readLabel()
	if found != nil && found.Disk != v.getDiskID() {
		return deviceError{fmt.Errorf("%s has disk %s, so disk %s is %w", v.device.directory, found.Disk, v.getDiskID(), disk.ErrNotMounted)}
	}
	return err
}

// resolveDamage drops the rows of segments that are gone, and rehashes the bodies of the other damaged segments.
// It reads the whole index at most twice, however many segments are damaged. After an error it can be repeated.
func (v *volume) resolveDamage(isWritable bool) error {
	v.mutex.Lock()
	damaged := slices.Collect(maps.Keys(v.damagedSegments))
	v.mutex.Unlock()
	if len(damaged) == 0 {
		return nil
	}
	var lost []*segment
	present := map[segmentID]*segment{}
	for _, segment := range damaged {
		switch isLost, err := v.closeDamagedSegment(segment); {
		case err != nil:
			return err
		case isLost:
			lost = append(lost, segment)
		default:
			present[segment.id] = segment
		}
	}
	if err := v.catalog.dropSegments(lost); err != nil {
		return err
	}
	v.clearDamage(lost...)
	if len(present) == 0 {
		return nil
	}
	err := tableIndex.forEachPage(v.config.Metadata, func(entry IndexEntry) bool { return present[entry.segment] != nil }, v.quarantineBadRows)
	if err != nil {
		return err
	}
	for _, segment := range present {
		if err := v.acceptSize(segment, isWritable); err != nil && !isFileDamage(err) {
			return err
		}
	}
	v.config.Logger.Warn("checked the bodies of damaged segments", "directory", v.device.directory, "segmentCount", len(present))
	return v.catalog.sync()
}

// closeDamagedSegment reports whether segment is lost. If not, it waits for any transaction that saw the segment
// intact, and gives it an impossible size, so that a restart repeats the check.
func (v *volume) closeDamagedSegment(segment *segment) (isLost bool, err error) {
	if v.files.evict(segment); segment.getRow().IsLost {
		return true, nil
	}
	if _, err := v.getSegmentSize(segment.id); errors.Is(err, fs.ErrNotExist) {
		return true, v.checkMounted(v.lifetime, classMaintenance)
	}
	return false, v.catalog.update(func(t *transaction) {
		row := t.editRow(segment)
		if row.IsSealed, row.End = true, -1; row.BodyCount > 0 {
			t.notifyBodiesLost()
		}
	})
}

// quarantineBadRows quarantines those of the index rows that fail verification.
func (v *volume) quarantineBadRows(rows []indexRow) error {
	var badRows []indexRow
	for _, row := range rows {
		body, err := v.readCopy(v.lifetime, classMaintenance, row)
		if body.Release(); errors.Is(err, chunk.ErrCorrupt) || isMediaError(err) {
			badRows = append(badRows, row)
		} else if err != nil {
			return err
		}
	}
	v.badCopyCount.Add(int64(len(badRows)))
	return v.catalog.dropRows(tableIndex, badRows, true)
}

// acceptSize ends the check of a damaged segment. If its file was lost meanwhile, maintenance repeats the check.
func (v *volume) acceptSize(segment *segment, isWritable bool) error {
	size, err := v.getSegmentSize(segment.id)
	if err == nil && isWritable && isOpenSize(size) {
		// Every earlier image with this size would pass for the checked file.
		size += blockSize
		err = v.extendSegment(segment, size)
	}
	if v.handleSegmentError(segment, err); err == nil {
		err = v.markSealed(segment, size)
	}
	if err != nil {
		return err
	}
	if v.clearDamage(segment); !segment.isActive.Load() {
		v.retireSegment(segment, nil)
	}
	v.reportGarbage()
	return nil
}

// extendSegment durably sets the size of a segment that closeDamagedSegment has closed.
func (v *volume) extendSegment(segment *segment, size int64) error {
	// A crash must not restore a row that happens to expect size.
	if err := v.config.Metadata.Sync(); err != nil {
		return err
	}
	file, err := v.openWritableSegment(segment.id)
	if err != nil {
		return err
	}
	defer file.release()
	if err := file.truncate(size); err != nil {
		return err
	}
	return file.sync()
}

func (v *volume) clearDamage(segments ...*segment) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, segment := range segments {
		v.files.evict(segment)
		delete(v.damagedSegments, segment)
	}
}

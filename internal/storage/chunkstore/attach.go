package chunkstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// recover attaches all disks concurrently. It modifies none of them unless every readable label is accepted.
func (s *Store) recover() error {
	for index, directory := range s.config.Directories {
		for _, other := range s.config.Directories[:index] {
			if isSameDirectory(other, directory) {
				return newSameDiskError(other, directory)
			}
		}
	}
	err := s.catalog.loadSegments()
	if err != nil {
		return err
	}
	type identification struct {
		volume *volume
		label  *label
		err    error
	}
	identifications := async.Map(s.volumes, func(v *volume) identification {
		found, err := v.identifyDisk()
		return identification{v, found, err}
	})
	for _, identified := range identifications {
		if identified.err != nil && !isDeviceError(identified.err) {
			return identified.err
		}
	}
	err = errors.Join(async.Map(identifications, func(identified identification) error {
		err := identified.err
		if err == nil {
			err = identified.volume.attachDisk(identified.label)
		}
		if isDeviceError(err) {
			identified.volume.recordAttachFailure(err)
			return nil
		}
		return err
	})...)
	hasUncountedBodies := func(disk DiskID) bool { return !s.IsDiskInService(disk) && s.catalog.getTotals(disk).bodyCount > 0 }
	if err == nil && len(s.catalog.listDisks(hasUncountedBodies)) > 0 {
		err = s.catalog.update((*transaction).notifyBodiesLost)
	}
	if err != nil {
		return err
	}
	for _, v := range s.volumes {
		// Directories may share a volume, which the others have changed since. checkDisk handles a lasting error.
		_, _ = v.refreshUsage(classMaintenance)
	}
	return errors.Join(s.catalog.dropRemovedDisks(), s.catalog.sync())
}

func newSameDiskError(first, second string) error {
	return fmt.Errorf("body directories %s and %s are the same disk", first, second)
}

// reattachDisk returns a volume to service if its disk works again or another disk is in its directory.
func (v *volume) reattachDisk() {
	// A writer that still runs owns a segment, and no writer starts while the volume is out of service.
	isIdle := v.areWritersIdle()
	if v.closeFiles(); !isIdle {
		return
	}
	// Another directory may have the path by now.
	v.device.unlockDirectory()
	found, err := v.identifyDisk()
	if err == nil {
		err = v.attachDisk(found)
	}
	if err != nil && v.lifetime.Err() == nil {
		v.recordAttachFailure(err)
	}
}

func (v *volume) recordAttachFailure(cause error) {
	v.device.unlockDirectory()
	v.mutex.Lock()
	isRepeated := v.failure != nil && v.failure.Error() == cause.Error()
	v.failure = cause
	v.mutex.Unlock()
	if !isRepeated && errors.Is(cause, errAwaitingMap) {
		v.config.Logger.Info("body disk is not in service yet", "directory", v.device.directory, "cause", cause)
	} else if !isRepeated {
		v.logFailure(cause)
	}
}

// identifyDisk claims the disk that the directory's label names. It returns nil if there is no intact label.
func (v *volume) identifyDisk() (*label, error) {
	if _, err := v.refreshUsage(classMaintenance); err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.isDiskAbsent.Store(errors.Is(err, disk.ErrNotMounted))
		return nil, err
	}
	if err := v.device.lockDirectory(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	found, err := v.readLabelUnlessBad()
	v.isDiskAbsent.Store(err == nil && (found == nil || found.Disk != v.getDiskID()))
	if found == nil {
		return nil, err
	}
	if err := v.checkOwnership(found); err != nil {
		return nil, err
	}
	return found, v.claimDisk(found.Disk)
}

// claimDisk makes id the disk of v, and forgets the state of any previous one.
func (v *volume) claimDisk(id DiskID) error {
	if v.catalog.confirmDisk(v, id) {
		return nil
	}
	isDraining, err := metastore.GetRow(v.config.Metadata, tableDraining.makeNumericKey(uint64(id)), nil)
	if err != nil {
		return err
	}
	v.isIndexed.Store(false)
	if owner := v.catalog.claimDisk(v, id); owner != v {
		return newSameDiskError(owner.device.directory, v.device.directory)
	}
	v.isDraining.Store(isDraining)
	v.device.clearWriteError()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	clear(v.damagedSegments)
	return nil
}

// attachDisk makes the index agree with the disk and puts the volume into service. found is the result of identifyDisk.
// A disk that cannot or must not be written stays out of service, but is indexed once, so that it serves its bodies.
func (v *volume) attachDisk(found *label) error {
	writeErr := v.prepareLabel(found)
	if writeErr != nil && (found == nil || v.isIndexed.Load()) {
		return writeErr
	}
	if err := v.recoverSegments(writeErr == nil); err != nil {
		return err
	}
	if v.isIndexed.Store(true); writeErr != nil {
		return writeErr
	}
	if _, err := v.refreshUsage(classMaintenance); err != nil {
		return err
	}
	v.enterService()
	return nil
}

// prepareLabel returns nil if the disk is writable and has a label that identifyDisk accepts.
func (v *volume) prepareLabel(found *label) error {
	if found == nil {
		if err := v.labelDirectory(); err != nil {
			return err
		}
	}
	// A disk that has failed a write is not trusted again by this process.
	if err := v.device.getWriteError(); err != nil || found == nil {
		return err
	}
	return v.updateLabel(found)
}

// labelDirectory labels a directory without an intact label. It is a new disk unless it holds a segment of the volume.
func (v *volume) labelDirectory() error {
	ids, err := v.listSegmentFiles()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	id := v.getDiskID()
	if !slices.ContainsFunc(ids, func(file segmentID) bool {
		segment := v.catalog.getSegment(file)
		return segment != nil && segment.disk == id
	}) {
		id = DiskID(generateID())
	}
	if err := v.writeLabel(v.makeLabel(id, nil)); err != nil {
		return err
	}
	return v.claimDisk(id)
}

package chunkstore

import (
	"cmp"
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
	// The choice between the copies of two disks depends on isEligible of both.
	attachments := async.Map(identifications, func(identified identification) attachment {
		if identified.err != nil {
			return attachment{volume: identified.volume, err: identified.err}
		}
		return identified.volume.prepareAttachment(identified.label)
	})
	err = errors.Join(async.Map(attachments, func(prepared attachment) error {
		err := prepared.attachDisk()
		if isDeviceError(err) {
			prepared.volume.recordAttachFailure(err)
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
	v.device.probeIfHung(v.getDiskID())
	// A writer that still runs owns a segment, and no writer starts while the volume is out of service.
	isIdle := v.areWritersIdle()
	if v.closeFiles(); !isIdle {
		return
	}
	// Another directory may have the path by now.
	v.device.unbindDirectory()
	found, err := v.identifyDisk()
	if err == nil {
		err = v.prepareAttachment(found).attachDisk()
	}
	if err != nil && v.lifetime.Err() == nil {
		v.recordAttachFailure(err)
	}
}

func (v *volume) recordAttachFailure(cause error) {
	v.device.unbindDirectory()
	v.isEligible.Store(false)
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

// identifyDisk binds the directory if it exists, and claims the disk that its label names.
// Without an intact label it claims none, and returns the result of inferLabel. It returns nil for an absent directory.
func (v *volume) identifyDisk() (*label, error) {
	if _, err := v.refreshUsage(classMaintenance); err != nil && !errors.Is(err, fs.ErrNotExist) {
		v.isDiskAbsent.Store(errors.Is(err, disk.ErrNotMounted))
		return nil, err
	}
	if err := v.device.bindDirectory(); errors.Is(err, fs.ErrNotExist) {
		v.isDiskAbsent.Store(true)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found, err := v.readLabelUnlessBad()
	v.isDiskAbsent.Store(err == nil && (found == nil || found.Disk != v.getDiskID()))
	if err != nil {
		return nil, err
	}
	if found == nil {
		return v.inferLabel()
	}
	if found.Cluster == 0 {
		// The label gets its cluster at the first check after the join, which segments may precede. An old release may also have removed it.
		files, err := v.listSegmentFiles()
		if err != nil {
			return nil, err
		}
		if found.Cluster = cmp.Or(v.findOwnCluster(files, v.getMap()), v.findOwnCluster(files, nil)); found.Cluster != 0 && v.getMap() == nil {
			// The segments are those of an earlier incarnation, whichever the label names.
			found.Node = 0
		}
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

// attachment is a disk whose label has been examined, and which is not yet indexed.
type attachment struct {
	volume *volume
	label  *label
	// writeErr says why the disk cannot or must not be written, and err why it cannot be indexed either.
	writeErr, err error
}

// prepareAttachment labels the disk, and finds out whether it is writable. found is the result of identifyDisk.
func (v *volume) prepareAttachment(found *label) (a attachment) {
	a = attachment{volume: v, label: found}
	if found == nil {
		if a.label, a.err = v.createDirectory(); a.err != nil {
			return a
		}
	}
	adoptionErr := v.checkAdoption(a.label)
	var labelErr error
	if a.label.isInferred() {
		if a.label, labelErr, a.err = v.claimUnlabeledDisk(a.label, adoptionErr == nil); a.err != nil {
			return a
		}
	}
	if a.err = v.recordOwnership(adoptionErr == nil); a.err != nil {
		return a
	}
	// A disk that has failed a write is not trusted again by this process.
	if a.writeErr = cmp.Or(v.device.getWriteError(), v.detached.checkDisk(a.label.Disk), adoptionErr, labelErr); a.writeErr == nil {
		a.writeErr = v.updateLabel(a.label)
	}
	v.isEligible.Store(a.writeErr == nil)
	return a
}

// attachDisk makes the index agree with the disk and puts the volume into service.
// A disk that cannot or must not be written stays out of service, but is indexed once, so that it serves its bodies.
func (a attachment) attachDisk() error {
	v := a.volume
	if a.err != nil || a.writeErr != nil && v.isIndexed.Load() {
		return cmp.Or(a.err, a.writeErr)
	}
	if err := v.recoverSegments(a.label, a.writeErr == nil); err != nil {
		return err
	}
	if v.isIndexed.Store(true); a.writeErr != nil {
		return a.writeErr
	}
	if _, err := v.refreshUsage(classMaintenance); err != nil {
		return err
	}
	v.enterService()
	return nil
}

// createDirectory is identifyDisk for a directory that was absent.
func (v *volume) createDirectory() (*label, error) {
	if err := v.device.makeDirectory(classMaintenance); err != nil {
		return nil, err
	}
	found, err := v.identifyDisk()
	if found == nil && err == nil {
		err = deviceError{fmt.Errorf("%s was removed after its creation", v.device.directory)}
	}
	return found, err
}

// claimUnlabeledDisk completes a result of inferLabel with a disk ID, and writes a label if the disk isOwned.
// It is a new disk unless it holds a segment of the volume. One with segments is claimed despite labelErr, so that it serves them.
func (v *volume) claimUnlabeledDisk(inferred *label, isOwned bool) (_ *label, labelErr, err error) {
	files, err := v.listSegmentFiles()
	if err != nil {
		return nil, nil, err
	}
	claimed := *inferred
	if claimed.Disk = v.getDiskID(); !slices.ContainsFunc(files, func(file segmentName) bool {
		segment := v.catalog.getSegment(file.id)
		return segment != nil && segment.disk == claimed.Disk
	}) {
		claimed.Disk = DiskID(generateID())
	}
	if isOwned {
		claimed = v.makeLabel(claimed.Disk, inferred)
		if labelErr = v.writeLabel(claimed); labelErr != nil && len(files) == 0 {
			return nil, nil, labelErr
		}
	}
	return &claimed, labelErr, v.claimDisk(claimed.Disk)
}

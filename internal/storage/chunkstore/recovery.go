package chunkstore

// recoverSegments makes the index agree with the disk. Unless the disk lost data or the metadata is new,
// it lists the directory and reads the records that the index lacks. It leaves all but a sample of the sealed
// segments to checkDeferredSegments. No writer may own a segment.
func (v *volume) recoverSegments(found *label, isWritable bool) error {
	files, err := v.listOwnFiles(found)
	if err != nil {
		return err
	}
	for _, file := range files {
		if segment := v.catalog.getSegment(file.id); segment != nil && segment.disk == v.getDiskID() {
			segment.setName(file)
			// The disk may have returned to an image with fewer holes, or with more.
			segment.lastAudit.Store(nil)
			segment.mayBePunched.Store(true)
		}
	}
	var deferred []*segment
	for index, segment := range v.catalog.listSegments(v.getDiskID()) {
		if row := segment.getRow(); isWritable && row.IsSealed && isOpenSize(row.End) {
			// acceptSize could not extend the file, or is that of an earlier release.
			v.reportDamage(segment)
		} else if index >= segmentsPerCheck && row.IsSealed && row.End >= 0 {
			deferred = append(deferred, segment)
		} else if err := v.checkSegmentAge(segment); err != nil && !isFileDamage(err) {
			return err
		}
	}
	v.deferredSegments.Store(&deferred)
	if err := v.resolveDamage(isWritable); err != nil {
		return err
	}
	if err := v.indexNewRecords(files, isWritable); err != nil {
		return err
	}
	return v.resolveDamage(isWritable)
}

// checkDeferredSegments ends the check that recoverSegments began. After an error it can be repeated.
func (v *volume) checkDeferredSegments() error {
	for _, segment := range v.getDeferredSegments() {
		if err := v.checkSize(segment); err != nil && !isFileDamage(err) {
			return err
		}
	}
	v.deferredSegments.Store(nil)
	return nil
}

func (v *volume) getDeferredSegments() []*segment {
	if segments := v.deferredSegments.Load(); segments != nil {
		return *segments
	}
	return nil
}

// checkSegmentAge reports damage if segment is absent, short or older than its row.
func (v *volume) checkSegmentAge(segment *segment) error {
	row := segment.getRow()
	if row.IsSealed || row.End == 0 {
		return v.checkSize(segment)
	}
	return v.withSegmentFile(segment, false, func(file *deviceFile) error {
		header, isValid, err := segment.readIndexBlock(file, kindHeader, row.NewestRecord)
		if err != nil && !isMediaError(err) {
			return err
		}
		if !isValid || header.link != row.End {
			v.reportDamage(segment)
		}
		return nil
	})
}

// dropRelabeledSegments drops the rows that attribute files of this directory to a disk that is in no directory,
// as after the loss of a label, so that the files are indexed again.
func (v *volume) dropRelabeledSegments(files []segmentName) error {
	var relabeled []*segment
	for _, name := range files {
		if segment := v.catalog.getSegment(name.id); segment != nil && v.catalog.getOwner(segment.disk) == nil {
			relabeled = append(relabeled, segment)
		}
	}
	return v.catalog.dropSegments(relabeled)
}

// indexNewRecords indexes the tails of open segments and all segments that have no row, and retires them.
// After an error in one file it still indexes the others, so that their bodies can be read.
func (v *volume) indexNewRecords(files []segmentName, isWritable bool) (firstErr error) {
	var err error
	// After a process crash, a file may be visible although its directory entry is not durable.
	if isWritable {
		err = v.device.syncDirectory(classMaintenance)
	}
	if err == nil {
		err = v.dropRelabeledSegments(files)
	}
	if err != nil {
		return err
	}
	// The footers in the queue would lack the records that are indexed now.
	v.takeRetiredSegments()
	for _, name := range files {
		if err := v.lifetime.Err(); err != nil {
			return err
		}
		segment := v.catalog.getSegment(name.id)
		if segment == nil {
			segment = v.catalog.addSegment(name, v.getDiskID(), false)
		}
		row := segment.getRow()
		if segment.disk != v.getDiskID() || (row.IsSealed && !row.isEmpty()) {
			continue
		}
		if !row.IsSealed {
			err := v.withSegmentFile(segment, isWritable, func(file *deviceFile) error {
				return v.indexSegment(segment, file, row.End, isWritable)
			})
			if firstErr == nil && !isFileDamage(err) {
				firstErr = err
			}
		}
		v.retireSegment(segment, nil)
	}
	return firstErr
}

// indexSegment indexes the bodies after offset: in one step from a footer, or else record by record.
func (v *volume) indexSegment(segment *segment, file *deviceFile, offset int64, isWritable bool) error {
	// After a process crash, a record may be readable although it is not durable.
	if isWritable {
		if err := file.sync(); err != nil {
			return err
		}
	}
	size, err := file.getSize()
	if err != nil {
		return err
	}
	if offset == 0 {
		entries, hasFooter, err := segment.readFooter(file, size)
		if err != nil {
			return err
		}
		if hasFooter {
			return v.indexEntries(segment, file, entries, true, isWritable, func(row *segmentRow) { row.IsSealed, row.End = true, size })
		}
	}
	return segment.scanRecords(file, offset, size, func(header indexBlock) error {
		return v.indexEntries(segment, file, header.entries, false, isWritable, func(row *segmentRow) {
			row.NewestRecord, row.End = header.offset, min(header.link, size-size%blockSize)
		})
	})
}

package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// maxVerifyAttemptCount bounds how often Verify follows a body that is being replaced.
const maxVerifyAttemptCount = 8

// Verify rereads the node's copy of a body from the device and hashes it, even if the copy does not count.
// Unless ctx has ended or the metadata has failed, an error wraps one of these:
//   - chunk.ErrMissing: there is no copy.
//   - chunk.ErrCorrupt: the bytes are wrong, or their file is short or gone.
//   - chunk.ErrUnreadable: the read failed, so the copy may be intact.
//   - chunk.ErrMissing and chunk.ErrUnreadable: no copy is known, but a disk could not be indexed.
//
// A copy that is corrupt or gives an I/O error is quarantined: it leaves the index, and its bytes are kept
// until a good copy is stored. It returns to the index when it passes verification.
func (s *Store) Verify(ctx context.Context, space SpaceID, id chunk.ID) error {
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	body, err := s.readVerified(ctx, ClassScrub, bodyKey{space, id})
	body.Release()
	return err
}

// QuarantineIfMismatched quarantines the indexed copy if its size or hash is not that of reference, and then returns an error
// that wraps chunk.ErrCorrupt. The copy is kept because reference may be the wrong one, and returns once Config.CheckReference
// accepts it. The error is chunk.ErrMissing without a copy.
func (s *Store) QuarantineIfMismatched(space SpaceID, reference chunk.Reference) error {
	if err := s.beginTask(); err != nil {
		return err
	}
	defer s.tasks.Done()
	entry, err := GetIndexEntry(s.config.Metadata, space, reference.ID)
	if err != nil {
		return err
	}
	mismatch := CompareReferences(entry.getReference(reference.ID), reference)
	if mismatch == nil {
		return nil
	}
	row := indexRow{bodyKey{space, reference.ID}, entry}
	err = s.catalog.update(func(t *transaction) {
		if t.hasRow(tableIndex, row) {
			t.removeRow(tableIndex, row)
			t.quarantine(row, false)
			t.notifyBodyLost(row.key)
		}
	})
	return errors.Join(mismatch, err)
}

// CompareReferences returns an error that wraps chunk.ErrCorrupt unless the size and the hash of stored are those of expected.
func CompareReferences(stored, expected chunk.Reference) error {
	if stored.Size != expected.Size || stored.Hash != expected.Hash {
		return fmt.Errorf("the size or hash of chunk %s differs from its reference: %w", stored.ID, chunk.ErrCorrupt)
	}
	return nil
}

// FindIntact reports for each of references whether the indexed copy has been reread from the device and matches it.
// It costs less than Verify, but changes nothing and does not tell why a body has failed. It holds all bodies in memory at once.
func (s *Store) FindIntact(ctx context.Context, space SpaceID, references []chunk.Reference) []bool {
	areIntact, bodies := make([]bool, len(references)), make([]*buffer.Buffer, len(references))
	if s.beginTask() != nil {
		return areIntact
	}
	defer s.tasks.Done()
	var reads []plannedRead
	lookup := indexLookup{reader: s.config.Metadata, isRepeated: len(references) > 1}
	for index, reference := range references {
		located, _ := s.lookUpCopy(&lookup, tableIndex, bodyKey{space, reference.ID})
		if located != nil && located.entry.getReference(reference.ID) == reference.RemoveSeal() {
			reads = append(reads, plannedRead{locatedCopy: located, result: &bodies[index]})
		}
	}
	_ = lookup.close() // Its error is that of the last lookup.
	// A cached descriptor would hide the removal of its file.
	files := map[segmentID]*deviceFile{}
	for index, read := range reads {
		if _, isTried := files[read.entry.segment]; !isTried {
			files[read.entry.segment] = nil
			if file, err := read.volume.openSegment(ctx, ClassScrub, read.entry.segment); err == nil {
				defer file.release()
				files[read.entry.segment] = file
			}
		}
		reads[index].file = files[read.entry.segment]
	}
	runReads(ctx, ClassScrub, slices.DeleteFunc(reads, func(read plannedRead) bool { return read.file == nil }))
	defer buffer.ReleaseAll(bodies)
	for index, body := range bodies {
		areIntact[index] = body != nil && references[index].Verify(body.Bytes()) == nil
	}
	return areIntact
}

// MayHaveIntactCopy reports whether Verify could succeed once all disks are readable. It reads only a quarantined copy.
func (s *Store) MayHaveIntactCopy(ctx context.Context, space SpaceID, id chunk.ID) bool {
	if located, err := s.locateCopy(tableIndex, bodyKey{space, id}); located != nil || err != nil {
		return true
	}
	return !IsAbsentOrCorrupt(s.Verify(ctx, space, id))
}

// IsAbsentOrCorrupt reports whether err, the result of reading a body, proves that the node has no intact copy.
func IsAbsentOrCorrupt(err error) bool {
	return (errors.Is(err, chunk.ErrMissing) || errors.Is(err, chunk.ErrCorrupt)) && !errors.Is(err, chunk.ErrUnreadable)
}

// ListQuarantinedChunks returns up to maxCount chunks of each space whose copy here is quarantined.
func (s *Store) ListQuarantinedChunks(maxCount int) (map[SpaceID][]chunk.ID, error) {
	chunks := map[SpaceID][]chunk.ID{}
	_, err := tableQuarantine.scan(s.config.Metadata, nil, func(encoded, _ []byte) (bool, error) {
		if key := tableQuarantine.parseBodyKey(encoded); len(chunks[key.space]) < maxCount {
			chunks[key.space] = append(chunks[key.space], key.id)
		}
		return true, nil
	})
	return chunks, err
}

// readVerified is Verify, and returns the body if it is good.
func (s *Store) readVerified(ctx context.Context, class Class, key bodyKey) (*buffer.Buffer, error) {
	for range maxVerifyAttemptCount {
		located, err := s.locateAnyCopy(key)
		if err == nil {
			body, isCurrent, readErr := located.volume.verifyCopy(ctx, class, located.table, located.indexRow)
			if err = readErr; !isCurrent {
				continue
			} else if err == nil {
				return body, nil
			}
		}
		// The quarantine may have a second copy.
		other, otherErr := s.locateCopy(tableQuarantine, key)
		if other != nil && (located == nil || other.entry != located.entry) {
			body, isCurrent, readErr := other.volume.verifyCopy(ctx, class, tableQuarantine, other.indexRow)
			if otherErr = readErr; !isCurrent {
				continue
			} else if otherErr == nil {
				return body, nil
			}
		}
		if otherErr != nil && !IsAbsentOrCorrupt(otherErr) {
			return nil, otherErr
		}
		return nil, err
	}
	return nil, fmt.Errorf("verify chunk %s of body space %s: replaced %d times during the read",
		key.id, key.space, maxVerifyAttemptCount)
}

// locateAnyCopy returns the indexed or quarantined copy of key, or an error as described at Verify.
func (s *Store) locateAnyCopy(key bodyKey) (*locatedCopy, error) {
	unindexed := slices.IndexFunc(s.volumes, func(v *volume) bool { return !v.isIndexed.Load() })
	// The third lookup finds a row that left the quarantine between the first two.
	for _, table := range []table{tableIndex, tableQuarantine, tableIndex} {
		if located, err := s.locateCopy(table, key); located != nil || err != nil {
			return located, err
		}
	}
	err := fmt.Errorf("chunk %s of body space %s: %w", key.id, key.space, chunk.ErrMissing)
	if unindexed >= 0 {
		err = fmt.Errorf("%w, or %w in %s", err, chunk.ErrUnreadable, s.config.Directories[unindexed])
	}
	return nil, err
}

// verifyCopy reads and hashes the copy that row of table names, and moves the row into or out of the quarantine.
// isCurrent is false if the read failed and the row has changed, since its space may then have been punched.
func (v *volume) verifyCopy(ctx context.Context, class Class, table table, row indexRow) (body *buffer.Buffer, isCurrent bool, err error) {
	body, readErr := v.readCopy(ctx, class, row)
	if readErr == nil && table == tableIndex {
		return body, true, nil
	}
	if check := v.config.CheckReference; readErr == nil && check != nil {
		if readErr = check(row.key.space, row.entry.getReference(row.key.id)); readErr != nil {
			body.Release()
			body = nil
		}
	}
	// A cached descriptor of a removed file would keep serving the copy that cannot be verified.
	v.files.evict(v.catalog.getSegment(row.entry.segment))
	// The bodies of a disk that is out of service are repaired anyway, and count again when it returns.
	isBad := table == tableIndex && (errors.Is(readErr, chunk.ErrCorrupt) || (isMediaError(readErr) && v.isInService.Load()))
	err = v.catalog.update(func(t *transaction) {
		switch isCurrent = t.hasRow(table, row); {
		case isCurrent && isBad:
			t.quarantineIndexed(row, errors.Is(readErr, chunk.ErrCorrupt))
		case isCurrent && readErr == nil:
			t.restoreBody(row)
		}
	})
	if err == nil && isCurrent && isBad {
		v.handleBadCopy(row, readErr)
		// The damage must stay known after a crash, since the caller may report it.
		err = v.config.Metadata.Sync()
	}
	if err != nil {
		body.Release()
		return nil, true, err
	}
	return body, isCurrent || readErr == nil, readErr
}

// handleBadCopy reports a quarantined copy, and has its whole segment checked if the file is gone or short.
func (v *volume) handleBadCopy(row indexRow, cause error) {
	v.metrics.lostBodies.Inc()
	v.badCopyCount.Add(1)
	v.config.Logger.Warn("body failed verification", "shard", row.key.space.GetShard(), "disk", row.entry.DiskID, "error", cause)
	if segment := v.catalog.getSegment(row.entry.segment); segment != nil && isFileDamage(cause) {
		v.reportDamage(segment)
	}
}

// readCopy reads and hashes the copy that row names. It opens the file anew, so that it notices a removal.
// The error is that of ctx, or wraps chunk.ErrCorrupt or chunk.ErrUnreadable.
func (v *volume) readCopy(ctx context.Context, class Class, row indexRow) (body *buffer.Buffer, err error) {
	file, err := v.openSegment(ctx, class, row.entry.segment)
	if err == nil {
		defer file.release()
		body, err = readAndHash(ctx, class, file, row)
	}
	switch {
	case !isDeviceError(err):
		return body, err
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, fs.ErrNotExist) && v.checkMounted(ctx, class) == nil:
		return nil, fmt.Errorf("chunk %s: %w: %w", row.key.id, err, chunk.ErrCorrupt)
	}
	v.recordReadError(err)
	return nil, fmt.Errorf("chunk %s: %w: %w", row.key.id, chunk.ErrUnreadable, err)
}

func readAndHash(ctx context.Context, class Class, file *deviceFile, row indexRow) (*buffer.Buffer, error) {
	if class == classMaintenance {
		if err := file.device.lateErrors.get(row.entry); err != nil {
			return nil, err
		}
	}
	body, err := readWithRetry(ctx, class, file, row.entry.offset, int(row.entry.Size), row)
	if err != nil {
		return nil, err
	}
	if err := row.entry.getReference(row.key.id).Verify(body.Bytes()); err != nil {
		body.Release()
		return nil, err
	}
	return body, nil
}

// readWithRetry returns size bytes from offset, which belong to rows if there are any. It tolerates one transient I/O error.
func readWithRetry(ctx context.Context, class Class, file *deviceFile, offset int64, size int, rows ...indexRow) (*buffer.Buffer, error) {
	data := buffer.Get(size)
	err := file.readRows(ctx, class, rows, offset, data)
	if isMediaError(err) {
		err = file.readRows(ctx, class, rows, offset, data)
	}
	if err != nil {
		data.Release()
		return nil, err
	}
	return trimPadding(data), nil
}

// retryQuarantine verifies a bounded number of the disk's quarantined copies from cursor on, and returns the next cursor.
func (v *volume) retryQuarantine(cursor []byte) ([]byte, error) {
	const maxRowCount = 256
	var rows []indexRow
	next, err := tableQuarantine.scan(v.config.Metadata, cursor, func(key, value []byte) (bool, error) {
		entry, err := ParseIndexValue(value)
		if err == nil && entry.DiskID == v.getDiskID() {
			rows = append(rows, indexRow{tableQuarantine.parseBodyKey(key), entry})
		}
		return len(rows) < maxRowCount, err
	})
	for _, row := range rows {
		err = errors.Join(err, v.retryQuarantinedCopy(row))
	}
	return next, err
}

// retryQuarantinedCopy frees the copy if the index has an intact one that counts. Otherwise it restores the copy if that is intact.
func (v *volume) retryQuarantinedCopy(row indexRow) error {
	indexed, isIndexed, err := tableIndex.getEntry(v.config.Metadata, row.key)
	if err != nil {
		return err
	}
	if !isIndexed || !v.catalog.isDiskInService(indexed.DiskID) || !v.catalog.isIntactCopy(tableIndex, indexRow{row.key, indexed}) {
		// A copy that fails again stays quarantined.
		v.catalog.isIntactCopy(tableQuarantine, row)
		return nil
	}
	return v.catalog.update(func(t *transaction) {
		if t.hasRow(tableIndex, indexRow{row.key, indexed}) {
			t.freeRow(tableQuarantine, row.key)
		}
	})
}

// isIntactCopy is verifyCopy for maintenance, on whichever volume has the copy.
func (c *catalog) isIntactCopy(table table, row indexRow) bool {
	owner := c.getOwner(row.entry.DiskID)
	if owner == nil {
		return false
	}
	body, _, err := owner.verifyCopy(c.lifetime, classMaintenance, table, row)
	body.Release()
	return err == nil
}

// quarantineIndexed moves a row of tableIndex to the quarantine.
func (t *transaction) quarantineIndexed(row indexRow, isCorrupt bool) {
	// The other links have the same bytes, which would count as a copy there and be linked here again.
	for _, badRow := range t.listIndexedLinks(row) {
		t.removeRow(tableIndex, badRow)
		t.quarantine(badRow, isCorrupt)
		t.notifyBodyLost(badRow.key)
	}
}

// listIndexedLinks returns row, which is indexed, and the index rows of other spaces for the same location.
func (t *transaction) listIndexedLinks(row indexRow) []indexRow {
	rows := []indexRow{row}
	for _, space := range t.listLinkedSpaces(row.entry) {
		if link := (indexRow{bodyKey{space, row.key.id}, row.entry}); space != row.key.space && t.hasRow(tableIndex, link) {
			rows = append(rows, link)
		}
	}
	return rows
}

// UpdateIfAbsent calls change with a batch if the index lacks the body, and reports that. No link or adoption can precede the batch's commit.
func (s *Store) UpdateIfAbsent(space SpaceID, id chunk.ID, change func(*pebble.Batch) error) (isAbsent bool, err error) {
	if err := s.beginTask(); err != nil {
		return false, err
	}
	defer s.tasks.Done()
	err = s.catalog.update(func(t *transaction) {
		if _, isIndexed := t.getEntry(tableIndex, bodyKey{space, id}); !isIndexed {
			isAbsent = true
			t.recordError(change(t.batch))
		}
	})
	return isAbsent, err
}

package chunkstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/disk"
)

const (
	// maxMergedReadBytes bounds one read of several bodies.
	maxMergedReadBytes = 1 << 20
	// maxReadGapBytes is the most that a merged read discards between two bodies.
	maxReadGapBytes = 32 << 10
	// maxVerifyAttemptCount bounds how often Verify follows a body that is being replaced.
	maxVerifyAttemptCount = 8
)

func newMissingError(key bodyKey) error {
	return fmt.Errorf("chunk %s of shard %s: %w", key.id, key.shard, chunk.ErrMissing)
}

// lookUp returns the index row of key, or an error wrapping chunk.ErrMissing.
func (s *Store) lookUp(key bodyKey) (indexRow, error) {
	entry, isFound, err := tableIndex.getEntry(s.config.Metadata, key)
	if err == nil && !isFound {
		err = newMissingError(key)
	}
	return indexRow{key, entry}, err
}

// withReadSlot runs read once the disk of row has a free slot for class.
// It returns an error wrapping chunk.ErrMissing if the segment is gone or its disk has failed.
func (s *Store) withReadSlot(ctx context.Context, class Class, row indexRow, read func(*segment) error) error {
	s.mutex.Lock()
	segment := s.segments[row.entry.segment]
	isReadable := segment != nil && segment.volume.failure == nil
	s.mutex.Unlock()
	if !isReadable {
		return newMissingError(row.key)
	}
	select {
	case segment.volume.readSlots[class] <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-segment.volume.readSlots[class] }()
	return read(segment)
}

// Get returns a body, which the caller releases, or an error wrapping chunk.ErrMissing. It does not hash:
// the bytes are wrong if the copy has rotted or is deleted during the call. A failed read is handled as by Verify.
func (s *Store) Get(ctx context.Context, class Class, shard cluster.GroupID, id chunk.ID) (*buffer.Buffer, error) {
	if err := s.beginOperation(); err != nil {
		return nil, err
	}
	defer s.operations.Done()
	row, err := s.lookUp(bodyKey{shard, id})
	if err != nil {
		return nil, err
	}
	body := buffer.Get(int(row.entry.Size))
	if err := s.readRange(ctx, class, row, body.AlignedBytes()); err == nil {
		return trimPadding(body), nil
	}
	body.Release()
	body, err = s.readVerified(ctx, class, row.key)
	if errors.Is(err, chunk.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", chunk.ErrMissing, err)
	}
	return body, err
}

// trimPadding restores the zero padding of body after a read has overwritten it.
func trimPadding(body *buffer.Buffer) *buffer.Buffer {
	body.Truncate(body.Len())
	return body
}

// readRange fills vectors from the location of first.
func (s *Store) readRange(ctx context.Context, class Class, first indexRow, vectors ...[]byte) error {
	return s.withReadSlot(ctx, class, first, func(segment *segment) error {
		size := 0
		for _, vector := range vectors {
			size += len(vector)
		}
		s.metrics.readBytes[class].Add(float64(size))
		return s.files.read(segment, first.entry.offset, vectors...)
	})
}

// GetMany returns the bodies of ids in the same order, with nil for each that is absent or unreadable.
// It reads in disk order and merges nearby bodies. Like Get, it does not hash.
func (s *Store) GetMany(ctx context.Context, class Class, shard cluster.GroupID, ids []chunk.ID) []*buffer.Buffer {
	bodies := make([]*buffer.Buffer, len(ids))
	if s.beginOperation() != nil {
		return bodies
	}
	defer s.operations.Done()
	reads := make([]plannedRead, 0, len(ids))
	for index, id := range ids {
		if row, err := s.lookUp(bodyKey{shard, id}); err == nil {
			reads = append(reads, plannedRead{row, &bodies[index]})
		}
	}
	slices.SortFunc(reads, func(a, b plannedRead) int {
		return cmp.Or(cmp.Compare(a.entry.segment, b.entry.segment), cmp.Compare(a.entry.offset, b.entry.offset))
	})
	for len(reads) > 0 && ctx.Err() == nil {
		count := countMergeable(reads)
		s.readMerged(ctx, class, reads[:count])
		reads = reads[count:]
	}
	return bodies
}

type plannedRead struct {
	indexRow
	result **buffer.Buffer
}

// countMergeable returns how many of the sorted reads the first system call covers.
func countMergeable(reads []plannedRead) int {
	first := reads[0].entry
	for index := 1; index < len(reads); index++ {
		entry := reads[index].entry
		gap := entry.offset - reads[index-1].entry.getEnd()
		if entry.segment != first.segment || gap < 0 || gap > maxReadGapBytes ||
			entry.getEnd()-first.offset > maxMergedReadBytes {
			return index
		}
	}
	return len(reads)
}

func (s *Store) readMerged(ctx context.Context, class Class, reads []plannedRead) {
	discarded := buffer.Get(maxReadGapBytes)
	defer discarded.Release()
	vectors, offset := make([][]byte, 0, 2*len(reads)), reads[0].entry.offset
	for _, read := range reads {
		*read.result = buffer.Get(int(read.entry.Size))
		vectors = append(vectors, discarded.Bytes()[:read.entry.offset-offset], (*read.result).AlignedBytes())
		offset = read.entry.getEnd()
	}
	err := s.readRange(ctx, class, reads[0].indexRow, vectors...)
	for _, read := range reads {
		if err == nil {
			trimPadding(*read.result)
			continue
		}
		(*read.result).Release()
		*read.result, _ = s.readVerified(ctx, class, read.key)
	}
}

// Verify rereads a body from the device and hashes it. A bad copy leaves the index and gives an error wrapping
// chunk.ErrCorrupt; its bytes are kept until a good copy is stored. An absent body gives chunk.ErrMissing.
func (s *Store) Verify(ctx context.Context, shard cluster.GroupID, id chunk.ID) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	body, err := s.readVerified(ctx, ClassRepair, bodyKey{shard, id})
	body.Release()
	return err
}

// readVerified is Verify, and returns the body if it is good.
func (s *Store) readVerified(ctx context.Context, class Class, key bodyKey) (*buffer.Buffer, error) {
	for range maxVerifyAttemptCount {
		row, err := s.lookUp(key)
		if err != nil {
			return nil, err
		}
		body, readErr := s.readCopy(ctx, class, row)
		if readErr == nil {
			return body, nil
		}
		// The row may have been deleted or replaced, and its space punched, during the read.
		isCurrent, isCorrupt := false, errors.Is(readErr, chunk.ErrCorrupt)
		err = s.updateIndex(func(t *transaction) {
			if isCurrent = t.hasRow(tableIndex, row); isCurrent && isCorrupt {
				t.removeRow(tableIndex, row)
				t.quarantine(row)
				t.notifyBodyLost(key)
			}
		})
		if err == nil && isCurrent && isCorrupt {
			// The damage must stay known after a crash, since the caller may report it.
			err = s.config.Metadata.Sync()
		}
		if err != nil {
			return nil, err
		}
		if isCurrent {
			if isCorrupt {
				s.handleBadCopy(row, readErr)
			}
			return nil, readErr
		}
	}
	return nil, fmt.Errorf("verify chunk %s of shard %s: replaced %d times during the read",
		key.id, key.shard, maxVerifyAttemptCount)
}

// handleBadCopy reports a quarantined copy, and has its whole segment checked if the file is gone or short.
func (s *Store) handleBadCopy(row indexRow, cause error) {
	s.metrics.lostBodies.Inc()
	s.config.Logger.Warn("body failed verification", "shard", row.key.shard, "disk", row.entry.DiskID, "error", cause)
	if segment := s.getSegment(row.entry.segment); segment != nil {
		s.files.evict(segment)
		if errors.Is(cause, fs.ErrNotExist) || errors.Is(cause, io.ErrUnexpectedEOF) {
			s.reportDamage(segment)
		}
	}
}

// readCopy reads and hashes the copy that row names. It opens the file anew, so that it notices a removal.
// The error wraps chunk.ErrCorrupt if the copy is wrong or unreadable.
func (s *Store) readCopy(ctx context.Context, class Class, row indexRow) (body *buffer.Buffer, err error) {
	err = s.withReadSlot(ctx, class, row, func(segment *segment) error {
		file, err := s.config.FileSystem.Open(segment.getPath())
		if err != nil {
			return wrapReadError(row, err)
		}
		defer file.Close()
		s.metrics.readBytes[class].Add(float64(getStoredSize(row.entry.Size)))
		body, err = readAndHash(file, row)
		return err
	})
	return body, err
}

func readAndHash(file disk.File, row indexRow) (*buffer.Buffer, error) {
	body := buffer.Get(int(row.entry.Size))
	err := file.ReadAt(row.entry.offset, body.AlignedBytes())
	if err != nil {
		// One transient error does not mark a copy as corrupt.
		err = file.ReadAt(row.entry.offset, body.AlignedBytes())
	}
	if err != nil {
		err = wrapReadError(row, err)
	} else {
		err = row.entry.getReference(row.key.id).Verify(body.Bytes())
	}
	if err != nil {
		body.Release()
		return nil, err
	}
	return trimPadding(body), nil
}

func wrapReadError(row indexRow, err error) error {
	if isResourceError(err) {
		return fmt.Errorf("chunk %s: %w", row.key.id, err)
	}
	return fmt.Errorf("chunk %s: %w: %w", row.key.id, err, chunk.ErrCorrupt)
}

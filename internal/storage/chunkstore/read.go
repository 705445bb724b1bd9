package chunkstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

const (
	// maxMergedReadBytes bounds one read of several bodies.
	maxMergedReadBytes = iosched.MaxPieceSize
	// maxReadGapBytes is the most that a merged read discards between two bodies.
	maxReadGapBytes = 32 << 10
)

// locatedCopy is a row of a table, and the volume that has its disk.
type locatedCopy struct {
	indexRow
	table  table
	volume *volume
}

// locateCopy returns nil if table has no row for key, or if the row's disk was replaced or removed.
// The error wraps chunk.ErrUnreadable if that disk may be in a directory whose label cannot be read.
func (s *Store) locateCopy(table table, key bodyKey) (*locatedCopy, error) {
	entry, isFound, err := table.getEntry(s.config.Metadata, key)
	if !isFound {
		return nil, err
	}
	switch owner, isRemoved := s.catalog.locateDisk(entry.DiskID); {
	case owner != nil:
		return &locatedCopy{indexRow{key, entry}, table, owner}, nil
	case isRemoved:
		return nil, nil
	}
	return nil, fmt.Errorf("chunk %s: %w: disk %s is out of service", key.id, chunk.ErrUnreadable, entry.DiskID)
}

// Get returns a body, which the caller releases, or an error as Verify does. It does not hash:
// the bytes are wrong if the copy has rotted or is deleted during the call. A failed read is handled as by Verify.
func (s *Store) Get(ctx context.Context, class Class, space SpaceID, id chunk.ID) (*buffer.Buffer, error) {
	bodies, errs := s.GetMany(ctx, class, space, []chunk.ID{id})
	return bodies[0], errs[0]
}

// trimPadding restores the zero padding of body after a read has overwritten it.
func trimPadding(body *buffer.Buffer) *buffer.Buffer {
	body.Truncate(body.Len())
	return body
}

// GetMany returns the results of Get for ids, in the same order. It reads in disk order and merges nearby bodies.
func (s *Store) GetMany(ctx context.Context, class Class, space SpaceID, ids []chunk.ID) ([]*buffer.Buffer, []error) {
	bodies := make([]*buffer.Buffer, len(ids))
	if err := s.beginTask(); err != nil {
		return bodies, slices.Repeat([]error{err}, len(ids))
	}
	defer s.tasks.Done()
	reads := make([]plannedRead, 0, len(ids))
	for index, id := range ids {
		// readVerified reports why a body was not located or not read.
		if located, _ := s.locateCopy(tableIndex, bodyKey{space, id}); located != nil {
			reads = append(reads, plannedRead{located, &bodies[index]})
		}
	}
	slices.SortFunc(reads, func(a, b plannedRead) int {
		return cmp.Or(cmp.Compare(a.entry.segment, b.entry.segment), cmp.Compare(a.entry.offset, b.entry.offset))
	})
	for len(reads) > 0 {
		count := countMergeable(reads)
		reads[0].volume.readMerged(ctx, class, reads[:count])
		reads = reads[count:]
	}
	errs := make([]error, len(ids))
	for index, id := range ids {
		if bodies[index] != nil {
			continue
		}
		if errs[index] = ctx.Err(); errs[index] == nil {
			bodies[index], errs[index] = s.readVerified(ctx, class, bodyKey{space, id})
		}
	}
	return bodies, errs
}

type plannedRead struct {
	*locatedCopy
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

// readMerged sets the results of reads, which are mergeable, unless the system call fails.
func (v *volume) readMerged(ctx context.Context, class Class, reads []plannedRead) {
	first := reads[0].entry
	segment := v.catalog.getSegment(first.segment)
	if segment == nil {
		return
	}
	file, err := v.files.acquire(ctx, class, segment)
	if err != nil {
		return
	}
	defer file.release()
	buffers, offset := make([]*buffer.Buffer, 0, 2*len(reads)), first.offset
	for _, read := range reads {
		if gap := read.entry.offset - offset; gap > 0 {
			buffers = append(buffers, buffer.Get(int(gap)))
		}
		*read.result = buffer.Get(int(read.entry.Size))
		buffers, offset = append(buffers, *read.result), read.entry.getEnd()
	}
	defer buffer.ReleaseAll(buffers)
	err = file.readAt(ctx, class, first.offset, buffers...)
	for _, read := range reads {
		if err == nil {
			trimPadding(*read.result).Retain()
		} else {
			*read.result = nil
		}
	}
}

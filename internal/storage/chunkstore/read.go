package chunkstore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

const (
	// maxMergedReadBytes bounds one transfer of several bodies, with the gaps between them.
	maxMergedReadBytes = 4 * iosched.MaxPieceSize
	// minReadGapBytes is what a merged read may discard between two bodies on any disk.
	minReadGapBytes = 32 << 10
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
	return s.lookUpCopy(&indexLookup{reader: s.config.Metadata}, table, key)
}

func (s *Store) lookUpCopy(lookup *indexLookup, table table, key bodyKey) (*locatedCopy, error) {
	entry, isFound, err := lookup.getEntry(table, key)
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
// the bytes are wrong if the copy has rotted. A failed read is handled as by Verify.
func (s *Store) Get(ctx context.Context, class Class, space SpaceID, id chunk.ID) (*buffer.Buffer, error) {
	bodies, errs := s.GetMany(ctx, class, space, []chunk.ID{id})
	return bodies[0], errs[0]
}

// trimPadding restores the zero padding of body after a read has overwritten it.
func trimPadding(body *buffer.Buffer) *buffer.Buffer {
	body.Truncate(body.Len())
	return body
}

// GetMany returns the results of Get for ids, in the same order. It reads all disks at once, each in
// the order of its files, and merges nearby bodies.
func (s *Store) GetMany(ctx context.Context, class Class, space SpaceID, ids []chunk.ID) ([]*buffer.Buffer, []error) {
	bodies := make([]*buffer.Buffer, len(ids))
	if err := s.beginTask(); err != nil {
		return bodies, slices.Repeat([]error{err}, len(ids))
	}
	defer s.tasks.Done()
	reads := make([]plannedRead, 0, len(ids))
	punchRoundCount := s.punchRoundCount.Load()
	lookup := indexLookup{reader: s.config.Metadata, isRepeated: len(ids) > 1}
	for index, id := range ids {
		// readVerified reports why a body was not located or not read.
		if located, _ := s.lookUpCopy(&lookup, tableIndex, bodyKey{space, id}); located != nil {
			reads = append(reads, plannedRead{locatedCopy: located, result: &bodies[index]})
		}
	}
	_ = lookup.close() // Its error is that of the last lookup.
	runReads(ctx, class, reads)
	for _, read := range reads {
		if s.mayBePunched(read.locatedCopy, punchRoundCount) {
			(*read.result).Release()
			*read.result = nil
		}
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

// mayBePunched reports whether a copy that was located after punchRoundCount was loaded may have been moved or deleted, and punched.
func (s *Store) mayBePunched(located *locatedCopy, punchRoundCount uint64) bool {
	if s.punchRoundCount.Load() == punchRoundCount {
		return false
	}
	entry, _, _ := located.table.getEntry(s.config.Metadata, located.key)
	return entry != located.entry
}

type plannedRead struct {
	*locatedCopy
	result **buffer.Buffer
	// file, unless nil, replaces the cached file of the segment.
	file *deviceFile
}

// acquireFile returns nil if the segment cannot be opened.
func (r plannedRead) acquireFile(ctx context.Context, class Class) *deviceFile {
	if r.file != nil {
		return r.file.retain()
	}
	if segment := r.volume.catalog.getSegment(r.entry.segment); segment != nil {
		if file, err := r.volume.files.acquire(ctx, class, segment); err == nil {
			return file
		}
	}
	return nil
}

// runReads sets the results of those reads that succeed.
func runReads(ctx context.Context, class Class, reads []plannedRead) {
	slices.SortFunc(reads, func(a, b plannedRead) int {
		return cmp.Or(cmp.Compare(a.entry.DiskID, b.entry.DiskID), cmp.Compare(a.entry.segment, b.entry.segment), cmp.Compare(a.entry.offset, b.entry.offset))
	})
	var otherDisks sync.WaitGroup
	defer otherDisks.Wait()
	for len(reads) > 0 {
		v, remaining := reads[0].volume, reads
		count := slices.IndexFunc(reads, func(read plannedRead) bool { return read.volume != v })
		if count < 0 {
			v.readSorted(ctx, class, reads)
			return
		}
		otherDisks.Go(func() { v.readSorted(ctx, class, remaining[:count]) })
		reads = reads[count:]
	}
}

func (v *volume) readSorted(ctx context.Context, class Class, reads []plannedRead) {
	for len(reads) > 0 {
		count := v.countMergeable(reads)
		v.readMerged(ctx, class, reads[:count])
		reads = reads[count:]
	}
}

// countMergeable returns how many of the sorted reads the first transfer covers.
func (v *volume) countMergeable(reads []plannedRead) int {
	first := reads[0].entry
	for index := 1; index < len(reads); index++ {
		entry := reads[index].entry
		gap := entry.offset - reads[index-1].entry.getEnd()
		if entry.segment != first.segment || gap < 0 || gap > minReadGapBytes && gap > v.device.admission.getMaxReadGap() ||
			entry.getEnd()-first.offset > maxMergedReadBytes {
			return index
		}
	}
	return len(reads)
}

// readMerged sets the results of reads, which are mergeable, unless the system call fails.
func (v *volume) readMerged(ctx context.Context, class Class, reads []plannedRead) {
	first, file := reads[0].entry, reads[0].acquireFile(ctx, class)
	if file == nil {
		return
	}
	defer file.release()
	buffers, offset := make([]*buffer.Buffer, 0, 2*len(reads)), first.offset
	rows := make([]indexRow, len(reads))
	for index, read := range reads {
		rows[index] = read.indexRow
		if gap := read.entry.offset - offset; gap > 0 {
			buffers = append(buffers, buffer.Get(int(gap)))
		}
		*read.result = buffer.Get(int(read.entry.Size))
		buffers, offset = append(buffers, *read.result), read.entry.getEnd()
	}
	defer buffer.ReleaseAll(buffers)
	err := file.readRows(ctx, class, rows, first.offset, buffers...)
	for _, read := range reads {
		if err == nil {
			trimPadding(*read.result).Retain()
		} else {
			*read.result = nil
		}
	}
}

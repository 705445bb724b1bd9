package chunkstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// GetRanges is Get for parts of a body, and returns one buffer per range. ranges are in ascending order, are not empty,
// and start at multiples of buffer.Alignment. Adjacent ranges take one disk operation. A range is cut at the body's end.
func (s *Store) GetRanges(ctx context.Context, class Class, space SpaceID, id chunk.ID, ranges []chunk.Range) ([]*buffer.Buffer, error) {
	end := 0
	for _, r := range ranges {
		if r.Start < end || r.Start%buffer.Alignment != 0 || r.End <= r.Start {
			return nil, fmt.Errorf("read chunk %s: range [%d, %d), expected a non-empty one from a multiple of %d that is at least %d",
				id, r.Start, r.End, buffer.Alignment, end)
		}
		end = r.End
	}
	if err := s.beginTask(); err != nil {
		return nil, err
	}
	defer s.tasks.Done()
	punchRoundCount := s.punchRoundCount.Load()
	// readVerified reports why the body was not located or not read.
	if located, _ := s.locateCopy(tableIndex, bodyKey{space, id}); located != nil && end <= int(located.entry.Size) {
		parts, err := located.readRanges(ctx, class, ranges)
		if err == nil && !s.mayBePunched(located, punchRoundCount) {
			return parts, nil
		}
		buffer.ReleaseAll(parts)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	body, err := s.readVerified(ctx, class, bodyKey{space, id})
	if err != nil {
		return nil, err
	}
	defer body.Release()
	parts := make([]*buffer.Buffer, len(ranges))
	for index, r := range ranges {
		parts[index] = buffer.Copy(body.Bytes()[min(r.Start, body.Len()):min(r.End, body.Len())])
	}
	return parts, nil
}

// contiguousRead is one disk operation, from an offset in a body.
type contiguousRead struct {
	offset int
	parts  []*buffer.Buffer
}

func (c *locatedCopy) readRanges(ctx context.Context, class Class, ranges []chunk.Range) ([]*buffer.Buffer, error) {
	segment := c.volume.catalog.getSegment(c.entry.segment)
	if segment == nil {
		return nil, chunk.ErrMissing
	}
	file, err := c.volume.files.acquire(ctx, class, segment)
	if err != nil {
		return nil, err
	}
	defer file.release()
	parts := make([]*buffer.Buffer, len(ranges))
	var reads []contiguousRead
	firstIndex := 0
	for index, r := range ranges {
		parts[index] = buffer.Get(r.End - r.Start)
		if index+1 == len(ranges) || ranges[index+1].Start != r.End {
			reads, firstIndex = append(reads, contiguousRead{ranges[firstIndex].Start, parts[firstIndex : index+1]}), index+1
		}
	}
	runRead := func(read contiguousRead) error {
		return file.readRows(ctx, class, []indexRow{c.indexRow}, c.entry.offset+int64(read.offset), read.parts...)
	}
	if len(reads) == 1 {
		err = runRead(reads[0])
	} else {
		err = errors.Join(async.Map(reads, runRead)...)
	}
	if err != nil {
		buffer.ReleaseAll(parts)
		return nil, err
	}
	for _, part := range parts {
		trimPadding(part)
	}
	return parts, nil
}

package chunkstore

import (
	"context"
	"errors"
	"iter"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

// splitRows yields batches of at most one record, each of which ends with the body that reaches maxBytes.
func splitRows(rows []indexRow, maxBytes int64) iter.Seq[[]indexRow] {
	return func(yield func([]indexRow) bool) {
		for remaining := rows; len(remaining) > 0; {
			count := 0
			for size := int64(0); count < min(len(remaining), maxEntriesPerBlock) && size < maxBytes; count++ {
				size += int64(remaining[count].entry.Size)
			}
			if !yield(remaining[:count]) {
				return
			}
			remaining = remaining[count:]
		}
	}
}

func sumRowSizes(rows []indexRow) (byteCount int64) {
	for _, row := range rows {
		byteCount += int64(row.entry.Size)
	}
	return byteCount
}

// paceMove calls move, which reads and writes rows, in its turn among the node's background work.
func (s *Store) paceMove(ctx context.Context, class Class, rows []indexRow, move func() error) error {
	if s.config.PaceMove == nil {
		return move()
	}
	return s.config.PaceMove(ctx, class, 2*sumRowSizes(rows), int64(len(rows)), move)
}

// moveBodies verifies rows and stores them again. A corrupt copy is handled as by Verify.
// An unreadable one is an error, because its disk must not be discarded while it may have the only copy.
func (s *Store) moveBodies(ctx context.Context, rows []indexRow) (err error) {
	var bodies []Body
	var sources []IndexEntry
	for _, row := range rows {
		data, readErr := s.readVerified(ctx, ClassMove, row.key)
		if readErr == nil {
			defer data.Release()
			bodies, sources = append(bodies, Body{Space: row.key.space, Reference: row.entry.getReference(row.key.id), Data: data}), append(sources, row.entry)
		} else if !errors.Is(readErr, chunk.ErrMissing) && !errors.Is(readErr, chunk.ErrCorrupt) {
			err = readErr
			break
		}
	}
	_, storeErr := s.storeBodies(ctx, putRequest{class: ClassMove, bodies: bodies, sources: sources})
	return errors.Join(err, storeErr, ctx.Err())
}

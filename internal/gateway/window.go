package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// windowRead is the plan for reading and verifying one window.
type windowRead struct {
	chunk.Window
	// opener is nil unless an earlier read has supplied the block table.
	opener *chunk.Opener
	// ranges is nil if the whole body is read, which format 1 needs until its chaining values are known.
	ranges []chunk.Range
}

func planWindowRead(window chunk.Window, opener *chunk.Opener) *windowRead {
	read := &windowRead{Window: window, opener: opener}
	if window.Reference.IsSealed() || opener != nil {
		read.ranges = window.ListRanges(opener == nil && window.NeedsTable())
	}
	return read
}

// openBodies verifies a replica's answer, which it borrows and overwrites, and returns the content of the window.
func (r *windowRead) openBodies(bodies []*buffer.Buffer) (result readResult, err error) {
	if r.ranges == nil {
		return r.splitWholeBody(bodies[0])
	}
	if !slices.EqualFunc(bodies, r.ranges, func(body *buffer.Buffer, expected chunk.Range) bool {
		return body != nil && body.Len() == expected.End-expected.Start
	}) {
		return result, fmt.Errorf("chunk %s: the sizes of %d parts differ from ranges %v: %w", r.Reference.ID, len(bodies), r.ranges, chunk.ErrCorrupt)
	}
	if result.opener = r.opener; r.opener == nil {
		var table []byte
		if last := len(bodies) - 1; r.NeedsTable() {
			table = bodies[last].Bytes()[r.Reference.GetTableOffset()-r.ranges[last].Start:]
		}
		if result.opener, err = chunk.NewOpener(r.Reference, table); err != nil {
			return readResult{}, err
		}
	}
	for index, piece := range r.ranges {
		if piece.Start >= r.End {
			break
		}
		bodies[index].Truncate(min(piece.End, r.End) - piece.Start)
		if err := result.opener.OpenBlocks(bodies[index].Bytes(), piece.Start); err != nil {
			buffer.ReleaseAll(result.pieces)
			return readResult{}, err
		}
		bodies[index].MarkPlaintext()
		result.pieces = append(result.pieces, bodies[index].Retain())
	}
	return result, nil
}

func (r *windowRead) splitWholeBody(body *buffer.Buffer) (result readResult, err error) {
	if result.opener, err = chunk.NewOpenerFromBody(r.Reference, body.Bytes()); err != nil {
		return readResult{}, err
	}
	for _, piece := range r.ListRanges(false) {
		if piece.End-piece.Start == body.Len() {
			result.pieces = append(result.pieces, body.Retain())
		} else {
			result.pieces = append(result.pieces, buffer.Copy(body.Bytes()[piece.Start:piece.End]))
		}
	}
	return result, nil
}

// fetchWindow returns the verified content of window and offers it to the cache. previous is the result of the
// download's latest read of the same chunk, or zero. What the caller has not reserved is counted during the read.
func (g *Gateway) fetchWindow(ctx context.Context, target shardclient.Target, window chunk.Window, isReserved bool, previous readResult) (readResult, error) {
	opener := previous.opener
	if opener == nil {
		opener = g.cache.getOpener(window.Reference.ID)
	}
	read := planWindowRead(window, opener)
	unreservedSize := 0
	if read.ranges == nil {
		unreservedSize = int(window.Reference.Size)
	} else if !isReserved {
		unreservedSize = window.GetSize()
	}
	switch {
	case unreservedSize == 0:
	case g.windowMemory.tryReserve(unreservedSize, multiBlockLimit):
		defer g.windowMemory.release(unreservedSize)
	default:
		memory := g.reads.Memory.NewReservation()
		defer memory.Release()
		if err := memory.Grow(ctx, unreservedSize); err != nil {
			return readResult{}, err
		}
	}
	return g.cache.runningReads.readWindow(ctx, &window, func() (readResult, error) {
		result, err := g.fetchVerified(ctx, target, &bodyRead{
			reference: window.Reference, location: window.Location, ranges: read.ranges, preferredSource: previous.source, verify: read.openBodies,
		})
		if err == nil {
			g.cache.addWindow(&window, result)
		}
		return result, err
	})
}

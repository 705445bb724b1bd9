package chunk

import "github.com/kavrel/kavrel/internal/base/buffer"

const (
	// MaxPieceSize is the size of the largest piece: the unit in which content is buffered, cached and sent.
	MaxPieceSize = 4 * BlockSize
	// maxUnsplitSize is the size up to which a second disk operation costs more than an early first block gains.
	maxUnsplitSize = 1 << 20
)

// Range is a range of the stored bytes of a body.
type Range struct {
	_          struct{} `cbor:",toarray"`
	Start, End int
}

// Window is a run of blocks of one chunk that is read with one request.
type Window struct {
	Reference Reference
	// Start and End are offsets in the content.
	Start, End int
	// PieceSize is BlockSize or MaxPieceSize. The window is split into pieces at its multiples.
	PieceSize int
	// Location is a hint of where the body is, if it is coded.
	Location Location
}

// NewWindow returns the blocks that cover the content of reference from start to end.
func NewWindow(reference Reference, start, end int) Window {
	return Window{reference, start &^ (BlockSize - 1), min((end+BlockSize-1)&^(BlockSize-1), reference.GetContentSize()), MaxPieceSize, Location{}}
}

// GetSize returns the size of the content of w.
func (w *Window) GetSize() int { return w.End - w.Start }

// LimitSize shortens w to at most size bytes, but not below one block.
func (w *Window) LimitSize(size int) {
	if size < w.GetSize() {
		w.End = min(w.End, w.Start+max(size&^(BlockSize-1), BlockSize))
	}
}

// LimitFirstRead shortens the first window of a download, so that its first byte does not wait for a large read.
func (w *Window) LimitFirstRead() {
	if w.Reference.IsSealed() && w.GetSize() > maxUnsplitSize {
		w.LimitSize(BlockSize)
	}
}

// NeedsTable reports whether w is verified with a block table that is stored in its body.
func (w *Window) NeedsTable() bool { return w.Reference.IsSealed() && w.Reference.Size > BlockSize }

// CanAccompanyQuery reports whether w may be sent with the answer to a query, for which each side computes its ranges.
// A first block that needs the table is excepted, as the previous release expects. A leader has no body of a coded chunk.
func (w *Window) CanAccompanyQuery() bool {
	return !w.Location.IsCoded() && (!w.NeedsTable() || w.End > BlockSize)
}

// ListRanges returns the range of each piece. If includesTable is set, the last range ends with the block table:
// it is that of the last piece if w reaches the end of the content, and an additional one otherwise.
func (w *Window) ListRanges(includesTable bool) []Range {
	ranges := make([]Range, 0, w.GetSize()/w.PieceSize+2)
	for start := w.Start; start < w.End; start = ranges[len(ranges)-1].End {
		ranges = append(ranges, Range{Start: start, End: min(start-start%w.PieceSize+w.PieceSize, w.End)})
	}
	if includesTable {
		if w.End < w.Reference.GetContentSize() {
			ranges = append(ranges, Range{Start: w.Reference.GetTableOffset() &^ (buffer.Alignment - 1)})
		}
		ranges[len(ranges)-1].End = int(w.Reference.Size)
	}
	return ranges
}

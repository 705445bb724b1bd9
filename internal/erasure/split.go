package erasure

import (
	"slices"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// Split describes one body that is coded by itself: data slot d has its bytes from d*GetPartSize on.
type Split struct {
	Code Code
	Size int
}

// GetPartSize returns the size of a full data fragment, which is aligned for direct I/O.
func (s Split) GetPartSize() int {
	return buffer.AlignUp((s.Size + s.Code.DataCount - 1) / s.Code.DataCount)
}

// ListReads returns the reads whose concatenation is part of the body.
func (s Split) ListReads(part chunk.Range) (reads []Read) {
	partSize := s.GetPartSize()
	for slot := part.Start / partSize; slot*partSize < part.End; slot++ {
		offset := slot * partSize
		reads = append(reads, Read{slot, []chunk.Range{{Start: max(part.Start-offset, 0), End: min(part.End-offset, partSize)}}})
	}
	return reads
}

// EncodeBody returns the stripe of body alone, and its parity, which the caller releases.
func EncodeBody(code Code, body []byte) (Stripe, []*buffer.Buffer, error) {
	var members []Fragment
	var parts []*buffer.Buffer
	defer func() { buffer.ReleaseAll(parts) }()
	for content := range slices.Chunk(body, Split{code, len(body)}.GetPartSize()) {
		part, hash := buffer.Copy(content), chunk.ComputeHash(content)
		part.SetHash(hash)
		parts, members = append(parts, part), append(members, Fragment{uint32(len(content)), hash})
	}
	encoder, err := NewEncoder(code, members)
	if err != nil {
		return Stripe{}, nil, err
	}
	defer encoder.Release()
	for slot, part := range parts {
		if err := encoder.AddMember(slot, part); err != nil {
			return Stripe{}, nil, err
		}
	}
	return encoder.Finish()
}

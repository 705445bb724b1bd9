package erasure

import (
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

var (
	// ErrTooFewFragments means that the available fragments do not determine the requested bytes.
	ErrTooFewFragments = errors.New("too few fragments are available")
	// ErrInconsistent means that fragments which match their hashes decode to other bytes than the stripe has
	// committed, so its parity is wrong.
	ErrInconsistent = errors.New("parity does not match the members")
)

// FragmentError names a fragment that is corrupt. It wraps chunk.ErrCorrupt.
type FragmentError struct {
	Slot  int
	Cause error
}

func (e *FragmentError) Error() string {
	return fmt.Sprintf("fragment in slot %d: %v", e.Slot, e.Cause)
}

func (e *FragmentError) Unwrap() error { return e.Cause }

// Fragment is the committed size and hash of the body in one slot. It is zero for an empty data slot.
type Fragment struct {
	Size uint32
	Hash chunk.Hash
}

// Stripe has up to Code.DataCount members, which are whole stored bodies, and Code.ParityCount parity bodies of the
// size of the longest member. The code treats a member as padded with zeros, which are never stored.
type Stripe struct {
	Code Code
	// Fragments is indexed by slot.
	Fragments []Fragment
}

// Validate returns an error unless s is well formed.
func (s Stripe) Validate() error {
	if err := s.Code.Validate(); err != nil {
		return err
	}
	if len(s.Fragments) != s.Code.GetSlotCount() {
		return fmt.Errorf("stripe has %d slots, expected %d", len(s.Fragments), s.Code.GetSlotCount())
	}
	paritySize := getMaxSize(s.Fragments[:s.Code.DataCount])
	if paritySize == 0 || paritySize > chunk.MaxStoredSize {
		return fmt.Errorf("longest member has %d bytes, expected 1 to %d", paritySize, chunk.MaxStoredSize)
	}
	for slot := s.Code.DataCount; slot < len(s.Fragments); slot++ {
		if s.Fragments[slot].Size != paritySize {
			return fmt.Errorf("parity in slot %d has %d bytes, expected %d", slot, s.Fragments[slot].Size, paritySize)
		}
	}
	return nil
}

func getMaxSize(fragments []Fragment) (size uint32) {
	for _, fragment := range fragments {
		size = max(size, fragment.Size)
	}
	return size
}

func (s Stripe) getSize(slot int) int { return int(s.Fragments[slot].Size) }

// VerifyFragment returns a *FragmentError unless body is the fragment in slot. Like chunk.Reference.VerifyBuffer,
// it does not hash a body again that was hashed as it was received.
func (s Stripe) VerifyFragment(slot int, body *buffer.Buffer) error {
	expected, actual := s.Fragments[slot], Fragment{Size: uint32(body.Len())}
	if hash := body.GetHash(); hash != nil {
		actual.Hash = *hash
	} else {
		actual.Hash = chunk.ComputeHash(body.Bytes())
	}
	if actual != expected {
		return &FragmentError{slot, fmt.Errorf("%d bytes with hash %x, expected %d with hash %x: %w",
			actual.Size, actual.Hash, expected.Size, expected.Hash, chunk.ErrCorrupt)}
	}
	return nil
}

// ClipRanges returns the parts of ranges, which ascend, that the fragment in slot stores.
func (s Stripe) ClipRanges(slot int, ranges []chunk.Range) (clipped []chunk.Range) {
	for _, part := range ranges {
		if size := s.getSize(slot); part.Start < size {
			clipped = append(clipped, chunk.Range{Start: part.Start, End: min(part.End, size)})
		}
	}
	return clipped
}

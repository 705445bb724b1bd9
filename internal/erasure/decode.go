package erasure

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// Read is what a decoder needs from one fragment.
type Read struct {
	Slot int
	// Ranges is nil for the whole fragment.
	Ranges []chunk.Range
}

// accumulator collects Code.DataCount source slots in any order, and then computes the same ranges of each target slot.
// It is not safe for concurrent use.
type accumulator struct {
	stripe      Stripe
	reedSolomon reedsolomon.Extensions
	targets     []int
	ranges      []chunk.Range
	isWhole     bool
	isSource    []bool
	pending     []Read
	// sources has the retained answer of each slot. It is nil after Release.
	sources [][]*buffer.Buffer
}

// newAccumulator takes the sources from the start of available. A slot that stores nothing of ranges is known to be
// zero there, so it counts as a source without a read, whether or not it is available.
func newAccumulator(stripe Stripe, targets []int, ranges []chunk.Range, isWhole bool, available []int) (*accumulator, error) {
	a := &accumulator{stripe: stripe, targets: targets, ranges: ranges, isWhole: isWhole, isSource: make([]bool, len(stripe.Fragments))}
	missingCount := stripe.Code.DataCount
	for slot := range stripe.Code.DataCount {
		if stripe.getSize(slot) <= ranges[0].Start && !slices.Contains(targets, slot) {
			a.isSource[slot] = true
			missingCount--
		}
	}
	for _, slot := range available {
		if slot < 0 || slot >= len(stripe.Fragments) {
			return nil, fmt.Errorf("available slot %d is outside [0, %d)", slot, len(stripe.Fragments))
		}
		if missingCount == 0 || a.isSource[slot] || slices.Contains(targets, slot) {
			continue
		}
		read := Read{Slot: slot}
		if !isWhole {
			read.Ranges = stripe.ClipRanges(slot, ranges)
		}
		a.isSource[slot], a.pending = true, append(a.pending, read)
		missingCount--
	}
	if missingCount > 0 {
		return nil, fmt.Errorf("decode slots %v from slots %v: %d more are needed: %w", targets, available, missingCount, ErrTooFewFragments)
	}
	var err error
	if a.reedSolomon, err = stripe.Code.newReedSolomon(); err != nil {
		return nil, err
	}
	a.sources = make([][]*buffer.Buffer, len(stripe.Fragments))
	return a, nil
}

// ListReads returns the reads that AddSource has not accepted yet.
func (a *accumulator) ListReads() []Read { return slices.Clone(a.pending) }

// AddSource retains the answer to the read of slot: one body for each range, or the whole fragment.
// A *FragmentError leaves the read pending.
func (a *accumulator) AddSource(slot int, bodies ...*buffer.Buffer) error {
	readIndex := slices.IndexFunc(a.pending, func(read Read) bool { return read.Slot == slot })
	if readIndex < 0 {
		return fmt.Errorf("slot %d has no pending read", slot)
	}
	if err := a.checkAnswer(a.pending[readIndex], bodies); err != nil {
		return err
	}
	for _, body := range bodies {
		a.sources[slot] = append(a.sources[slot], body.Retain())
	}
	a.pending = slices.Delete(a.pending, readIndex, readIndex+1)
	return nil
}

func (a *accumulator) checkAnswer(read Read, bodies []*buffer.Buffer) error {
	expected := read.Ranges
	if a.isWhole {
		expected = []chunk.Range{{End: a.stripe.getSize(read.Slot)}}
	}
	if !slices.EqualFunc(bodies, expected, func(body *buffer.Buffer, part chunk.Range) bool {
		return body != nil && body.Len() == part.End-part.Start
	}) {
		return &FragmentError{read.Slot, fmt.Errorf("the sizes of %d parts differ from ranges %v: %w", len(bodies), expected, chunk.ErrCorrupt)}
	}
	return nil
}

// verifySources returns a *FragmentError for the first source, which is whole, that lacks its committed hash.
func (a *accumulator) verifySources() error {
	for slot, bodies := range a.sources {
		for _, body := range bodies {
			if err := a.stripe.VerifyFragment(slot, body); err != nil {
				return err
			}
		}
	}
	return nil
}

// computeOutputs returns one buffer for each range of each target, ordered by range, once no read is pending.
func (a *accumulator) computeOutputs() (outputs []*buffer.Buffer, err error) {
	if a.sources == nil {
		panic("erasure: Finish of a released decoder")
	}
	if len(a.pending) > 0 {
		return nil, fmt.Errorf("slot %d was not added: %w", a.pending[0].Slot, ErrTooFewFragments)
	}
	for rangeIndex, part := range a.ranges {
		inputs := make([]*buffer.Buffer, len(a.sources))
		for slot, bodies := range a.sources {
			if rangeIndex < len(bodies) {
				inputs[slot] = bodies[rangeIndex]
			}
		}
		// A decode of ranges is for a client, which should not wait.
		computed, err := computeSlots(a.reedSolomon, a.isSource, inputs, a.targets, part.End-part.Start, a.isWhole)
		if err != nil {
			buffer.ReleaseAll(outputs)
			return nil, err
		}
		outputs = append(outputs, computed...)
	}
	return outputs, nil
}

// Release drops the references to the sources.
func (a *accumulator) Release() {
	for _, bodies := range a.sources {
		buffer.ReleaseAll(bodies)
	}
	a.sources = nil
}

func checkTarget(stripe Stripe, slot int) error {
	if err := stripe.Validate(); err != nil {
		return err
	}
	if slot < 0 || slot >= len(stripe.Fragments) || stripe.getSize(slot) == 0 {
		return fmt.Errorf("stripe has no fragment in slot %d", slot)
	}
	return nil
}

// RangeDecoder decodes parts of one fragment for a degraded read.
type RangeDecoder struct{ *accumulator }

// NewRangeDecoder returns a decoder for ranges of the fragment in slot, whose starts ascend. available lists slots in
// the order of preference. A caller that hedges reads Stripe.ClipRanges of any slots, and lists those that answered.
// The caller calls Release.
func NewRangeDecoder(stripe Stripe, slot int, ranges []chunk.Range, available []int) (RangeDecoder, error) {
	if err := checkTarget(stripe, slot); err != nil {
		return RangeDecoder{}, err
	}
	previousStart, isValid := -1, len(ranges) > 0
	for _, part := range ranges {
		isValid = isValid && previousStart < part.Start && part.Start < part.End && part.End <= stripe.getSize(slot)
		previousStart = part.Start
	}
	if !isValid {
		return RangeDecoder{}, fmt.Errorf("ranges %v, expected ascending, non-empty ranges within %d bytes", ranges, stripe.getSize(slot))
	}
	a, err := newAccumulator(stripe, []int{slot}, slices.Clone(ranges), false, available)
	return RangeDecoder{a}, err
}

// Finish returns one body for each range, as the fragment's holder would. They are NOT verified: the caller checks
// them with a chunk.Opener, and releases them. After a mismatch, a Rebuilder names the corrupt source.
func (d RangeDecoder) Finish() ([]*buffer.Buffer, error) { return d.computeOutputs() }

// Rebuilder decodes one whole fragment. It hashes the sources only if the result is wrong. A *FragmentError then names
// a corrupt one, and the caller starts another Rebuilder without that slot.
type Rebuilder struct{ *accumulator }

// NewRebuilder returns a decoder for the fragment in slot. available lists slots in the order of preference.
// The caller calls Release.
func NewRebuilder(stripe Stripe, slot int, available []int) (Rebuilder, error) {
	if err := checkTarget(stripe, slot); err != nil {
		return Rebuilder{}, err
	}
	a, err := newAccumulator(stripe, []int{slot}, []chunk.Range{{End: stripe.getSize(slot)}}, true, available)
	return Rebuilder{a}, err
}

// Finish returns the fragment, which the caller releases. It has the committed hash, or the error is a
// *FragmentError or ErrInconsistent.
func (r Rebuilder) Finish() (*buffer.Buffer, error) {
	outputs, err := r.computeOutputs()
	if err != nil {
		return nil, err
	}
	if err := checkDecoded(r.stripe, r.targets[0], outputs[0].Bytes()); err != nil {
		outputs[0].Release()
		return nil, cmp.Or(r.verifySources(), err)
	}
	outputs[0].SetHash(r.stripe.Fragments[r.targets[0]].Hash)
	return outputs[0], nil
}

// checkDecoded returns ErrInconsistent unless decoded is the fragment in slot, followed only by zeros.
func checkDecoded(stripe Stripe, slot int, decoded []byte) error {
	expected := stripe.Fragments[slot]
	if expected.Size > 0 && chunk.ComputeHash(decoded[:expected.Size]) != expected.Hash {
		return fmt.Errorf("decoded slot %d does not have hash %x: %w", slot, expected.Hash, ErrInconsistent)
	}
	if padding := decoded[expected.Size:]; bytes.Count(padding, []byte{0}) != len(padding) {
		return fmt.Errorf("decoded slot %d is not zero after its %d bytes: %w", slot, expected.Size, ErrInconsistent)
	}
	return nil
}

// ParityVerifier proves that the stored parity of a stripe is right, which its hashes cannot. It decodes
// Code.ParityCount data slots, with their padding, from all parity and the other members. That mapping is invertible,
// so any wrong parity byte changes the result.
type ParityVerifier struct{ *accumulator }

// NewParityVerifier returns a verifier for stripe. The caller calls Release.
func NewParityVerifier(stripe Stripe) (ParityVerifier, error) {
	if err := stripe.Validate(); err != nil {
		return ParityVerifier{}, err
	}
	slots := make([]int, len(stripe.Fragments))
	for slot := range slots {
		slots[slot] = slot
	}
	whole := []chunk.Range{{End: stripe.getSize(stripe.Code.DataCount)}}
	a, err := newAccumulator(stripe, slots[:stripe.Code.ParityCount], whole, true, slots)
	return ParityVerifier{a}, err
}

// Finish returns nil if the parity is right, a *FragmentError if a source is corrupt, and otherwise ErrInconsistent.
func (v ParityVerifier) Finish() error {
	if err := v.verifySources(); err != nil {
		return err
	}
	outputs, err := v.computeOutputs()
	defer buffer.ReleaseAll(outputs)
	for index, output := range outputs {
		if err := checkDecoded(v.stripe, v.targets[index], output.Bytes()); err != nil {
			return err
		}
	}
	return err
}

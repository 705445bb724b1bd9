package erasure

import (
	"bytes"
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

// accumulator sums the contributions of Code.DataCount source slots to the same ranges of each target slot. It holds
// only its outputs, so sources may arrive in any order and be released at once. It is not safe for concurrent use.
type accumulator struct {
	stripe      Stripe
	reedSolomon reedsolomon.Extensions
	targets     []int
	ranges      []chunk.Range
	isWhole     bool
	isSource    []bool
	pending     []Read
	// outputs has one buffer for each range of each target, ordered by target.
	outputs []*buffer.Buffer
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
	reedSolomon, err := stripe.Code.newReedSolomon()
	if err != nil {
		return nil, err
	}
	a.reedSolomon = reedSolomon.(reedsolomon.Extensions)
	for range targets {
		for _, part := range ranges {
			a.outputs = append(a.outputs, getZeroedBuffer(part.End-part.Start))
		}
	}
	return a, nil
}

// ListReads returns the reads that AddSource has not accepted yet.
func (a *accumulator) ListReads() []Read { return slices.Clone(a.pending) }

// AddSource borrows the answer to the read of slot: one body for each range, or the whole fragment, which it verifies.
// A *FragmentError leaves the read pending.
func (a *accumulator) AddSource(slot int, bodies ...*buffer.Buffer) error {
	readIndex := slices.IndexFunc(a.pending, func(read Read) bool { return read.Slot == slot })
	if readIndex < 0 {
		return fmt.Errorf("slot %d has no pending read", slot)
	}
	if err := a.checkAnswer(a.pending[readIndex], bodies); err != nil {
		return err
	}
	inputs, outputs := make([][]byte, len(a.isSource)), make([][]byte, len(a.isSource))
	for rangeIndex, body := range bodies {
		size := min(body.Len(), a.outputs[rangeIndex].Len())
		inputs[slot] = body.Bytes()[:size]
		for targetIndex, target := range a.targets {
			outputs[target] = a.outputs[targetIndex*len(a.ranges)+rangeIndex].Bytes()[:size]
		}
		if err := a.reedSolomon.DecodeIdx(outputs, a.isSource, inputs); err != nil {
			return fmt.Errorf("decode from slot %d: %w", slot, err)
		}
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
	if a.isWhole {
		return a.stripe.VerifyFragment(read.Slot, bodies[0])
	}
	return nil
}

// takeOutputs transfers the outputs to the caller once no read is pending.
func (a *accumulator) takeOutputs() ([]*buffer.Buffer, error) {
	if a.outputs == nil {
		panic("erasure: Finish of a finished or released decoder")
	}
	if len(a.pending) > 0 {
		return nil, fmt.Errorf("slot %d was not added: %w", a.pending[0].Slot, ErrTooFewFragments)
	}
	outputs := a.outputs
	a.outputs = nil
	return outputs, nil
}

// Release frees the buffers that Finish has not returned.
func (a *accumulator) Release() {
	buffer.ReleaseAll(a.outputs)
	a.outputs = nil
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
func (d RangeDecoder) Finish() ([]*buffer.Buffer, error) { return d.takeOutputs() }

// Rebuilder decodes one whole fragment. It verifies each source, so the *FragmentError of AddSource names a corrupt
// one. The caller then starts another Rebuilder without that slot.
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

// Finish returns the fragment, which the caller releases. It has the committed hash, or the error is ErrInconsistent.
func (r Rebuilder) Finish() (*buffer.Buffer, error) {
	outputs, err := r.takeOutputs()
	if err != nil {
		return nil, err
	}
	if err := checkDecoded(r.stripe, r.targets[0], outputs[0].Bytes()); err != nil {
		outputs[0].Release()
		return nil, err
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

// Finish returns nil if the parity is right, and ErrInconsistent if it is wrong.
func (v ParityVerifier) Finish() error {
	outputs, err := v.takeOutputs()
	defer buffer.ReleaseAll(outputs)
	for index, output := range outputs {
		if err := checkDecoded(v.stripe, v.targets[index], output.Bytes()); err != nil {
			return err
		}
	}
	return err
}

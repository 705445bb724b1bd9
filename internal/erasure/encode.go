package erasure

import (
	"fmt"

	"github.com/klauspost/reedsolomon"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// Encoder computes the parity of one stripe from its members, which arrive in any order. It holds only the parity.
// It is not safe for concurrent use.
type Encoder struct {
	stripe      Stripe
	reedSolomon reedsolomon.Encoder
	isPending   []bool
	parity      []*buffer.Buffer
}

// NewEncoder returns an encoder for members, which is indexed by slot and may be shorter than code.DataCount.
// The caller calls Release.
func NewEncoder(code Code, members []Fragment) (*Encoder, error) {
	if err := code.Validate(); err != nil {
		return nil, err
	}
	if len(members) > code.DataCount {
		return nil, fmt.Errorf("stripe has %d members, expected at most %d", len(members), code.DataCount)
	}
	e := &Encoder{stripe: Stripe{code, make([]Fragment, code.GetSlotCount())}, isPending: make([]bool, code.DataCount)}
	for slot, member := range members {
		e.stripe.Fragments[slot], e.isPending[slot] = member, member.Size > 0
	}
	paritySize := getMaxSize(members)
	for index := range code.ParityCount {
		e.stripe.Fragments[code.DataCount+index].Size = paritySize
	}
	err := e.stripe.Validate()
	if err != nil {
		return nil, err
	}
	if e.reedSolomon, err = code.newReedSolomon(); err != nil {
		return nil, err
	}
	for range code.ParityCount {
		e.parity = append(e.parity, getZeroedBuffer(int(paritySize)))
	}
	return e, nil
}

// AddMember verifies body, which it borrows, and adds it to the parity. After a *FragmentError, the caller may
// supply another copy.
func (e *Encoder) AddMember(slot int, body *buffer.Buffer) error {
	if slot < 0 || slot >= len(e.isPending) || !e.isPending[slot] {
		return fmt.Errorf("slot %d has no pending member", slot)
	}
	if err := e.stripe.VerifyFragment(slot, body); err != nil {
		return err
	}
	outputs := make([][]byte, len(e.parity))
	for index, parity := range e.parity {
		outputs[index] = parity.Bytes()[:body.Len()]
	}
	if err := e.reedSolomon.EncodeIdx(body.Bytes(), slot, outputs); err != nil {
		return fmt.Errorf("encode slot %d: %w", slot, err)
	}
	e.isPending[slot] = false
	return nil
}

// Finish returns the stripe and its parity bodies, which the caller releases. Parity is as confidential as the
// members: that of a body of format 1 is no ciphertext.
func (e *Encoder) Finish() (Stripe, []*buffer.Buffer, error) {
	if e.parity == nil {
		panic("erasure: Finish of a finished or released Encoder")
	}
	for slot, isPending := range e.isPending {
		if isPending {
			return Stripe{}, nil, fmt.Errorf("member in slot %d was not added: %w", slot, ErrTooFewFragments)
		}
	}
	parity := e.parity
	e.parity = nil
	for index, body := range parity {
		hash := chunk.ComputeHash(body.Bytes())
		body.SetHash(hash)
		e.stripe.Fragments[e.stripe.Code.DataCount+index].Hash = hash
	}
	return e.stripe, parity, nil
}

// Release frees the buffers that Finish has not returned.
func (e *Encoder) Release() {
	buffer.ReleaseAll(e.parity)
	e.parity = nil
}

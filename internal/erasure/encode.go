package erasure

import (
	"fmt"

	"github.com/klauspost/reedsolomon"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// Encoder computes the parity of one stripe from its members, which arrive in any order. It is not safe for concurrent use.
type Encoder struct {
	stripe      Stripe
	reedSolomon reedsolomon.Extensions
	isPending   []bool
	// members has the retained body of each slot. It is nil after Release.
	members []*buffer.Buffer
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
	e.members = make([]*buffer.Buffer, code.GetSlotCount())
	return e, nil
}

// AddMember verifies and retains body. After a *FragmentError, the caller may supply another copy.
func (e *Encoder) AddMember(slot int, body *buffer.Buffer) error {
	if slot < 0 || slot >= len(e.isPending) || !e.isPending[slot] {
		return fmt.Errorf("slot %d has no pending member", slot)
	}
	if err := e.stripe.VerifyFragment(slot, body); err != nil {
		return err
	}
	e.members[slot], e.isPending[slot] = body.Retain(), false
	return nil
}

// Finish returns the stripe and its parity bodies, which the caller releases. Parity is as confidential as the
// members: that of a body of format 1 is no ciphertext.
func (e *Encoder) Finish() (Stripe, []*buffer.Buffer, error) {
	if e.members == nil {
		panic("erasure: Finish of a released Encoder")
	}
	for slot, isPending := range e.isPending {
		if isPending {
			return Stripe{}, nil, fmt.Errorf("member in slot %d was not added: %w", slot, ErrTooFewFragments)
		}
	}
	isSource, targets := make([]bool, len(e.members)), []int(nil)
	for slot := range isSource {
		if isSource[slot] = slot < e.stripe.Code.DataCount; !isSource[slot] {
			targets = append(targets, slot)
		}
	}
	parity, err := computeSlots(e.reedSolomon, isSource, e.members, targets, e.stripe.getSize(targets[0]), true)
	if err != nil {
		return Stripe{}, nil, err
	}
	for index, body := range parity {
		hash := chunk.ComputeHash(body.Bytes())
		body.SetHash(hash)
		e.stripe.Fragments[e.stripe.Code.DataCount+index].Hash = hash
	}
	return e.stripe, parity, nil
}

// Release drops the references to the members.
func (e *Encoder) Release() {
	buffer.ReleaseAll(e.members)
	e.members = nil
}

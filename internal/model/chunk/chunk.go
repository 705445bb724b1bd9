// Package chunk defines chunk identifiers, references and body verification.
package chunk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// MaxSize is the largest chunk size that a cluster can be configured with.
const MaxSize = 16 << 20

// MinLargeSize is the size from which a body takes long enough to send or write that others should not wait for it.
const MinLargeSize = 1 << 20

var (
	// ErrMissing means that a node has no copy of a body.
	ErrMissing = errors.New("body is missing")
	// ErrCorrupt means that a body does not match its reference.
	ErrCorrupt = errors.New("body is corrupt")
	// ErrUnreadable means that a node cannot read its copy of a body now. The copy may be intact.
	ErrUnreadable = errors.New("body is unreadable")
)

// Epoch numbers a shard's upload periods. A shard accepts new references only from its open epochs.
type Epoch uint32

// ID names the body of one upload attempt: epoch (4 bytes), sequence (8) and random bits (8), big-endian.
type ID [20]byte

// NewID returns a chunk ID. The sequence, usually a timestamp, only makes ID order approximate disk order.
func NewID(epoch Epoch, sequence, randomBits uint64) (id ID) {
	binary.BigEndian.PutUint32(id[:], uint32(epoch))
	binary.BigEndian.PutUint64(id[4:], sequence)
	binary.BigEndian.PutUint64(id[12:], randomBits)
	return id
}

// Epoch returns the epoch in which the chunk was uploaded.
func (id ID) Epoch() Epoch { return Epoch(binary.BigEndian.Uint32(id[:])) }

// Sequence returns the sequence that NewID was given.
func (id ID) Sequence() uint64 { return binary.BigEndian.Uint64(id[4:]) }

// Compare orders IDs as their storage keys are ordered.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Reference identifies a body and the bytes that it must have.
type Reference struct {
	_  struct{} `cbor:",toarray"`
	ID ID
	// Size and Hash describe the body as it is stored, in either format.
	Size uint32
	Hash Hash
	// Seal is zero, and is not encoded, for a body of format 1.
	Seal Seal `codec:"optional"`
}

// MarshalCBOR implements cbor.Marshaler.
func (r Reference) MarshalCBOR() ([]byte, error) { return codec.Marshal(&r), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Reference) UnmarshalCBOR(data []byte) error { return codec.UnmarshalByPlan(data, r) }

// IsSealed reports whether r has the key of a body of format 2.
func (r Reference) IsSealed() bool { return r.Seal.ContentSize != 0 }

// RemoveSeal returns the part of r that suffices to store and verify the body.
func (r Reference) RemoveSeal() Reference { return Reference{ID: r.ID, Size: r.Size, Hash: r.Hash} }

// GetContentSize returns the number of the object's bytes that the chunk holds.
func (r Reference) GetContentSize() int { return int(cmp.Or(r.Seal.ContentSize, r.Size)) }

// NewReference returns the reference of a body of format 1 under id.
func NewReference(id ID, body []byte) Reference {
	return Reference{ID: id, Size: uint32(len(body)), Hash: ComputeHash(body)}
}

// Verify returns an error wrapping ErrCorrupt unless body has the size and hash of r.
func (r Reference) Verify(body []byte) error {
	if len(body) != int(r.Size) {
		return fmt.Errorf("chunk %s: size %d, expected %d: %w", r.ID, len(body), r.Size, ErrCorrupt)
	}
	return r.checkHash(ComputeHash(body))
}

// VerifyBuffer is Verify, but does not hash a body again that was hashed as it was sealed or received.
func (r Reference) VerifyBuffer(body *buffer.Buffer) error {
	if hash := body.GetHash(); hash != nil && body.Len() == int(r.Size) {
		return r.checkHash(*hash)
	}
	return r.Verify(body.Bytes())
}

func (r Reference) checkHash(actual Hash) error {
	if actual != r.Hash {
		return fmt.Errorf("chunk %s: hash %x, expected %x: %w", r.ID, actual, r.Hash, ErrCorrupt)
	}
	return nil
}

// Stored is a reference together with the replicas that confirmed a durable copy of its body.
type Stored struct {
	_         struct{} `cbor:",toarray"`
	Reference Reference
	Receipts  []cluster.ReplicaID
}

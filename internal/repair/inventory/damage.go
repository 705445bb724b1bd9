package inventory

import (
	"errors"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Damage names a chunk that one replica lacks, and its object.
type Damage struct {
	ID     chunk.ID         `cbor:"1,keyasint"`
	Bucket cluster.BucketID `cbor:"2,keyasint,omitempty"`
	Key    string           `cbor:"3,keyasint,omitempty"`
	// IsCorrupt distinguishes a copy that failed verification from an absent one.
	IsCorrupt bool `cbor:"4,keyasint,omitempty"`
	// IsUnreadable means that a copy may be intact, but cannot be read or is on a disk that is out of service.
	IsUnreadable bool `cbor:"5,keyasint,omitempty"`
}

// DescribeDamage takes the error of a read of the body.
func (b Body) DescribeDamage(cause error) Damage {
	return Damage{
		ID: b.ID, Bucket: b.Bucket, Key: b.Key,
		IsCorrupt: errors.Is(cause, chunk.ErrCorrupt), IsUnreadable: errors.Is(cause, chunk.ErrUnreadable),
	}
}

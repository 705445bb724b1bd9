package chunk

import "github.com/kavrel/kavrel/internal/model/cluster"

// The ID of a stripe has zero in its last byte, and that of a fragment has the fragment's slot there.
const slotOffset = len(ID{}) - 1

// GetSlot returns the slot of the fragment with this ID.
func (id ID) GetSlot() int { return int(id[slotOffset]) }

// GetFragmentID returns the ID of the fragment in slot of the stripe that id, or one of its fragments, names.
func (id ID) GetFragmentID(slot int) ID {
	id[slotOffset] = byte(slot)
	return id
}

// GetStripeID returns the ID of the stripe of the fragment with this ID.
func (id ID) GetStripeID() ID { return id.GetFragmentID(0) }

// Location names the data fragment that has the body of a coded chunk. It is zero for a chunk with full copies.
// It is outdated once the chunk has been coded again.
type Location struct {
	_          struct{} `cbor:",toarray"`
	FragmentID ID
	Code       cluster.CodeID
}

// IsCoded reports whether l names a fragment.
func (l Location) IsCoded() bool { return l.Code != 0 }

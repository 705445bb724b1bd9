package erasure

import (
	"encoding/binary"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

const (
	// shapeOffset is the index of the two bytes of a stripe's ID that precede the slot.
	shapeOffset = len(chunk.ID{}) - 3
	// shapeFieldBits holds each count of a Shape, which is below MaxSlotCount.
	shapeFieldBits = 5
)

// Shape says which slots of a stripe are data, and which of those have a member. The stripe's ID contains it, so its
// fragments can be decoded without its row.
type Shape struct {
	DataCount int
	// The members are in MemberCount slots from FirstSlot on. Slot 0 follows the last data slot.
	FirstSlot, MemberCount int
}

// NewShape returns the shape of a stripe whose data slots are slots, and whose members are adjacent.
func NewShape[Slot any](slots []Slot, hasMember func(Slot) bool) Shape {
	shape := Shape{DataCount: len(slots)}
	for index, slot := range slots {
		if !hasMember(slot) {
			continue
		}
		if shape.MemberCount++; !hasMember(slots[(index+len(slots)-1)%len(slots)]) {
			shape.FirstSlot = index
		}
	}
	return shape
}

// GetStripeID returns the stripe ID that has s in place of some of the random bits of id.
func (s Shape) GetStripeID(id chunk.ID) chunk.ID {
	binary.BigEndian.PutUint16(id[shapeOffset:], uint16((s.DataCount<<shapeFieldBits|s.FirstSlot)<<shapeFieldBits|s.MemberCount))
	return id.GetStripeID()
}

// ParseShape returns the shape in the ID of a stripe or a fragment, and whether that is valid. The highest bit is
// reserved for a codec other than CodecCauchy.
func ParseShape(id chunk.ID) (shape Shape, isValid bool) {
	const mask = 1<<shapeFieldBits - 1
	value := int(binary.BigEndian.Uint16(id[shapeOffset:]))
	shape = Shape{value >> (2 * shapeFieldBits), value >> shapeFieldBits & mask, value & mask}
	return shape, shape.DataCount < MaxSlotCount && shape.FirstSlot < shape.DataCount && shape.MemberCount > 0 && shape.MemberCount <= shape.DataCount
}

// HasMember reports whether slot is a data slot that is not empty.
func (s Shape) HasMember(slot int) bool {
	return slot < s.DataCount && (slot-s.FirstSlot+s.DataCount)%s.DataCount < s.MemberCount
}

package cluster

import (
	"fmt"
	"slices"
)

// CodeID names an erasure code: its codec, its data slots and its parity slots, in one byte each. Zero is no code.
type CodeID uint32

// NewCodeID returns the ID of a code whose counts are below 256.
func NewCodeID(codec uint8, dataCount, parityCount int) CodeID {
	return CodeID(codec)<<16 | CodeID(dataCount)<<8 | CodeID(parityCount)
}

// GetCodec returns the value of erasure.Codec.
func (id CodeID) GetCodec() uint8 { return uint8(id >> 16) }

// GetDataCount returns K.
func (id CodeID) GetDataCount() int { return int(uint8(id >> 8)) }

// GetParityCount returns M.
func (id CodeID) GetParityCount() int { return int(uint8(id)) }

// GetSlotCount returns K+M.
func (id CodeID) GetSlotCount() int { return id.GetDataCount() + id.GetParityCount() }

func (id CodeID) String() string { return fmt.Sprintf("%d+%d", id.GetDataCount(), id.GetParityCount()) }

// HolderMoveReason says why a slot has an incoming holder.
type HolderMoveReason uint8

// Reasons, by descending priority. All but HolderMoveRebuild are those of planned moves.
const (
	HolderMoveNone HolderMoveReason = iota
	HolderMoveRebuild
	HolderMoveDrain
	HolderMoveSpace
	HolderMoveZone
	HolderMoveBalance
)

// HolderSlot names the nodes that store one fragment of each stripe of a HolderSet.
type HolderSlot struct {
	// Holder keeps and serves the fragments until Incoming has all of them and replaces it (I7).
	Holder NodeID `cbor:"1,keyasint,omitempty"`
	// Incoming, unless zero, copies or decodes the fragments.
	Incoming NodeID           `cbor:"2,keyasint,omitempty"`
	Reason   HolderMoveReason `cbor:"3,keyasint,omitempty"`
}

// ListNodes returns Holder, and then Incoming if there is one.
func (s HolderSlot) ListNodes() []NodeID {
	if s.Incoming == 0 {
		return []NodeID{s.Holder}
	}
	return []NodeID{s.Holder, s.Incoming}
}

// HolderSet has the holders of the stripes of one shard that have one code. No node appears twice in it.
// It says where fragments belong. Only the shard's log says which fragments exist.
type HolderSet struct {
	Code CodeID `cbor:"1,keyasint,omitempty"`
	// Slots is empty until the control leader has assigned the first holders.
	Slots []HolderSlot `cbor:"2,keyasint,omitempty"`
}

// FindSlot returns the slot of which node is the holder or the incoming holder, or -1.
func (s HolderSet) FindSlot(node NodeID) int {
	return slices.IndexFunc(s.Slots, func(slot HolderSlot) bool { return slot.Holder == node || slot.Incoming == node })
}

// GetHolderSet returns the set of code, and whether p has one.
func (p *Placement) GetHolderSet(code CodeID) (HolderSet, bool) {
	for _, set := range p.HolderSets {
		if set.Code == code {
			return set, true
		}
	}
	return HolderSet{Code: code}, false
}

// GetSlot returns the holders of one slot of a shard's stripes. They are zero if m names none.
func (m *Map) GetSlot(shard GroupID, code CodeID, slot int) HolderSlot {
	if placement := m.GetPlacement(shard); placement != nil {
		if set, _ := placement.GetHolderSet(code); slot < len(set.Slots) {
			return set.Slots[slot]
		}
	}
	return HolderSlot{}
}

// GetSlotsOf returns the slot of node in each set of p that names it.
func (p *Placement) GetSlotsOf(node NodeID) (slots map[CodeID]int) {
	for _, set := range p.HolderSets {
		if slot := set.FindSlot(node); slot >= 0 {
			if slots == nil {
				slots = map[CodeID]int{}
			}
			slots[set.Code] = slot
		}
	}
	return slots
}

// IsRebuilding reports whether a slot of s moves away from a lost holder.
func (s HolderSet) IsRebuilding() bool {
	return slices.ContainsFunc(s.Slots, func(slot HolderSlot) bool { return slot.Reason == HolderMoveRebuild })
}

// IsRebuilding reports whether a replica or a slot of p moves away from a lost node.
func (p *Placement) IsRebuilding() bool {
	return p.Reason == MoveRebuild || slices.ContainsFunc(p.HolderSets, HolderSet.IsRebuilding)
}

// ListHolders returns the holder of each slot of each set of p.
func (p *Placement) ListHolders() (nodes []NodeID) {
	for _, set := range p.HolderSets {
		for _, slot := range set.Slots {
			nodes = append(nodes, slot.Holder)
		}
	}
	return nodes
}

// GetResponsibleNode returns the node that should have every fragment of the slot by now: the target of a rebuild, or else the holder.
func (s HolderSlot) GetResponsibleNode() NodeID {
	if s.Reason == HolderMoveRebuild {
		return s.Incoming
	}
	return s.Holder
}

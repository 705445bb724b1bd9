package cluster

import (
	"math"
	"slices"
)

// PositionRange is the positions from First to Last, both included.
type PositionRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

// Contains reports whether position is in r.
func (r PositionRange) Contains(position uint64) bool {
	return r.First <= position && position <= r.Last
}

// SplitPhase is the progress of the split that creates a shard. The values are stored.
type SplitPhase uint8

// Phases. SplitAbandoned is final, and so is SplitFinished except after a recovery.
const (
	// SplitPending means that the child receives the parent's rows, and serves nothing.
	SplitPending SplitPhase = iota + 1
	// SplitInheriting means that the child serves its range, and the parent keeps the rows and bodies of that range.
	SplitInheriting
	// SplitFinished means that the child has had every body on every voter and holder.
	SplitFinished
	// SplitAbandoned follows only SplitPending. The child's ID stays unused, and its replicas are deleted.
	SplitAbandoned
)

func (p SplitPhase) String() string {
	return [...]string{"none", "pending", "inheriting", "finished", "abandoned", "unknown"}[min(p, SplitAbandoned+1)]
}

// Split says where a shard comes from that cluster init has not created. It needs Version5.
type Split struct {
	Parent GroupID    `cbor:"1,keyasint,omitempty"`
	Phase  SplitPhase `cbor:"2,keyasint,omitempty"`
	// LastPosition ends the range that the child takes over. That begins at Placement.StartPosition.
	LastPosition uint64 `cbor:"3,keyasint,omitempty"`
	// Epoch and SequenceBase are set with SplitInheriting. No inherited chunk or stripe has a later epoch, and no inherited sequence is higher.
	Epoch        uint32 `cbor:"4,keyasint,omitempty"`
	SequenceBase uint64 `cbor:"5,keyasint,omitempty"`
	// AbandonReason is set with SplitAbandoned.
	AbandonReason string `cbor:"6,keyasint,omitempty"`
}

// GetSplitPhase returns zero for a group that cluster init has created, and for a nil p.
func (p *Placement) GetSplitPhase() SplitPhase {
	if p == nil || p.Split == nil {
		return 0
	}
	return p.Split.Phase
}

// IsServing is false for a pending or abandoned child, and for a nil p.
func (p *Placement) IsServing() bool {
	return p != nil && p.GetSplitPhase() != SplitPending && p.GetSplitPhase() != SplitAbandoned
}

// IsUnfinishedChild reports whether the split that creates the shard is in progress.
func (p *Placement) IsUnfinishedChild() bool {
	return p.GetSplitPhase() == SplitPending || p.GetSplitPhase() == SplitInheriting
}

// IterateShards yields the shards that serve a range, by ascending ID.
func (m *Map) IterateShards(yield func(GroupID, *Placement) bool) {
	for index, placement := range m.Shards {
		if placement.IsServing() && !yield(GroupID(index), placement) {
			return
		}
	}
}

// ListShards returns the IDs that IterateShards yields.
func (m *Map) ListShards() []GroupID {
	shards := make([]GroupID, 0, len(m.Shards))
	for shard := range m.IterateShards {
		shards = append(shards, shard)
	}
	return shards
}

// CountShards returns the number of shards that serve a range.
func (m *Map) CountShards() (count int) {
	for range m.IterateShards {
		count++
	}
	return count
}

// GetInitialRange returns the range with which shard was created. It includes those of its descendants.
func (m *Map) GetInitialRange(shard GroupID) PositionRange {
	placement, next := m.Shards[shard], m.GetPlacement(shard+1)
	switch {
	case placement.Split != nil:
		return PositionRange{First: placement.StartPosition, Last: placement.Split.LastPosition}
	case next != nil && next.Split == nil:
		return PositionRange{First: placement.StartPosition, Last: next.StartPosition - 1}
	}
	return PositionRange{First: placement.StartPosition, Last: math.MaxUint64}
}

// GetRange returns the positions that shard serves. They include those of a pending child.
func (m *Map) GetRange(shard GroupID) PositionRange {
	served := m.GetInitialRange(shard)
	for _, id := range m.Shards[shard].Children {
		if child := m.Shards[id]; child.IsServing() {
			served.Last = min(served.Last, child.StartPosition-1)
		}
	}
	return served
}

// FindUnfinishedChild returns the oldest child of shard whose split is in progress, and whether there is one.
func (m *Map) FindUnfinishedChild(shard GroupID) (GroupID, bool) {
	for _, id := range m.Shards[shard].Children {
		if m.Shards[id].IsUnfinishedChild() {
			return id, true
		}
	}
	return 0, false
}

// IsSplitting reports whether shard is the parent or the child of a split in progress.
func (m *Map) IsSplitting(shard GroupID) bool {
	_, isParent := m.FindUnfinishedChild(shard)
	return isParent || m.Shards[shard].IsUnfinishedChild()
}

// ListAncestors returns the parent of shard, and then that one's ancestors. m may be nil, or lack shard.
func (m *Map) ListAncestors(shard GroupID) (ancestors []GroupID) {
	if m == nil {
		return nil
	}
	for placement := m.GetPlacement(shard); placement != nil && placement.Split != nil; placement = m.Shards[placement.Split.Parent] {
		ancestors = append(ancestors, placement.Split.Parent)
	}
	return ancestors
}

// ListDescendants returns the serving children of shard, and their descendants. m may be nil, or lack shard.
func (m *Map) ListDescendants(shard GroupID) (descendants []GroupID) {
	if m == nil || m.GetPlacement(shard) == nil {
		return nil
	}
	for _, child := range m.GetPlacement(shard).Children {
		if m.Shards[child].IsServing() {
			descendants = append(append(descendants, child), m.ListDescendants(child)...)
		}
	}
	return descendants
}

// MayBeInherited reports whether a descendant of shard, which m has, may refer to a body of shard that has the given epoch.
func (m *Map) MayBeInherited(shard GroupID, epoch uint32) bool {
	return slices.ContainsFunc(m.Shards[shard].Children, func(child GroupID) bool {
		return m.Shards[child].IsServing() && epoch <= m.Shards[child].Split.Epoch
	})
}

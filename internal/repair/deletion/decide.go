// Package deletion is the only one that deletes bodies. Decide has every rule, and Deleter collects its inputs.
// No clock takes part: only a log makes a body garbage (I5), and no move reduces a chunk's redundancy (I7).
package deletion

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// Verdict says whether a body is deleted, and why.
type Verdict uint8

// Verdicts.
const (
	Keep Verdict = iota
	// DeleteReleased follows an applied entry that has removed the body's reference.
	DeleteReleased
	// DeleteOrphan is for a body that has no reference and cannot get one.
	DeleteOrphan
	// DeleteMoved is for a body of a shard that is complete on other nodes.
	DeleteMoved
)

// Body is what the node knows about one of its bodies. The zero value is no evidence against it.
type Body struct {
	// ReferenceState was read from the rows of Shard.Replica, before that replica was observed.
	inventory.ReferenceState
	// IsReleased means that the local replica has applied and committed the removal of the reference.
	IsReleased bool
	// IsRehashed means that each shard on other nodes which may refer to the body has a complete voter that has just
	// hashed its copy, or has no reference. Completeness alone counts a copy that has rotted unread.
	IsRehashed bool
	// Fragment is nil for a full copy. Of the other fields, only the ID applies to a fragment.
	Fragment *Fragment
}

// Shard is what the node knows about the shard of a body. The zero value permits no deletion of its own.
type Shard struct {
	ID   cluster.GroupID
	Self cluster.NodeID
	// Map is nil before the node has joined.
	Map *cluster.Map
	// Replica is nil if the node has none.
	Replica *Replica
	// HasCompleteVoter means that one of the shard's placed nodes has just reported a complete voter.
	HasCompleteVoter bool
	// HasUnprovenLog means that the node keeps log entries which the shard may lack, and which may refer to any body.
	HasUnprovenLog bool
	// AreDescendantsComplete means that each shard which was split from this one has just been found to need no body of this space, or has linked it.
	// A link exists only in the metadata, so after a loss of the index the bodies of a descendant are in the space that wrote them.
	AreDescendantsComplete bool
}

// Replica describes the node's replica of a shard.
type Replica struct {
	// IsTrusted means that it still runs, and that its state is neither unchecked nor known to differ from a peer's.
	IsTrusted bool
	// IsBodyTarget is false for a retiring or removed replica.
	IsBodyTarget bool
	// PlacementVersion is that of its membership.
	PlacementVersion uint64
}

// Decide returns the verdict on one body.
func Decide(shard Shard, body Body) Verdict {
	switch {
	case shard.isAbandoned() && shard.Replica == nil:
		return DeleteMoved
	case !body.IsReleased && shard.mayBeNeededByDescendant(body.ID):
		return Keep
	case body.Fragment != nil && body.Fragment.isOrphan(shard):
		return DeleteOrphan
	case body.Fragment != nil && body.Fragment.isMoved(shard, body.ID.GetSlot()):
		return DeleteMoved
	case body.Fragment != nil:
		return Keep
	case body.IsReleased && shard.canProveGarbage():
		return DeleteReleased
	case !body.IsRehashed && len(shard.listRemoteOwners(body.ID)) > 0:
		return Keep
	case body.IsOrphan() && shard.canProveOrphans():
		return DeleteOrphan
	case shard.isSettledElsewhere() && shard.HasCompleteVoter:
		return DeleteMoved
	}
	return Keep
}

// isAbandoned reports whether the shard is a child that has never served. Its bodies are links or copies of the parent's.
func (s Shard) isAbandoned() bool {
	return s.Map != nil && s.Map.GetPlacement(s.ID).GetSplitPhase() == cluster.SplitAbandoned
}

// MayBeInherited reports whether the verdict on the body with id can depend on AreDescendantsComplete.
func (s Shard) MayBeInherited(id chunk.ID) bool {
	return s.Map != nil && s.Map.GetPlacement(s.ID) != nil && s.Map.MayBeInherited(s.ID, uint32(id.Epoch()))
}

func (s Shard) mayBeNeededByDescendant(id chunk.ID) bool {
	return s.MayBeInherited(id) && (!s.AreDescendantsComplete || slices.ContainsFunc(s.Map.ListDescendants(s.ID), func(descendant cluster.GroupID) bool {
		return s.Map.Shards[descendant].IsOrphanDeletionSuspended
	}))
}

// listRemoteOwners returns the shards without a replica on this node that may refer to the body with id.
func (s Shard) listRemoteOwners(id chunk.ID) (owners []cluster.GroupID) {
	if s.MayBeInherited(id) {
		owners = slices.DeleteFunc(s.Map.ListDescendants(s.ID), func(descendant cluster.GroupID) bool {
			return slices.Contains(s.Map.Shards[descendant].Nodes, s.Self)
		})
	}
	if s.Replica == nil {
		owners = append(owners, s.ID)
	}
	return owners
}

// getCollectablePlacement returns nil while the shard's unreferenced bodies are kept. A move copies none of them,
// so that also applies on the shard's former nodes. An unfinished child may receive its rows again.
func (s Shard) getCollectablePlacement() *cluster.Placement {
	if s.Map == nil || s.HasUnprovenLog {
		return nil
	}
	if placement := s.Map.GetPlacement(s.ID); placement.IsServing() && !placement.IsUnfinishedChild() && !placement.IsOrphanDeletionSuspended {
		return placement
	}
	return nil
}

// canProveGarbage reports whether the replica's rows are evidence against a body. Wrong rows can release a live one.
// It requires a map that is not older than the replica's membership, or it could predate a suspension.
func (s Shard) canProveGarbage() bool {
	placement := s.getCollectablePlacement()
	return placement != nil && s.Replica != nil && s.Replica.IsTrusted && placement.Version >= s.Replica.PlacementVersion
}

func (s Shard) canProveOrphans() bool { return s.canProveGarbage() && s.Replica.IsBodyTarget }

// isSettledElsewhere reports whether the control log has recorded the shard as settled on other nodes that are all in service.
func (s Shard) isSettledElsewhere() bool {
	placement := s.getCollectablePlacement()
	return placement != nil && s.Replica == nil && s.Map.Nodes[s.Self] != nil && placement.IsSettled() &&
		!slices.ContainsFunc(placement.Nodes, func(node cluster.NodeID) bool {
			record := s.Map.Nodes[node]
			return node == s.Self || record == nil || record.IsDown || record.State == cluster.NodeLost || record.State == cluster.NodeGone
		})
}

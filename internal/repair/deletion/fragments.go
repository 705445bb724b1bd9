package deletion

import (
	"context"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// Fragment is what other nodes have said about a fragment. Its holder has no log of its own.
type Fragment struct {
	// Votes are answers of the shard's replicas, each after a ReadIndex.
	Votes []Vote
	// Code is that of the fragment's stripe, or zero if no replica has named one.
	Code cluster.CodeID
	// Successor, unless zero, has the fragment, and is the only holder of its slot in the map with SuccessorMapVersion.
	Successor           cluster.NodeID
	SuccessorMapVersion uint64
	// RehashedHolder, unless zero, has just read its fragment from the disk, and found it intact.
	RehashedHolder cluster.NodeID
}

// Vote is what one replica's rows say about a stripe.
type Vote struct {
	inventory.ReferenceState
	Replica    cluster.ReplicaID
	Membership cluster.Membership
	// CanProveOrphans is the result of Deleter.CanProveOrphans on the replica's node.
	CanProveOrphans bool
}

// isOrphan needs every voter, and not only a majority. So a recovery from any one of them finds the fragments of all
// the stripes that it knows.
func (f *Fragment) isOrphan(shard Shard) bool {
	placement := shard.getCollectablePlacement()
	if placement == nil || len(f.Votes) == 0 {
		return false
	}
	membership := f.Votes[0].Membership
	lacksVote := func(voter cluster.ReplicaID) bool {
		return !slices.ContainsFunc(f.Votes, func(vote Vote) bool {
			return vote.Replica == voter && vote.Membership.Generation == membership.Generation && vote.CanProveOrphans && vote.IsOrphan()
		})
	}
	return len(membership.Voters) > 0 && placement.Version >= membership.PlacementVersion &&
		!slices.ContainsFunc(slices.Concat(membership.Voters, membership.OutgoingVoters), lacksVote)
}

// isMoved needs a successor whose map is not older than this node's. A node deletes only under a later map than any with
// which it has confirmed, so the versions rise along a chain of successors, and the last one keeps the fragment.
func (f *Fragment) isMoved(shard Shard, slot int) bool {
	if shard.Map == nil || f.Successor == 0 || f.Successor == shard.Self || f.SuccessorMapVersion < shard.Map.Version {
		return false
	}
	return f.RehashedHolder == f.Successor && shard.Map.GetSlot(shard.ID, f.Code, slot) == cluster.HolderSlot{Holder: f.Successor}
}

// CanProveOrphans reports whether an unreferenced body of a closed epoch, in rows that were read from group before the call, is garbage.
func (d *Deleter) CanProveOrphans(ctx context.Context, group *multiraft.Group) bool {
	return d.observeShard(ctx, group.ID(), group).canProveOrphans()
}

// DeleteFragments deletes those of bodies, which are fragments of the shard, that Decide does not keep. It returns their number.
func (d *Deleter) DeleteFragments(ctx context.Context, shardID cluster.GroupID, bodies []Body, areDescendantsComplete bool) (int, error) {
	ids := d.selectDeletable(Shard{ID: shardID, Self: d.config.Node, Map: d.config.Maps.GetMap(), AreDescendantsComplete: areDescendantsComplete}, bodies)
	return len(ids), d.config.Store.Bodies.DeleteNow(ctx, chunkstore.GetFragmentSpace(shardID), ids...)
}

package control

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

type orphanDeletionChange struct {
	Shard       cluster.GroupID `cbor:"1,keyasint,omitempty"`
	IsSuspended bool            `cbor:"2,keyasint,omitempty"`
}

// SetOrphanDeletion sets Placement.IsOrphanDeletionSuspended of shard.
func (c *Client) SetOrphanDeletion(ctx context.Context, shard cluster.GroupID, isSuspended bool) error {
	change := &orphanDeletionChange{Shard: shard, IsSuspended: isSuspended}
	return c.execute(ctx, &command{SetOrphanDeletion: change})
}

func (u *update) setOrphanDeletion(change *orphanDeletionChange) *refusal {
	if int(change.Shard) >= len(u.m.Shards) {
		return newRefusal(ErrInvalidArgument, "shard %d does not exist, expected 0 to %d", uint32(change.Shard), len(u.m.Shards)-1)
	}
	if current := u.m.Shards[change.Shard]; current.IsOrphanDeletionSuspended != change.IsSuspended {
		next := current.Retarget(current.Nodes, cluster.MoveNone)
		next.IsOrphanDeletionSuspended = change.IsSuspended
		u.Placements[change.Shard] = next
	}
	return nil
}

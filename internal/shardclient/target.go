package shardclient

import (
	"fmt"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// Target is a position in the key space, or one explicit shard. A request keeps its target, and never the shard that a
// position belongs to, because that can change between two attempts.
type Target struct {
	position   uint64
	shard      cluster.GroupID
	isExplicit bool
}

// SelectKey returns the target that follows key of bucket.
func SelectKey(bucket *cluster.Bucket, key string) Target {
	return Target{position: bucket.ComputePosition(key)}
}

// SelectShard returns the target that is always shard.
func SelectShard(shard cluster.GroupID) Target { return Target{shard: shard, isExplicit: true} }

// Resolve returns the router of the shard that serves target by the node's current map, which must have target.
// The result is valid for one attempt.
func (c *Client) Resolve(target Target) *Router {
	if target.isExplicit {
		return c.getRouter(target.shard)
	}
	return c.getRouter(c.maps.GetMap().LocatePosition(target.position))
}

func (c *Client) checkTarget(target Target) error {
	if clusterMap := c.maps.GetMap(); clusterMap == nil || int64(target.shard) >= int64(len(clusterMap.Shards)) {
		return fmt.Errorf("shard %s is not in this node's map", target.shard)
	}
	return nil
}

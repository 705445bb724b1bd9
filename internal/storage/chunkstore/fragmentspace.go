package chunkstore

import "github.com/kavrel/kavrel/internal/model/cluster"

// firstFragmentSpace is the space of the fragments of shard 0.
const firstFragmentSpace = 1 << 30

// GetFragmentSpace returns the space of the fragments of shard. It differs from that of its copies, whose deletion
// follows the node's replica.
func GetFragmentSpace(shard cluster.GroupID) SpaceID {
	return GetShardSpace(shard) + firstFragmentSpace
}

// GetFragmentShard is the inverse of GetFragmentSpace, and reports whether id is such a space.
func (id SpaceID) GetFragmentShard() (cluster.GroupID, bool) {
	return (id - firstFragmentSpace).GetShard(), id >= firstFragmentSpace
}

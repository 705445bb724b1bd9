package chunkstore

import (
	"strconv"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// SpaceID names a set of bodies with unique chunk IDs. Record headers and footers name the space that wrote a body,
// and only Store.Link adds it to another. docs/formats.md assigns the ranges.
type SpaceID uint32

func (id SpaceID) String() string { return strconv.FormatUint(uint64(id), 10) }

// GetShardSpace returns the space of the full copies of shard.
func GetShardSpace(shard cluster.GroupID) SpaceID { return SpaceID(shard) }

// GetShard is the inverse of GetShardSpace.
func (id SpaceID) GetShard() cluster.GroupID { return cluster.GroupID(id) }

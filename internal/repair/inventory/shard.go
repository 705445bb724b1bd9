package inventory

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// GetShard returns the inventory of the full copies of a shard. The node need not have a replica of it.
func (s *Store) GetShard(id cluster.GroupID) Inventory {
	return Inventory{Store: s, Group: id, Space: chunkstore.GetShardSpace(id), Expected: s.GetTable(id)}
}

// GetChunkTable returns the Table of a shard's references.
func GetChunkTable(id cluster.GroupID) Table { return chunkTable(id) }

type chunkTable cluster.GroupID

func (t chunkTable) MakeKeyPrefix() []byte { return shard.MakeChunkTablePrefix(cluster.GroupID(t)) }

func (chunkTable) ParseRow(id chunk.ID, value []byte) (Body, error) {
	row, err := shard.ParseChunkRow(id, value)
	return convertRow(row), err
}

func (t chunkTable) FindBody(reader pebble.Reader, id chunk.ID) (Body, bool, error) {
	row, isFound, err := shard.GetChunk(reader, cluster.GroupID(t), id)
	return convertRow(row), isFound, err
}

func (t chunkTable) ReadOldestOpenEpoch(reader pebble.Reader) (chunk.Epoch, error) {
	state, err := shard.ReadState(reader, cluster.GroupID(t))
	return state.OldestOpenEpoch, err
}

func convertRow(row shard.ChunkRow) Body {
	return Body{Reference: row.Reference, IsCiphertext: row.IsCiphertext, Bucket: row.Bucket, Key: row.Key}
}

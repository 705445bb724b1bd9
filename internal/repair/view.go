package repair

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// shardView reads a shard's references, epochs and bodies from one Pebble snapshot, starting after a chunk ID.
// A failed read makes a cursor look exhausted, so the caller checks getError before it acts.
type shardView struct {
	snapshot   *pebble.Snapshot
	store      *chunkstore.Store
	shard      cluster.GroupID
	after      chunk.ID
	state      shard.State
	references *metastore.ChunkCursor
	bodies     *chunkstore.BodyCursor
	cursors    []*metastore.ChunkCursor
}

func (s *Service) openShardView(shardID cluster.GroupID, after chunk.ID) (*shardView, error) {
	view := &shardView{snapshot: s.config.Metadata.NewSnapshot(), store: s.bodies, shard: shardID, after: after}
	var err error
	if view.state, err = shard.ReadState(view.snapshot, shardID); err != nil {
		return nil, errors.Join(err, view.close())
	}
	return view, nil
}

// isEpochClosed reports whether the shard will never add a reference to id.
func (v *shardView) isEpochClosed(id chunk.ID) bool { return id.Epoch() < v.state.OldestOpenEpoch }

func (v *shardView) getReferences() *metastore.ChunkCursor {
	if v.references == nil {
		v.references = v.openCursor(shard.MakeChunkTablePrefix(v.shard))
	}
	return v.references
}

func (v *shardView) getBodies() *chunkstore.BodyCursor {
	if v.bodies == nil {
		v.bodies = v.store.OpenCursor(v.snapshot, v.shard, v.after)
		v.cursors = append(v.cursors, v.bodies.ChunkCursor)
	}
	return v.bodies
}

func (v *shardView) openCursor(prefix []byte) *metastore.ChunkCursor {
	cursor := metastore.OpenChunkCursor(v.snapshot, prefix, v.after)
	v.cursors = append(v.cursors, cursor)
	return cursor
}

func (v *shardView) getError() (err error) {
	for _, cursor := range v.cursors {
		err = errors.Join(err, cursor.GetError())
	}
	return err
}

func (v *shardView) close() (err error) {
	for _, cursor := range v.cursors {
		err = errors.Join(err, cursor.Close())
	}
	return errors.Join(err, v.snapshot.Close())
}

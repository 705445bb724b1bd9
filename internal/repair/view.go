package repair

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/chunkstore"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/shard"
)

// shardView reads a shard's references, epochs and bodies from one Pebble snapshot, starting after a chunk ID.
// A failed read makes a cursor look exhausted, so the caller checks getError before it acts.
type shardView struct {
	snapshot           *pebble.Snapshot
	shard              cluster.GroupID
	after              chunk.ID
	state              shard.State
	references, bodies *cursor
	cursors            []*cursor
}

func openShardView(store *metastore.Store, shardID cluster.GroupID, after chunk.ID) (*shardView, error) {
	view := &shardView{snapshot: store.NewSnapshot(), shard: shardID, after: after}
	var err error
	if view.state, err = shard.ReadState(view.snapshot, shardID); err != nil {
		return nil, errors.Join(err, view.close())
	}
	return view, nil
}

// isEpochClosed reports whether the shard will never add a reference to id.
func (v *shardView) isEpochClosed(id chunk.ID) bool { return id.Epoch() < v.state.OldestOpenEpoch }

func (v *shardView) getReferences() *cursor {
	if v.references == nil {
		v.references = v.openCursor(shard.MakeChunkTablePrefix(v.shard))
	}
	return v.references
}

func (v *shardView) getBodies() *cursor {
	if v.bodies == nil {
		v.bodies = v.openCursor(metastore.SpaceBodyIndex.MakeGroupKey(v.shard))
	}
	return v.bodies
}

// isCounted reports whether the current row of bodies, a cursor over the body index, names a disk that is in service.
func (s *Service) isCounted(bodies *cursor) bool {
	entry, err := chunkstore.ParseIndexValue(bodies.getValue())
	bodies.err = errors.Join(bodies.err, err)
	return err == nil && s.bodies.IsDiskInService(entry.DiskID)
}

func (v *shardView) openCursor(prefix []byte) *cursor {
	c := &cursor{key: prefix, prefixSize: len(prefix)}
	v.cursors = append(v.cursors, c)
	if c.iterator, c.err = metastore.NewPrefixIterator(v.snapshot, prefix); c.err == nil {
		if v.after == (chunk.ID{}) {
			c.iterator.First()
		} else if c.seekFromStart(v.after) {
			c.next()
		}
	}
	return c
}

func (v *shardView) getError() (err error) {
	for _, c := range v.cursors {
		if err = errors.Join(err, c.err); c.iterator != nil {
			err = errors.Join(err, c.iterator.Error())
		}
	}
	return err
}

func (v *shardView) close() (err error) {
	for _, c := range v.cursors {
		if c.iterator != nil {
			err = errors.Join(err, c.iterator.Close())
		}
	}
	return errors.Join(err, v.snapshot.Close())
}

// cursor moves forward over rows whose keys are a prefix and a chunk ID.
type cursor struct {
	iterator   *pebble.Iterator
	key        []byte
	prefixSize int
	err        error
}

func (c *cursor) isValid() bool    { return c.err == nil && c.iterator.Valid() }
func (c *cursor) getID() chunk.ID  { return metastore.ParseChunkID(c.iterator.Key()) }
func (c *cursor) getValue() []byte { return c.iterator.Value() }
func (c *cursor) next()            { c.iterator.Next() }

// seek advances to the first row at or after id and reports whether it is the row of id.
func (c *cursor) seek(id chunk.ID) bool {
	if !c.isValid() {
		return false
	}
	if order := c.getID().Compare(id); order >= 0 {
		return order == 0
	}
	return c.seekFromStart(id)
}

func (c *cursor) seekFromStart(id chunk.ID) bool {
	c.key = append(c.key[:c.prefixSize:c.prefixSize], id[:]...)
	return c.iterator.SeekGE(c.key) && c.getID() == id
}

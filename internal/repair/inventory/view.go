package inventory

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// view reads an inventory's references, epochs and bodies from one Pebble snapshot, starting after a chunk ID.
// A failed read makes a cursor look exhausted, so the caller checks getError before it acts.
type view struct {
	inventory Inventory
	snapshot  *pebble.Snapshot
	after     chunk.ID
	// oldestOpenEpoch and epochError are valid once hasReadEpoch is set.
	oldestOpenEpoch chunk.Epoch
	epochError      error
	hasReadEpoch    bool
	references      *metastore.ChunkCursor
	bodies          *chunkstore.BodyCursor
	cursors         []*metastore.ChunkCursor
}

func (i Inventory) openView(after chunk.ID) *view {
	return &view{inventory: i, snapshot: i.Metadata.NewSnapshot(), after: after}
}

// isEpochClosed reports whether the table will never add a reference to id.
func (v *view) isEpochClosed(id chunk.ID) bool {
	if !v.hasReadEpoch {
		v.hasReadEpoch = true
		v.oldestOpenEpoch, v.epochError = v.inventory.Expected.ReadOldestOpenEpoch(v.snapshot)
	}
	return v.epochError == nil && id.Epoch() < v.oldestOpenEpoch
}

func (v *view) getReferences() *metastore.ChunkCursor {
	if v.references == nil {
		v.references = v.openCursor(v.inventory.Expected.MakeKeyPrefix())
	}
	return v.references
}

func (v *view) getBodies() *chunkstore.BodyCursor {
	if v.bodies == nil {
		v.bodies = v.inventory.Bodies.OpenCursor(v.snapshot, v.inventory.Space, v.after)
		v.cursors = append(v.cursors, v.bodies.ChunkCursor)
	}
	return v.bodies
}

func (v *view) openCursor(prefix []byte) *metastore.ChunkCursor {
	cursor := metastore.OpenChunkCursor(v.snapshot, prefix, v.after)
	v.cursors = append(v.cursors, cursor)
	return cursor
}

func (v *view) getError() error {
	err := v.epochError
	for _, cursor := range v.cursors {
		err = errors.Join(err, cursor.GetError())
	}
	return err
}

func (v *view) close() (err error) {
	for _, cursor := range v.cursors {
		err = errors.Join(err, cursor.Close())
	}
	return errors.Join(err, v.snapshot.Close())
}

// ReferenceState is what one snapshot of a Table says about a chunk ID.
type ReferenceState struct {
	ID                          chunk.ID
	IsReferenced, IsEpochClosed bool
}

// IsOrphan reports whether the table has no reference to the chunk and will never add one.
func (s ReferenceState) IsOrphan() bool { return !s.IsReferenced && s.IsEpochClosed }

// ReadReferenceStates takes ids in ascending order.
func (i Inventory) ReadReferenceStates(ids []chunk.ID) (states []ReferenceState, err error) {
	v := i.openView(chunk.ID{})
	for _, id := range ids {
		states = append(states, ReferenceState{ID: id, IsReferenced: v.getReferences().AdvanceTo(id), IsEpochClosed: v.isEpochClosed(id)})
	}
	if err := errors.Join(v.getError(), v.close()); err != nil {
		return nil, err
	}
	return states, nil
}

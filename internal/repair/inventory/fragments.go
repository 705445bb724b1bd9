package inventory

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Fragments has the node's local rows about its fragments of one shard. Their space counts as a group without a
// replica and without references, so the chunk store's hooks fill its missing set and its unverified set.
type Fragments struct{ Inventory }

// GetFragments returns the inventory of the fragments of shard.
func (s *Store) GetFragments(shard cluster.GroupID) Fragments {
	return Fragments{s.GetShard(chunkstore.GetFragmentSpace(shard).GetShard())}
}

// FragmentCursor says that the node has found its fragment of every stripe of an epoch below Epoch. It holds while
// the other fields do, and no single fragment is lost.
type FragmentCursor struct {
	Epoch chunk.Epoch            `cbor:"1,keyasint,omitempty"`
	Slots map[cluster.CodeID]int `cbor:"2,keyasint,omitempty"`
	// Generation is that of the shard's membership. A recovery, which can bring back stripes and epochs, raises it.
	Generation uint32 `cbor:"3,keyasint,omitempty"`
	// LossToken is that of ScanBasis.
	LossToken uint64 `cbor:"4,keyasint,omitempty"`
	// CommitCount is that of the shard's state before the scan. While it is the same, the open epochs have no stripe that the scan has not seen.
	CommitCount uint64 `cbor:"5,keyasint,omitempty"`
	// Seen has the pages of the scan that reach into the open epochs.
	Seen []shard.StripeRange `cbor:"6,keyasint,omitempty"`
}

func (f Fragments) makeCursorKey() []byte { return metastore.SpaceRepair.MakeGroupKey(f.Group, 'f') }

// ReadCursor returns the stored cursor with the current LossToken. Its Epoch is zero if the node has lost a fragment since.
func (f Fragments) ReadCursor() (cursor FragmentCursor, err error) {
	// ResetCursor removes both in one batch, so the lost fragments are read first.
	lost, lostErr := f.listLost(1)
	_, cursorErr := metastore.GetRow(f.Metadata, f.makeCursorKey(), &cursor)
	var token uint64
	_, tokenErr := metastore.GetRow(f.Metadata, makeLossTokenKey(), &token)
	if len(lost) > 0 || token != cursor.LossToken {
		cursor = FragmentCursor{LossToken: token}
	}
	return cursor, errors.Join(lostErr, cursorErr, tokenErr)
}

func (f Fragments) listLost(maxCount int) ([]chunk.ID, error) {
	return readIDs(metastore.OpenChunkCursor(f.Metadata, metastore.SpaceMissing.MakeGroupKey(f.Group), chunk.ID{}), maxCount)
}

// WriteCursor takes the LossToken that was read before the scan.
func (f Fragments) WriteCursor(cursor FragmentCursor) error {
	return f.Metadata.Set(f.makeCursorKey(), codec.Marshal(&cursor), pebble.NoSync)
}

// ResetCursor deletes the cursor together with the record of the lost fragments, which the next scan finds again.
// Unless isForced, it does nothing while no fragment is lost.
func (f Fragments) ResetCursor(isForced bool) error {
	if lost, err := f.listLost(1); err != nil || len(lost) == 0 && !isForced {
		return err
	}
	batch := f.Metadata.NewBatch()
	defer batch.Close()
	return errors.Join(batch.Delete(f.makeCursorKey(), nil), metastore.DeletePrefix(batch, metastore.SpaceMissing.MakeGroupKey(f.Group)), batch.Commit(pebble.NoSync))
}

package inventory

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A replica adopts the bodies that its node had before it, and those that are indexed from a segment's footer.
// They are in the unverified set until they are hashed, and the replica is not complete meanwhile.

// makeAdopterKey names the latest replica that has added the node's bodies to the unverified set.
func (i Inventory) makeAdopterKey() []byte { return metastore.SpaceUnverified.MakeGroupKey(i.Group) }

func (i Inventory) makeUnverifiedPrefix() []byte {
	return metastore.SpaceUnverified.MakeGroupKey(i.Group, 'c')
}

// AddUnverified writes a row of the unverified set.
func (i Inventory) AddUnverified(writer pebble.Writer, id chunk.ID) error {
	return writer.Set(append(i.makeUnverifiedPrefix(), id[:]...), nil, pebble.NoSync)
}

// ClearUnverified deletes a row of the unverified set.
func (i Inventory) ClearUnverified(writer pebble.Writer, id chunk.ID) error {
	return writer.Delete(append(i.makeUnverifiedPrefix(), id[:]...), pebble.NoSync)
}

// ListUnverified returns up to maxCount rows of the unverified set after an ID.
func (i Inventory) ListUnverified(after chunk.ID, maxCount int) ([]chunk.ID, error) {
	return readIDs(metastore.OpenChunkCursor(i.Metadata, i.makeUnverifiedPrefix(), after), maxCount)
}

// HasUnverifiedBodies is true after a read error.
func (i Inventory) HasUnverifiedBodies() bool {
	ids, err := i.ListUnverified(chunk.ID{}, 1)
	return err != nil || len(ids) > 0
}

// AdoptStoredBodies precedes each required scan. It has an effect only before the first of replica, and reports that.
func (i Inventory) AdoptStoredBodies(ctx context.Context, replica cluster.ReplicaID) (isAdopted bool, err error) {
	var adopter cluster.ReplicaID
	if _, err := metastore.GetRow(i.Metadata, i.makeAdopterKey(), &adopter); err != nil || adopter == replica {
		return false, err
	}
	// A replica that was scanned before cluster version 3 adopts nothing, or an upgrade would reread every body.
	scanned, err := i.readScannedBasis()
	for ids := []chunk.ID{{}}; len(ids) > 0 && err == nil && scanned.Replica != replica; {
		ids, err = i.ListStored(ids[len(ids)-1])
		for _, id := range ids {
			err = errors.Join(err, i.AddUnverified(i.Metadata, id))
		}
		err = errors.Join(err, ctx.Err())
	}
	if err != nil {
		return false, err
	}
	return true, i.Metadata.Set(i.makeAdopterKey(), codec.Marshal(replica), pebble.NoSync)
}

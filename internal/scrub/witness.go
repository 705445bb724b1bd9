package scrub

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A snapshot repeats each error that its sender made before it hashed the row, and below cluster.Version4 every error.
// So its receiver is not complete before a comparison, and outvotes no voter until one has confirmed its state.

// bootstrapIndex is the snapshot index of a replica that has built its state from the log alone.
const bootstrapIndex = 1

// snapshotStatus is the result of comparing a replica after its latest snapshot.
type snapshotStatus uint8

const (
	snapshotUnchecked snapshotStatus = iota
	// snapshotUncontradicted equals every intact voter that answered.
	snapshotUncontradicted
	// snapshotConfirmed had verdictConfirmed, which makes the replica a witness.
	snapshotConfirmed
)

// snapshotRow names a snapshot that Replica has installed.
type snapshotRow struct {
	Replica cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	Index   uint64            `cbor:"2,keyasint,omitempty"`
	Status  snapshotStatus    `cbor:"3,keyasint,omitempty"`
}

func makeSnapshotKey(group *multiraft.Group) []byte {
	return metastore.SpaceMismatch.MakeGroupKey(group.ID(), 's')
}

// readSnapshotRow returns the row for the latest snapshot of the node's present replica. Its Index is zero without a state.
func readSnapshotRow(reader pebble.Reader, group *multiraft.Group) (snapshotRow, error) {
	var stored snapshotRow
	_, rowErr := metastore.GetRow(reader, makeSnapshotKey(group), &stored)
	index, err := multiraft.GetSnapshotIndex(reader, group.ID())
	row := snapshotRow{Replica: group.GetStatus().ID, Index: index}
	if index == bootstrapIndex {
		row.Status = snapshotConfirmed
	} else if stored.Replica == row.Replica && stored.Index == index {
		row.Status = stored.Status
	}
	return row, errors.Join(err, rowErr)
}

// storeSnapshotStatus records status for the snapshot that own describes.
func storeSnapshotStatus(writer pebble.Writer, group *multiraft.Group, own *Digest, status snapshotStatus) error {
	return writer.Set(makeSnapshotKey(group), codec.Marshal(snapshotRow{own.Replica, own.SnapshotIndex, status}), pebble.NoSync)
}

// IsStateTrusted reports whether the replica has no mismatch, and has compared its latest snapshot with the voters.
// It is false after a read error.
func IsStateTrusted(reader pebble.Reader, group *multiraft.Group) bool {
	// A comparison ends only after any mismatch that it found is recorded.
	cache := getMismatchCache(group)
	if index := cache.checkedIndex.Load(); index == 0 || index != group.GetStatus().SnapshotIndex {
		row, err := readSnapshotRow(reader, group)
		if err != nil || row.Status == snapshotUnchecked {
			return false
		}
		cache.checkedIndex.Store(row.Index)
	}
	hasMismatch, err := HasMismatch(reader, group)
	return err == nil && !hasMismatch
}

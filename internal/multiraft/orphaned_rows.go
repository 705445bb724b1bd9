package multiraft

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// deleteAllOrphanedRows calls deleteOrphanedRows for each group that has state rows and is not among storedGroups.
// It takes one seek for each group.
func deleteAllOrphanedRows(store *metastore.Store, storedGroups []cluster.GroupID) error {
	iterator, err := metastore.NewPrefixIterator(store, []byte{byte(metastore.SpaceState)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; {
		group := metastore.ParseGroup(iterator.Key())
		if !slices.Contains(storedGroups, group) {
			err = deleteOrphanedRows(store, group)
		}
		isValid = iterator.SeekGE(metastore.GetPrefixEnd(metastore.SpaceState.MakeGroupKey(group)))
	}
	return errors.Join(err, iterator.Close())
}

// deleteOrphanedRows deletes every row of group except its tombstone. The node has no replica of group.
//
// Such rows remain after a crash during RestoreQuarantinedReplica. They also remain if the write-ahead log loses the
// creation of a replica that has ingested a snapshot, because the ingested tables are not in that log.
func deleteOrphanedRows(store *metastore.Store, group cluster.GroupID) error {
	tombstoneKey := makeRowKey(group, rowTombstone)
	batch := store.NewBatch()
	defer batch.Close()
	for _, prefix := range metastore.ListReplicaPrefixes(group) {
		end := metastore.GetPrefixEnd(prefix)
		if bytes.HasPrefix(tombstoneKey, prefix) {
			// The tombstone is the last row of its prefix.
			end = tombstoneKey
		}
		iterator, err := store.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: end})
		if err != nil {
			return err
		}
		// An unconditional range deletion would overlap the replica's first snapshot, and force a flush.
		if iterator.First() {
			err = batch.DeleteRange(prefix, end, nil)
		}
		if err = errors.Join(err, iterator.Close()); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

package multiraft

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// installRow is ingested atomically with a snapshot's state, and stands for the group's other rows until
// finishInstall has written them.
//
// Those rows cannot be ingested themselves, because they are usually in a memtable. Pebble stops the commits of all
// groups for two log rotations or a flush if an ingested table overlaps one.
type installRow struct {
	Entry      EntryID            `cbor:"1,keyasint"`
	State      hardState          `cbor:"2,keyasint"`
	Membership cluster.Membership `cbor:"3,keyasint"`
	Terms      termHistory        `cbor:"4,keyasint,omitzero"`
	// Digest is nil before cluster.Version4.
	Digest *rowdigest.Digest `cbor:"140,keyasint,omitzero"`
}

// installSnapshot atomically replaces the state and the log. It returns false if the host closed first.
func (g *Group) installSnapshot(snapshot *raftpb.Snapshot) bool {
	if !g.waitForWrites() {
		return false
	}
	entry := EntryID{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
	var membership cluster.Membership
	g.host.requireNoError(codec.Unmarshal(snapshot.GetData(), &membership))
	g.host.requireNoError(g.ingestSnapshot(installRow{Entry: entry, State: g.storage.state, Membership: membership, Terms: g.receivedTerms, Digest: g.receivedDigest}))
	g.updateStatus(func(status *Status) { status.SnapshotIndex = entry.Index })
	g.storage.applied, g.storage.truncated, g.storage.state.Last = entry, entry, entry
	g.storage.membership, g.storage.terms, g.storage.cache, g.storage.weights = membership, g.receivedTerms, nil, nil
	g.host.requireNoError(g.machine.Load(g.host.config.Metadata))
	g.host.requireNoError(g.loadDigest())
	g.startFirstSum()
	g.appliedIndex.Store(entry.Index)
	g.updateStatus(func(status *Status) { status.Membership = membership })
	g.registerWithMembers()
	g.recordLeaderContact()
	g.logger.Debug("installed a snapshot", "index", entry.Index)
	return true
}

// commitSnapshot installs the rows of a small first snapshot. The log write that acknowledges it makes them durable.
func (g *Group) commitSnapshot(row installRow, batch *pebble.Batch) error {
	if err := addInstalledRows(batch, g.id, row); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (g *Group) ingestSnapshot(row installRow) error {
	if g.received.batch != nil {
		return g.commitSnapshot(row, g.received.batch)
	}
	path, writer, err := g.host.createTable(vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writer.Set(makeRowKey(g.id, rowInstall), codec.Marshal(&row)), writer.Close()); err != nil {
		return fmt.Errorf("write snapshot table: %w", err)
	}
	if err := g.host.config.Metadata.Set(makeRowKey(g.id, rowBegunIndex), codec.Marshal(row.Entry.Index), pebble.NoSync); err != nil {
		return err
	}
	// An ingested table is durable immediately, so the unsynced writes before it must be too.
	if err := g.host.syncMetadata(); err != nil {
		return err
	}
	paths := []string{path, g.received.path}
	if hasSpace := g.host.config.HasSpace; hasSpace != nil && !hasSpace() {
		// A replica that has fallen behind was not asked for these views, which would delay the excision.
		for _, view := range g.checkpoints {
			view.cancel()
		}
		// This delays the snapshots that other groups open, so a node with space leaves the old state to compactions.
		err = g.host.config.Metadata.IngestReplacement(context.Background(), paths, metastore.SpaceState.MakeGroupKey(g.id))
	} else {
		err = g.host.config.Metadata.Ingest(context.Background(), paths)
	}
	if err != nil {
		return err
	}
	return finishInstall(g.host.config.Metadata, g.id)
}

// openStateSnapshot returns a snapshot that is valid for the state of no other group, and so delays no ingestion of one.
func (g *Group) openStateSnapshot() *metastore.PrefixSnapshot {
	return g.host.config.Metadata.NewPrefixSnapshot(metastore.SpaceState.MakeGroupKey(g.id))
}

// finishInstall replaces the group's installRow, if it has one, with the rows that it stands for.
// It needs no sync: a crash that loses the batch also loses every later write, and restores the installRow.
func finishInstall(store *metastore.Store, group cluster.GroupID) error {
	var row installRow
	key := makeRowKey(group, rowInstall)
	if isFound, err := metastore.GetRow(store, key, &row); err != nil || !isFound {
		return err
	}
	batch := store.NewBatch()
	defer batch.Close()
	if err := errors.Join(addInstalledRows(batch, group, row), batch.Delete(key, nil), metastore.DeletePrefix(batch, metastore.SpaceLog.MakeGroupKey(group))); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// addInstalledRows writes the rows that row stands for.
func addInstalledRows(batch *pebble.Batch, group cluster.GroupID, row installRow) error {
	err := errors.Join(batch.Delete(makeRowKey(group, rowTerms), nil), batch.Delete(makeRowKey(group, rowDigest), nil))
	if row.Digest != nil {
		err = errors.Join(err, setRow(batch, group, rowDigest, digestRow{Digest: row.Digest}))
	}
	if row.Terms.BaseTerm != 0 {
		err = errors.Join(err, setRow(batch, group, rowTerms, row.Terms))
	}
	return errors.Join(err, setInitialRows(batch, group, row.Entry, row.State, row.Membership))
}

// hasLostInstallRow reports whether the state may be that of a snapshot beyond appliedIndex, whose installRow is unreadable.
func hasLostInstallRow(store *metastore.Store, group cluster.GroupID, appliedIndex uint64, unreadable metastore.KeyRanges) (bool, error) {
	var begunIndex uint64
	_, err := metastore.GetRow(store, makeRowKey(group, rowBegunIndex), &begunIndex)
	return begunIndex > appliedIndex && len(unreadable.Intersect(makeRowKey(group, rowInstall))) > 0, err
}

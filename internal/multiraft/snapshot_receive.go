package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// incomingSnapshot is a table file that is being filled. A group has at most one; a new transfer replaces it.
type incomingSnapshot struct {
	transferID, nextSequence uint64
	path                     string
	// writer is nil once the file is complete.
	writer *sstable.Writer
	// limitBytes is the result of computeSnapshotLimit at startTime.
	limitBytes uint64
	startTime  time.Time
	// digest covers the rows so far.
	digest rowdigest.Digest
	layout rowdigest.Layout
}

func (h *Host) getSnapshotDirectory() string {
	return h.config.Metadata.Options.FS.PathJoin(h.config.Metadata.Directory, "snapshots")
}

// resetSnapshotDirectory deletes the transfers that a crash interrupted.
func (h *Host) resetSnapshotDirectory() error {
	fileSystem := h.config.Metadata.Options.FS
	if err := fileSystem.RemoveAll(h.getSnapshotDirectory()); err != nil {
		return err
	}
	return fileSystem.MkdirAll(h.getSnapshotDirectory(), 0o700)
}

func (h *Host) createTable(category vfs.DiskWriteCategory) (path string, writer *sstable.Writer, err error) {
	store := h.config.Metadata
	path = store.Options.FS.PathJoin(h.getSnapshotDirectory(), fmt.Sprintf("%016x.sst", rand.Uint64()))
	writer, err = createTableFile(store, path, category)
	return path, writer, err
}

func createTableFile(store *metastore.Store, path string, category vfs.DiskWriteCategory) (*sstable.Writer, error) {
	file, err := store.Options.FS.Create(path, category)
	if err != nil {
		return nil, fmt.Errorf("create table: %w", err)
	}
	// Writing back in small steps keeps the final sync from delaying the log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: snapshotPageSize})
	options := store.Options.MakeWriterOptions(0, store.TableFormat())
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), nil
}

func (h *Host) handleSnapshotPage(ctx context.Context, from cluster.NodeID, page *snapshotPage, bodies []*buffer.Buffer) (*peer.Empty, []*buffer.Buffer, error) {
	group := h.GetGroup(page.Group)
	if group == nil || group.replica != page.To {
		return nil, nil, fmt.Errorf("node %s has no replica %s of group %s", h.node, page.To, page.Group)
	}
	if len(bodies) != 1 || page.From.Node() != from || page.Term == 0 || len(page.Membership.Voters) == 0 {
		return nil, nil, fmt.Errorf("malformed snapshot page with %d bodies from node %s", len(bodies), from)
	}
	incoming, err := awaitResult(ctx, group, group.incomingSnapshot)
	if err != nil {
		return nil, nil, err
	}
	defer func() { group.incomingSnapshot <- incoming }()
	if page.Sequence == 0 {
		group.discardSnapshot(incoming)
		if incoming, err = group.beginSnapshot(page.TransferID); err != nil {
			return nil, nil, err
		}
	}
	if incoming == nil || incoming.transferID != page.TransferID || incoming.nextSequence != page.Sequence {
		return nil, nil, fmt.Errorf("page %d belongs to no running snapshot transfer", page.Sequence)
	}
	if err = incoming.addPage(page.Group, bodies[0].Bytes()); err == nil && page.IsLast {
		err = group.finishSnapshot(incoming, page)
	}
	if err != nil || page.IsLast {
		group.delayNextShrink(incoming)
		group.discardSnapshot(incoming)
		incoming = nil
	}
	return &peer.Empty{}, nil, err
}

func (g *Group) beginSnapshot(transferID uint64) (*incomingSnapshot, error) {
	limitBytes, err := g.computeSnapshotLimit()
	if err != nil {
		return nil, err
	}
	path, writer, err := g.host.createTable(freespace.CategorySnapshot)
	if err != nil {
		return nil, err
	}
	// The range deletion removes the previous state, but not the rows of its own table.
	prefix := metastore.SpaceState.MakeGroupKey(g.id)
	return &incomingSnapshot{transferID: transferID, path: path, writer: writer, limitBytes: limitBytes, startTime: time.Now(), layout: g.digest.tracker.GetLayout()},
		writer.DeleteRange(prefix, metastore.GetPrefixEnd(prefix))
}

func (s *incomingSnapshot) addPage(group cluster.GroupID, encoded []byte) (err error) {
	s.nextSequence++
	key := metastore.SpaceState.MakeGroupKey(group)
	for len(encoded) > 0 {
		var suffix, value []byte
		if suffix, encoded, err = parseField(encoded); err != nil {
			return err
		}
		if value, encoded, err = parseField(encoded); err != nil {
			return err
		}
		key = append(key[:metastore.GroupPrefixSize], suffix...)
		s.digest.AddRow(s.layout, key, value)
		if err := s.writer.Set(key, value); err != nil {
			return fmt.Errorf("write snapshot row: %w", err)
		}
	}
	return s.checkSize()
}

// finishSnapshot refuses rows that differ from their sum. Otherwise it offers the complete file to Raft, which ignores it
// if the replica has caught up meanwhile.
func (g *Group) finishSnapshot(incoming *incomingSnapshot, page *snapshotPage) error {
	digest := new(incoming.digest)
	if page.Sum != nil && digest.GetSum() != *page.Sum {
		return fmt.Errorf("the snapshot has the sum %016x, expected %016x: %w", digest.GetSum(), *page.Sum, ErrWrongRows)
	} else if page.Sum == nil && g.host.config.Endpoint.GetClusterVersion() < cluster.Version4 {
		digest = nil
	}
	writer := incoming.writer
	incoming.writer = nil
	if err := writer.Close(); err != nil {
		return fmt.Errorf("finish snapshot table: %w", err)
	}
	// Neither the caller's cancellation nor a stop may delete the file while it is being ingested.
	done := make(chan struct{})
	g.post(func() {
		defer close(done)
		g.receivedSnapshotPath, g.receivedTerms, g.receivedDigest = incoming.path, page.Terms, digest
		g.stepPeerMessage(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(uint64(page.From)), To: new(uint64(page.To)), Term: new(page.Term),
			Snapshot: makeSnapshot(page.Entry, page.Membership),
		})
		g.processReady()
		g.receivedSnapshotPath, g.receivedTerms, g.receivedDigest = "", termHistory{}, nil
	})
	select {
	case <-done:
		return nil
	case <-g.exited:
		return ErrStopped
	}
}

// discardSnapshot deletes what is left of a transfer. The next start removes any file that this fails to.
func (g *Group) discardSnapshot(incoming *incomingSnapshot) {
	if incoming == nil {
		return
	}
	if incoming.writer != nil {
		_ = incoming.writer.Close()
	}
	_ = g.host.config.Metadata.Options.FS.Remove(incoming.path)
}

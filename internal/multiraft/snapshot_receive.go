package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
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

// maxBatchSnapshotBytes is the size up to which a replica's first snapshot is a batch instead of a table. An ingestion costs
// four syncs, and thousands of small tables slow every read.
const maxBatchSnapshotBytes = 32 << 10

// abandonedSnapshotTimeout exceeds the pause between two pages at the lowest repair rate.
const abandonedSnapshotTimeout = 5 * time.Minute

// incomingSnapshot is a table file or a batch that is being filled. A group has at most one; a new transfer replaces it.
type incomingSnapshot struct {
	transferID, nextSequence uint64
	path                     string
	// writer is nil once the file is complete.
	writer *sstable.Writer
	// batch, unless nil, replaces path and writer.
	batch *pebble.Batch
	// limitBytes is the result of computeSnapshotLimit at startTime.
	limitBytes uint64
	startTime  time.Time
	// pageTime is that of the latest page.
	pageTime time.Time
	// pageError is the failure to write that page. It is the answer to the next.
	pageError error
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

// DiscardAbandonedSnapshots ends the transfers that have had no page for abandonedSnapshotTimeout, and reports whether
// the file of any other remains.
func (h *Host) DiscardAbandonedSnapshots() (hasFiles bool, err error) {
	for _, group := range h.ListGroups() {
		select {
		case incoming := <-group.incomingSnapshot:
			if incoming != nil && time.Since(incoming.pageTime) > abandonedSnapshotTimeout {
				group.discardSnapshot(incoming)
				incoming = nil
			}
			group.incomingSnapshot <- incoming
		default:
		}
	}
	names, err := h.config.Metadata.Options.FS.List(h.getSnapshotDirectory())
	return len(names) > 0, err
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
	if incoming != nil && incoming.transferID == page.TransferID && page.Sequence < incoming.nextSequence {
		// The answer to this page was lost with its connection.
		group.incomingSnapshot <- incoming
		return &peer.Empty{}, nil, nil
	}
	if incoming, err = group.selectTransfer(incoming, page, bodies[0].Len()); err != nil {
		group.incomingSnapshot <- incoming
		return nil, nil, err
	}
	incoming.pageTime = time.Now()
	if !page.IsLast && incoming.pageError == nil {
		// The next page travels while this one is written. The group's exit waits for incomingSnapshot.
		body := bodies[0].Retain()
		go func() {
			incoming.pageError = incoming.addPage(page.Group, body.Bytes())
			body.Release()
			group.incomingSnapshot <- incoming
		}()
		return &peer.Empty{}, nil, nil
	}
	if err = incoming.pageError; err == nil {
		err = incoming.addPage(page.Group, bodies[0].Bytes())
	}
	if err == nil {
		err = group.finishSnapshot(incoming, page)
	}
	group.delayNextShrink(incoming)
	group.discardSnapshot(incoming)
	group.incomingSnapshot <- nil
	return &peer.Empty{}, nil, err
}

// selectTransfer returns the transfer that is in progress after the arrival of page, and an error unless page continues it.
func (g *Group) selectTransfer(current *incomingSnapshot, page *snapshotPage, pageBytes int) (*incomingSnapshot, error) {
	if page.Sequence == 0 {
		g.discardSnapshot(current)
		return g.beginSnapshot(page.TransferID, page.IsLast && pageBytes <= maxBatchSnapshotBytes)
	}
	if current == nil || current.transferID != page.TransferID || current.nextSequence != page.Sequence {
		return current, fmt.Errorf("page %d belongs to no running snapshot transfer", page.Sequence)
	}
	return current, nil
}

func (g *Group) beginSnapshot(transferID uint64, isSmall bool) (*incomingSnapshot, error) {
	limitBytes, err := g.computeSnapshotLimit()
	if err != nil {
		return nil, err
	}
	incoming := &incomingSnapshot{transferID: transferID, limitBytes: limitBytes, startTime: time.Now(), layout: g.digest.tracker.GetLayout()}
	if hasSpace := g.host.config.HasSpace; isSmall && g.isEmpty() && (hasSpace == nil || hasSpace()) {
		incoming.batch = g.host.config.Metadata.NewBatch()
		return incoming, nil
	}
	if incoming.path, incoming.writer, err = g.host.createTable(freespace.CategorySnapshot); err != nil {
		return nil, err
	}
	// The range deletion removes the previous state, but not the rows of its own table.
	prefix := metastore.SpaceState.MakeGroupKey(g.id)
	return incoming, incoming.writer.DeleteRange(prefix, metastore.GetPrefixEnd(prefix))
}

// isEmpty reports whether the replica has no log and no state that a snapshot must delete. It is false after a read error.
func (g *Group) isEmpty() bool {
	iterator, err := metastore.NewPrefixIterator(g.host.config.Metadata, metastore.SpaceState.MakeGroupKey(g.id))
	if err != nil {
		return false
	}
	hasRow := iterator.First()
	return iterator.Close() == nil && !hasRow && g.appliedIndex.Load() == 0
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
		if s.batch != nil {
			err = s.batch.Set(key, value, nil)
		} else {
			err = s.writer.Set(key, value)
		}
		if err != nil {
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
	if writer := incoming.writer; writer != nil {
		incoming.writer = nil
		if err := writer.Close(); err != nil {
			return fmt.Errorf("finish snapshot table: %w", err)
		}
	}
	// Neither the caller's cancellation nor a stop may delete the file while it is being ingested.
	done := make(chan struct{})
	g.post(func() {
		defer close(done)
		g.received, g.receivedTerms, g.receivedDigest = incoming, page.Terms, digest
		g.stepPeerMessage(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(uint64(page.From)), To: new(uint64(page.To)), Term: new(page.Term),
			Snapshot: makeSnapshot(page.Entry, page.Membership),
		})
		g.processReady()
		g.received, g.receivedTerms, g.receivedDigest = nil, termHistory{}, nil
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
	if incoming.batch != nil {
		_ = incoming.batch.Close()
		return
	}
	if incoming.writer != nil {
		_ = incoming.writer.Close()
	}
	_ = g.host.config.Metadata.Options.FS.Remove(incoming.path)
}

package multiraft

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

const (
	maxOutgoingSnapshotCount = 8
	snapshotPageSize         = 512 << 10
	// snapshotPageTimeout bounds the lack of progress, not the whole transfer.
	snapshotPageTimeout = 2 * time.Minute
	// snapshotRepeatDelay lets the acknowledgement of a delivered snapshot arrive. Until then Raft probes at the index
	// that it asked for, and asks for another snapshot if the log has been truncated beyond that index.
	snapshotRepeatDelay = 2 * time.Second
	// maxSnapshotOutage is how long a transfer that has delivered a page waits for a new connection.
	maxSnapshotOutage = 30 * time.Second
	// The delay before a refused page is repeated doubles between these bounds, and has as much jitter again.
	minRefusedPageDelay = 10 * time.Millisecond
	maxRefusedPageDelay = 500 * time.Millisecond
)

var snapshotMethod = peer.Method[snapshotPage, peer.Empty]{Name: "raft.snapshot", Class: transport.ClassRepair}

// snapshotPage describes one body of state rows. Each row is a length-prefixed key without the group's prefix
// and a length-prefixed value.
type snapshotPage struct {
	Group      cluster.GroupID    `cbor:"1,keyasint,omitempty"`
	From       cluster.ReplicaID  `cbor:"2,keyasint,omitempty"`
	To         cluster.ReplicaID  `cbor:"3,keyasint,omitempty"`
	Term       uint64             `cbor:"4,keyasint,omitempty"`
	Entry      EntryID            `cbor:"5,keyasint"`
	Membership cluster.Membership `cbor:"6,keyasint"`
	TransferID uint64             `cbor:"7,keyasint,omitempty"`
	Sequence   uint64             `cbor:"8,keyasint,omitempty"`
	IsLast     bool               `cbor:"9,keyasint,omitempty"`
	Terms      termHistory        `cbor:"10,keyasint,omitzero"`
	// Sum is that of the sender's digest at Entry, or nil if it has none.
	Sum *uint64 `cbor:"140,keyasint,omitzero" since:"4"`
}

func makeSnapshot(entry EntryID, membership cluster.Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     codec.Marshal(membership),
		Metadata: &raftpb.SnapshotMetadata{Index: new(entry.Index), Term: new(entry.Term), ConfState: makeConfState(membership)},
	}
}

func isAwaitingSnapshot(progress tracker.Progress) bool {
	return progress.State == tracker.StateSnapshot
}

// getReservedSnapshotSlot returns the slot that only transfers to node use, so that hung receivers cannot delay them all.
func (h *Host) getReservedSnapshotSlot(node cluster.NodeID) chan struct{} {
	slot, _ := h.reservedSnapshotSlots.LoadOrStore(node, make(chan struct{}, 1))
	return slot.(chan struct{})
}

// queueSnapshotTransfer holds a shared or a reserved slot for a transfer to target. While it waits, it retains no entries or rows.
// isNeeded decides, once it has the slot, whether target still needs the snapshot.
func (g *Group) queueSnapshotTransfer(target cluster.ReplicaID, isNeeded func(tracker.Progress) bool) {
	previous := g.sentSnapshots[target]
	if g.queuedSnapshots[target] || previous.isRunning() {
		return
	}
	g.queuedSnapshots[target] = true
	g.tasks.Go(func() {
		if previous.deliveryIndex != 0 {
			async.Sleep(g.ctx, snapshotRepeatDelay)
		}
		slots := g.host.getReservedSnapshotSlot(target.Node())
		select {
		case <-g.ctx.Done():
			return
		case slots <- struct{}{}:
		case g.host.snapshotSlots <- struct{}{}:
			slots = g.host.snapshotSlots
		}
		defer func() { <-slots }()
		done := make(chan struct{})
		g.post(func() {
			delete(g.queuedSnapshots, target)
			g.startSnapshotTransfer(target, isNeeded, done)
		})
		select {
		case <-g.ctx.Done():
		case <-done:
		}
	})
}

// startSnapshotTransfer sends the state at the current applied index, which may be later than Raft asked for.
// It closes done when the transfer ends, or immediately if target no longer needs one.
func (g *Group) startSnapshotTransfer(target cluster.ReplicaID, isNeeded func(tracker.Progress) bool, done chan<- struct{}) {
	// Only a leader's status has Progress.
	raftStatus := g.raft.Status()
	if progress, isMember := raftStatus.Progress[uint64(target)]; !isMember || !isNeeded(progress) {
		close(done)
		return
	}
	g.sentSnapshots[target] = sentSnapshot{index: g.storage.applied.Index}
	page := snapshotPage{
		Group: g.id, From: g.replica, To: target, Term: raftStatus.GetTerm(),
		Entry: g.storage.applied, Membership: g.storage.membership, Terms: g.storage.terms, TransferID: rand.Uint64(),
	}
	if g.digest.isComplete() {
		page.Sum = new(g.digest.Digest.GetSum())
	}
	rows, digest := g.openStateSnapshot(), g.digest.Digest
	g.tasks.Go(func() {
		defer close(done)
		status := raft.SnapshotFinish
		err := errors.Join(g.sendSnapshot(rows, page, digest), rows.Close())
		if err != nil {
			g.logger.Debug("snapshot transfer failed", "target", target.String(), "error", err)
			status = raft.SnapshotFailure
		}
		g.post(func() {
			delete(g.sentSnapshots, target)
			g.recordSnapshotResult(target, err)
			g.raft.ReportSnapshot(uint64(target), status)
			if status == raft.SnapshotFinish {
				// Raft probes the target until its acknowledgement arrives.
				g.sentSnapshots[target] = sentSnapshot{index: page.Entry.Index, deliveryIndex: g.storage.applied.Index}
				g.updateStatus(func(status *Status) { status.SentSnapshotCount++ })
			}
		})
	})
}

// sendSnapshot checks rows against page.Sum, which is that of digest, before it sends the last page.
func (g *Group) sendSnapshot(rows pebble.Reader, page snapshotPage, digest *rowdigest.Digest) (err error) {
	if g.status.Load().HasWrongRows {
		return ErrWrongRows
	}
	iterator, err := metastore.NewPrefixIterator(rows, metastore.SpaceState.MakeGroupKey(g.id))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	var encoded []byte
	var sent rowdigest.Digest
	// One page is in flight while the next is read.
	var inFlight errgroup.Group
	defer func() { err = cmp.Or(inFlight.Wait(), err) }()
	for iterator.First(); !page.IsLast; page.Sequence++ {
		for encoded = encoded[:0]; iterator.Valid() && len(encoded) < snapshotPageSize; iterator.Next() {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			sent.AddRow(nil, iterator.Key(), value)
			encoded = appendField(appendField(encoded, iterator.Key()[metastore.GroupPrefixSize:]), value)
		}
		if err := iterator.Error(); err != nil {
			return err
		}
		if !g.status.Load().IsLeader {
			return ErrNotLeader
		}
		if page.IsLast = !iterator.Valid(); page.IsLast && page.Sum != nil && sent.GetSum() != *page.Sum {
			g.post(func() { g.recordWrongRows(digest, sent.GetSum(), *page.Sum) })
			return ErrWrongRows
		}
		if err := inFlight.Wait(); err != nil {
			return err
		}
		header, body := page, buffer.Copy(encoded)
		inFlight.Go(func() error { return g.sendSnapshotPage(header, body) })
	}
	return nil
}

// sendSnapshotPage repeats a page that the receiver refused unhandled or whose connection failed, because a failure
// restarts the transfer at page 0. It releases body.
func (g *Group) sendSnapshotPage(page snapshotPage, body *buffer.Buffer) error {
	ctx, cancel := g.host.config.Endpoint.WithRepairTimeout(g.ctx, page.To.Node(), snapshotPageTimeout)
	defer cancel()
	defer body.Release()
	var refusalTime, disconnectTime time.Time
	for delay := minRefusedPageDelay; ; delay = min(2*delay, maxRefusedPageDelay) {
		_, _, err := snapshotMethod.CallWithBodies(ctx, g.host.config.Endpoint, page.To.Node(), &page, body)
		if err == nil {
			g.snapshotPageTime.Store(new(time.Now()))
			return nil
		}
		isRepeated := false
		if errors.Is(err, transport.ErrOverloaded) {
			refusalTime = cmp.Or(refusalTime, time.Now())
			isRepeated = time.Since(refusalTime) < snapshotPageTimeout
		} else if errors.Is(err, transport.ErrConnectionLost) || errors.Is(err, transport.ErrUnreachable) {
			disconnectTime = cmp.Or(disconnectTime, time.Now())
			isRepeated = page.Sequence > 0 && time.Since(disconnectTime) < maxSnapshotOutage && !errors.Is(err, transport.ErrReplaced)
		}
		if !isRepeated || !async.Sleep(ctx, delay+rand.N(delay)) || !g.status.Load().IsLeader {
			return fmt.Errorf("send page %d: %w", page.Sequence, cmp.Or(context.Cause(ctx), err))
		}
	}
}

func appendField(encoded, field []byte) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
}

func parseField(encoded []byte) (field, rest []byte, err error) {
	size, sizeLength := binary.Uvarint(encoded)
	if sizeLength <= 0 || size > uint64(len(encoded)-sizeLength) {
		return nil, nil, fmt.Errorf("snapshot field of %d bytes exceeds the remaining %d", size, len(encoded))
	}
	return encoded[sizeLength:][:size], encoded[sizeLength:][size:], nil
}

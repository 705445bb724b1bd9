package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// This file holds the only uses of a quarantined replica's rows. Both belong to an operator's recovery.

var quarantinedLogMethod = peer.Method[quarantinedLogRequest, [][]byte]{Name: "raft.quarantined-log", Class: transport.ClassMetadata}

// quarantinedLogRequest asks for a page of encoded entries.
type quarantinedLogRequest struct {
	Group      cluster.GroupID `cbor:"1,keyasint,omitempty"`
	FileName   string          `cbor:"2,keyasint,omitempty"`
	FirstIndex uint64          `cbor:"3,keyasint,omitempty"`
}

func (h *Host) handleQuarantinedLog(_ context.Context, _ cluster.NodeID, request *quarantinedLogRequest) (*[][]byte, error) {
	var page [][]byte
	byteCount, end := 0, metastore.GetPrefixEnd(metastore.SpaceLog.MakeGroupKey(request.Group))
	err := h.scanQuarantineFile(request.FileName, makeEntryKey(request.Group, request.FirstIndex), end, func(_, value []byte) error {
		if byteCount += len(value); byteCount > snapshotPageSize && len(page) > 0 {
			return errEndOfPage
		}
		page = append(page, slices.Clone(value))
		return nil
	})
	return &page, err
}

// fetchQuarantinedLog returns the entries of source that follow afterIndex.
func (h *Host) fetchQuarantinedLog(ctx context.Context, source *QuarantinedReplica, afterIndex uint64) (entries []*raftpb.Entry, err error) {
	for index := afterIndex + 1; index <= source.Last.Index; {
		request := &quarantinedLogRequest{Group: source.Group, FileName: source.FileName, FirstIndex: index}
		page, err := quarantinedLogMethod.Call(ctx, h.config.Endpoint, source.Node, request)
		if err != nil {
			return nil, err
		}
		for _, encoded := range *page {
			entry := &raftpb.Entry{}
			if index > source.Last.Index || proto.Unmarshal(encoded, entry) != nil || entry.GetIndex() != index {
				break
			}
			entries, index = append(entries, entry), index+1
		}
		if index == request.FirstIndex {
			return nil, fmt.Errorf("quarantine file %s lacks log entry %d", source.FileName, index)
		}
	}
	return entries, nil
}

// AdoptQuarantinedLog replaces the replica's unapplied entries with those of source, which may be on another node.
// The group has lost its majority, and ForceMembership follows.
func (g *Group) AdoptQuarantinedLog(ctx context.Context, source *QuarantinedReplica) error {
	appliedIndex := g.appliedIndex.Load()
	entries, err := g.host.fetchQuarantinedLog(ctx, source, appliedIndex)
	if err != nil {
		return err
	}
	adoptErr, err := callInGroup(ctx, g, func() error {
		state := &g.storage.state
		if source.Group != g.id || g.storage.applied.Index != appliedIndex || source.Last.Compare(state.Last) <= 0 || source.Last.Index <= state.Commit {
			return fmt.Errorf("group %s: the log in %s does not continue that of replica %s", g.id, source.FileName, g.replica)
		}
		g.storage.append(entries)
		if source.Term > state.Term {
			state.Term, state.Vote = source.Term, uint64(g.replica)
		}
		g.host.writer.submit(logWrite{group: g, state: new(*state), entries: entries})
		if !g.waitForWrites() {
			return ErrStopped
		}
		g.restartRaft()
		return nil
	})
	return errors.Join(err, adoptErr)
}

// RestoreQuarantinedReplica starts the group again from the state and the log in source, a file of this node.
// membership has a generation above all earlier ones, and this node as its only voter, so every other replica is
// rebuilt from a snapshot. repairState runs before the log is applied.
func (h *Host) RestoreQuarantinedReplica(ctx context.Context, source *QuarantinedReplica, membership cluster.Membership,
	repairState func(*metastore.Store, cluster.GroupID) error) error {
	entries, err := h.fetchQuarantinedLog(ctx, source, source.AppliedIndex)
	if err != nil {
		return err
	}
	return h.createReplica(source.Group, membership.FindMember(h.node), func(batch *pebble.Batch) error {
		store, prefix := h.config.Metadata, metastore.SpaceState.MakeGroupKey(source.Group)
		writer := store.NewPagedWriter()
		err := errors.Join(metastore.DeletePrefix(store, prefix),
			h.scanQuarantineFile(source.FileName, prefix, metastore.GetPrefixEnd(prefix), writer.Set), writer.Commit())
		if err == nil {
			err = errors.Join(repairState(store, source.Group), h.replayEntries(source, entries))
		}
		if err != nil {
			return errors.Join(err, metastore.DeletePrefix(store, prefix))
		}
		first := EntryID{Term: computeRecoveryTerm(source.Term), Index: source.Last.Index + 1}
		return setInitialRows(batch, source.Group, first, hardState{Term: first.Term}, membership)
	})
}

// replayEntries applies entries to the restored state of source. Their bodies are left to the reference scan.
func (h *Host) replayEntries(source *QuarantinedReplica, entries []*raftpb.Entry) error {
	g := &Group{host: h, id: source.Group, machine: h.config.NewStateMachine(source.Group), storage: storage{membership: source.Membership}}
	err := g.machine.Load(h.config.Metadata)
	for index := 0; index < len(entries) && err == nil; index++ {
		batch := h.config.Metadata.NewIndexedBatch()
		if err = g.applyEntry(batch, entries[index]); err == nil {
			// The membership row would outlast a failed restoration.
			err = errors.Join(batch.Delete(makeRowKey(g.id, rowMembership), nil), batch.Commit(pebble.NoSync))
		}
		err = errors.Join(err, batch.Close())
	}
	return err
}

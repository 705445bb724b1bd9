package multiraft

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// RecoveryMachine computes the state with which ReplaceReplica starts a group again. It publishes nothing.
type RecoveryMachine interface {
	StateMachine
	// FinishState makes the last changes to the state in batch, after every entry has been applied to it.
	FinishState(batch *pebble.Batch) error
}

// ReplaceReplica starts a group again with membership, which has this node as its only voter and a generation above
// all earlier ones. machine computes the state from the state and the whole log of source or, if source is nil, of the
// node's replica, which may be absent. One synced batch replaces that replica, so the state must fit in memory.
// Every other replica is rebuilt from a snapshot.
func (h *Host) ReplaceReplica(ctx context.Context, id cluster.GroupID, membership cluster.Membership, source *QuarantinedReplica, machine RecoveryMachine) error {
	replica := membership.FindMember(h.node)
	return h.runLifecycleStep(func() error {
		existing := h.GetGroup(id)
		var knownGeneration uint32
		if _, err := metastore.GetRow(h.config.Metadata, makeRowKey(id, rowTombstone), &knownGeneration); err != nil {
			return err
		}
		if existing != nil {
			status := existing.GetStatus()
			knownGeneration = max(knownGeneration, status.ID.Generation(), status.Membership.Generation)
		}
		if replica.Generation() <= knownGeneration {
			return fmt.Errorf("group %s: replica %s needs a generation above %d; another recovery may have run, so repeat the command with --dry-run", id, replica, knownGeneration)
		}
		if existing != nil {
			// The stopped group stays registered, so a probe fails instead of reporting that the node has no replica.
			existing.stop()
			existing.withdrawTerm()
			existing.incomingSnapshot <- nil
		}
		err := h.writeReplacement(ctx, id, membership, source, machine)
		if err == nil || existing != nil {
			h.requireNoError(h.startReplica(id))
		}
		return err
	})
}

// writeReplacement commits the rows of the new replica. The caller has stopped the previous one, if any.
func (h *Host) writeReplacement(ctx context.Context, id cluster.GroupID, membership cluster.Membership, source *QuarantinedReplica, machine RecoveryMachine) error {
	store, prefix := h.config.Metadata, metastore.SpaceState.MakeGroupKey(id)
	batch := store.NewIndexedBatch()
	defer batch.Close()
	err := deleteReplicaRows(batch, id)
	if err != nil {
		return err
	}
	copyRow := func(key, value []byte) error { return batch.Set(key, value, nil) }
	replay := &Group{host: h, id: id, machine: machine}
	var state hardState
	var entries []*raftpb.Entry
	if source != nil {
		state, replay.storage.membership = hardState{Term: source.Term, Last: source.Last}, source.Membership
		entries, err = h.fetchQuarantinedLog(ctx, source, source.AppliedIndex)
		err = errors.Join(err, h.scanQuarantineFile(source.FileName, prefix, metastore.GetPrefixEnd(prefix), copyRow))
	} else if existing := h.GetGroup(id); existing != nil {
		log := &existing.storage
		if state, replay.storage.membership = log.state, log.membership; log.applied.Index < state.Last.Index {
			entries, err = log.Entries(log.applied.Index+1, state.Last.Index+1, math.MaxUint64)
		}
		err = errors.Join(err, metastore.ScanPrefix(store, prefix, copyRow))
	}
	if err == nil {
		err = machine.Load(batch)
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		err = replay.applyEntry(batch, entries[index])
	}
	if err != nil {
		return fmt.Errorf("replay the log of group %s: %w", id, err)
	}
	first := EntryID{Term: computeRecoveryTerm(state.Term, getGenerationTerm(membership)), Index: state.Last.Index + 1}
	if err := errors.Join(machine.FinishState(batch), setRow(batch, id, rowReplica, membership.FindMember(h.node)), setRow(batch, id, rowCheck, StateChecking.encode()),
		setInitialRows(batch, id, first, hardState{Term: first.Term}, membership)); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

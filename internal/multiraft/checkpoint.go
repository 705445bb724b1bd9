package multiraft

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A replica keeps the views of its newest maxCheckpointCount checkpoints, each for at most checkpointLifetime,
// because a view keeps compactions from dropping overwritten rows.
const (
	maxCheckpointCount = 8
	checkpointLifetime = 30 * time.Second
)

// Checkpoint is a log entry at which every replica takes a view of its rows. It holds a proposal ID and nothing else.
type Checkpoint struct {
	Index      uint64
	Membership cluster.Membership
}

// checkpointView offers a snapshot to one reader until ctx ends.
type checkpointView struct {
	index  uint64
	rows   chan *metastore.PrefixSnapshot
	ctx    context.Context
	cancel context.CancelFunc
}

// ProposeCheckpoint commits a checkpoint.
func (g *Group) ProposeCheckpoint(ctx context.Context) (Checkpoint, error) {
	id := rand.Uint64()
	result, err := g.submitProposal(ctx, id, &raftpb.Entry{Data: binary.BigEndian.AppendUint64(nil, id)})
	checkpoint, _ := result.(Checkpoint)
	return checkpoint, err
}

// ReadCheckpoint passes the group's rows as of the committed checkpoint at index to read. Each can be read once.
func (g *Group) ReadCheckpoint(ctx context.Context, index uint64, read func(pebble.Reader) error) error {
	listViews := func() []checkpointView { return slices.Clone(g.checkpoints) }
	// The leader's commit notice usually precedes the request, and the replica applies it before this task.
	views, err := callInGroup(ctx, g, listViews)
	if err == nil && (len(views) == 0 || views[len(views)-1].index < index) {
		if _, err = g.ReadIndex(ctx); err == nil {
			views, err = callInGroup(ctx, g, listViews)
		}
	}
	if err != nil {
		return err
	}
	if found := slices.IndexFunc(views, func(view checkpointView) bool { return view.index == index }); found >= 0 {
		select {
		case rows := <-views[found].rows:
			return errors.Join(read(rows), rows.Close())
		case <-views[found].ctx.Done():
		}
	}
	return fmt.Errorf("replica %s of group %s has no view of the checkpoint at index %d", g.replica, g.id, index)
}

func isCheckpoint(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) == proposalIDSize
}

// applyCommitted ends a batch at each checkpoint, so that its view includes no later entry.
func (g *Group) applyCommitted(entries []*raftpb.Entry) {
	for len(entries) > 0 {
		count := slices.IndexFunc(entries, isCheckpoint) + 1
		if count == 0 {
			g.applyEntries(entries)
			return
		}
		g.applyEntries(entries[:count])
		g.takeCheckpointView()
		entries = entries[count:]
	}
}

func (g *Group) takeCheckpointView() {
	if len(g.checkpoints) == maxCheckpointCount {
		g.checkpoints[0].cancel()
		g.checkpoints = slices.Delete(g.checkpoints, 0, 1)
	}
	view := checkpointView{index: g.storage.applied.Index, rows: make(chan *metastore.PrefixSnapshot)}
	view.ctx, view.cancel = context.WithTimeout(g.ctx, checkpointLifetime)
	g.checkpoints = append(g.checkpoints, view)
	rows := g.openStateSnapshot()
	g.tasks.Go(func() {
		defer view.cancel()
		select {
		case view.rows <- rows:
		case <-view.ctx.Done():
			g.host.requireNoError(rows.Close())
		}
	})
}

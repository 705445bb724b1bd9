// Package intents decides the open intents that the release of cluster.Version2 has left in the shards' logs.
//
// An intent is a PUT of one chunk that was logged before its body was stored, and that may have been acknowledged since.
// No later release opens one, so a shard's table only shrinks once its leader has applied the old log. Until an intent
// is decided, the leader refuses the requests that could see or change it.
package intents

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
)

// pollInterval paces the wait for the decisions of open intents.
const pollInterval = 20 * time.Millisecond

// Table has the open intents of a replica. It is safe for concurrent use.
type Table struct {
	// open is the immutable list of the latest batch that is visible to readers, or nil if that is empty.
	open atomic.Pointer[[]*shard.OpenIntent]
	// opened signals that intents are open.
	opened chan struct{}
	// task is nil until the resolver has started.
	task atomic.Pointer[multiraft.Task]
	// decisionIndex is that of the latest entry with decisions.
	decisionIndex atomic.Uint64
	// undecided is from the latest failed round of a resolution that still runs.
	undecided atomic.Pointer[UndecidedWrite]
}

// NewTable returns an empty table.
func NewTable() *Table { return &Table{opened: make(chan struct{}, 1)} }

// GetTable returns the table of a shard's replica, whose state machine must have the method GetIntentTable.
func GetTable(group *multiraft.Group) *Table {
	return group.GetStateMachine().(interface{ GetIntentTable() *Table }).GetIntentTable()
}

// RecordEntry notes an entry that the replica applies.
func (t *Table) RecordEntry(index uint64, command *object.Command) {
	if len(command.Decisions) > 0 {
		t.decisionIndex.Store(index)
	}
}

// Publish replaces the open intents, once the batch that has changed them is visible to readers.
func (t *Table) Publish(open []*shard.OpenIntent) {
	if len(open) == 0 {
		t.open.Store(nil)
		return
	}
	t.open.Store(new(open))
	async.Signal(t.opened)
	if task := t.task.Load(); task != nil {
		task.Wake()
	}
}

func (t *Table) listOpen() []*shard.OpenIntent {
	if open := t.open.Load(); open != nil {
		return *open
	}
	return nil
}

// HasOpenIntents reports whether the replica's rows may lack an acknowledged write.
func (t *Table) HasOpenIntents() bool { return t.open.Load() != nil }

// BlocksQuery reports whether the decision of an open intent may change the result of query. Call it before the query runs.
func (t *Table) BlocksQuery(query *object.Query) bool {
	return slices.ContainsFunc(t.listOpen(), func(intent *shard.OpenIntent) bool { return intent.IsVisibleTo(query) })
}

// BlocksCommand reports whether apply would refuse command with object.ErrIntentOpen.
func (t *Table) BlocksCommand(command *object.Command) bool {
	return slices.ContainsFunc(t.listOpen(), func(intent *shard.OpenIntent) bool { return shard.IsConflicting(&intent.Command, command) })
}

// ExtendReadIndex takes the result of a ReadIndex. Once no intent is open, it returns an applied index up to which every
// write that was acknowledged before that ReadIndex has its reference.
func (t *Table) ExtendReadIndex(ctx context.Context, readIndex uint64) (uint64, error) {
	for len(t.listOpen()) > 0 {
		if !async.Sleep(ctx, pollInterval) {
			return 0, ctx.Err()
		}
	}
	// An intent that was open at readIndex may have been closed since.
	return max(readIndex, t.decisionIndex.Load()), nil
}

// GetUndecided returns an intent that this replica, as the leader, has failed to decide, or nil.
func (t *Table) GetUndecided() *UndecidedWrite { return t.undecided.Load() }

package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// Copier turns the rows of a parent into the changes that make a child equal to it. It is not safe for concurrent use.
type Copier struct {
	Shard cluster.GroupID
	// cursor is the lowest key that no page has passed, without the prefix of the group.
	cursor []byte
	isDone bool
}

// IsDone reports whether the pages have passed every row, so that only changed rows remain.
func (c *Copier) IsDone() bool { return c.isDone }

// ReadChanges returns what makes the child equal to reader in all rows that were passed, and then passes about maxBytes more.
// deletedPrefixes and writtenKeys cover every change between the reader of the previous call and this one.
func (c *Copier) ReadChanges(reader pebble.Reader, deletedPrefixes, writtenKeys []string, maxBytes int) (changes []object.RowChange, err error) {
	addChange := func(kind object.RowChangeKind, key, value []byte) {
		if key = key[metastore.GroupPrefixSize:]; table(key[0]) != tableState {
			row := slices.Concat(key, value)
			changes = append(changes, object.RowChange{Kind: kind, Key: row[:len(key)], Value: row[len(key):]})
		}
	}
	for _, prefix := range deletedPrefixes {
		addChange(object.RowPrefixDeleted, []byte(prefix), nil)
	}
	err = readConsistently(reader, c.Shard, func(v *view) {
		for _, written := range writtenKeys {
			key := []byte(written)
			isPassed := c.isDone || bytes.Compare(key[metastore.GroupPrefixSize:], c.cursor) < 0
			if isPassed && !v.read(key, func(value []byte) { addChange(object.RowSet, key, value) }) {
				addChange(object.RowDeleted, key, nil)
			}
		}
		if c.isDone {
			return
		}
		prefix := metastore.SpaceState.MakeGroupKey(c.Shard)
		for key, value := range v.scan(prefix, slices.Concat(prefix, c.cursor)) {
			if maxBytes <= 0 {
				c.cursor = bytes.Clone(key[len(prefix):])
				return
			}
			addChange(object.RowAdded, key, value)
			maxBytes -= len(key) + len(value)
		}
		c.isDone = true
	})
	return changes, err
}

// MakeRouteChanges returns the changes that give a child routes.
func MakeRouteChanges(routes []object.BucketRoute) (changes []object.RowChange) {
	for _, route := range routes {
		key := tableRoute.makeKey(0, uint64(route.Bucket))[metastore.GroupPrefixSize:]
		changes = append(changes, object.RowChange{Kind: object.RowSet, Key: key, Value: codec.Marshal(&route.Routing)})
	}
	return changes
}

// ReadStateRow returns the object.Split.ParentState of shard, and its part of the digest's sum. No object.RowChange has that row.
func ReadStateRow(reader pebble.Reader, shard cluster.GroupID) (value []byte, sum uint64, err error) {
	v, key, digest := view{reader: reader, shard: shard}, tableState.makeKey(shard), rowdigest.Digest{}
	v.read(key, func(stored []byte) {
		value = bytes.Clone(stored)
		digest.AddRow(nil, key, stored)
	})
	return value, digest.GetSum(), v.err
}

var errActivated = object.ErrStaleCommand.WithMessage("The child has been activated.")

// executeImportStep returns the refusal of a step in the child's log, or nil.
func (t *transaction) executeImportStep(operation *object.Split) *object.Error {
	state := &t.state.Split
	switch step := operation.Step; {
	case step == object.SplitForceActivate:
		t.forceActivation(operation)
	case step == object.SplitReset && operation.KeepsActivated && state.HasRange():
		return errActivated
	case step == object.SplitReset && operation.Attempt > state.ImportAttempt:
		t.deleteAllRows()
		*state = SplitState{Phase: PhaseImporting, ImportAttempt: operation.Attempt}
	case operation.Attempt != state.ImportAttempt || operation.PageIndex > state.PageCount:
		return errStaleAttempt
	case step == object.SplitReset || operation.PageIndex < state.PageCount:
		// The step is repeated.
	case state.Phase != PhaseImporting:
		return errActivated
	default:
		return t.importPage(operation)
	}
	return nil
}

// deleteAllRows releases no body, because the next attempt refers to the same chunks. The reference scan finds any other.
func (t *transaction) deleteAllRows() {
	t.deletePrefix(metastore.SpaceState.MakeGroupKey(t.shard))
	t.state = stateRow{State: State{Version: t.state.Version}}
	t.forgetRows()
}

// forgetRows empties every cache and filter. An epoch or a generation without a filter is looked up.
func (t *transaction) forgetRows() {
	clear(t.buckets)
	clear(t.usage)
	clear(t.counts)
	clear(t.filters)
	clear(t.callFilters)
	clear(t.feed.subscriptions)
}

func (t *transaction) importPage(operation *object.Split) *object.Error {
	var parent stateRow
	if operation.Step == object.SplitActivate && (codec.Unmarshal(operation.ParentState, &parent) != nil || operation.Range == cluster.PositionRange{}) ||
		slices.ContainsFunc(operation.Rows, func(row object.RowChange) bool { return len(row.Key) == 0 || table(row.Key[0]) == tableState }) {
		return object.ErrInvalidArgument.WithMessage("Page %d of the split is malformed.", operation.PageIndex)
	}
	key := metastore.SpaceState.MakeGroupKey(t.shard)
	for _, row := range operation.Rows {
		key = append(key[:metastore.GroupPrefixSize], row.Key...)
		t.importRow(key, row)
	}
	if t.state.Split.PageCount++; operation.Step == object.SplitActivate {
		parent.Split = SplitState{Range: parent.Split.Range, OtherCounts: parent.Split.OtherCounts, ImportAttempt: operation.Attempt, PageCount: t.state.Split.PageCount}
		parent.Version = max(parent.Version, t.state.Version)
		t.state = parent
		t.activate(operation)
	}
	return nil
}

func (t *transaction) importRow(key []byte, row object.RowChange) {
	switch row.Kind {
	case object.RowDeleted:
		t.delete(key)
		return
	case object.RowPrefixDeleted:
		t.deletePrefix(bytes.Clone(key))
		return
	case object.RowAdded:
		t.tracker.RecordAbsence(key)
	}
	t.setBytes(key, row.Value)
	if table(row.Key[0]) == tableChunk && len(row.Key) == 1+len(chunk.ID{}) {
		if parsed, err := ParseChunkRow(metastore.ParseChunkID(key), row.Value); err == nil {
			t.changes.Added = append(t.changes.Added, parsed.Reference)
		}
	}
}

// forceActivation discards an unfinished import, whose rows are of no single state. It keeps the rows of a shard that has lost only its state row.
func (t *transaction) forceActivation(operation *object.Split) {
	if t.state.Split.HasRange() {
		return
	}
	if t.state.Split.Phase == PhaseImporting {
		t.deleteAllRows()
	}
	t.activate(operation)
}

func (t *transaction) activate(operation *object.Split) {
	t.forgetRows()
	t.setRange(operation.Range, PhaseSharing)
	t.setOtherCounts([2]cluster.PositionRange{})
	t.state.Split.SequenceBase, t.state.FeedTerm = operation.SequenceBase, t.feed.term
	if t.lastSequence += operation.SequenceBase; operation.IsRecovery {
		for queue := range t.scanQueues(0) {
			t.updateQueue(queue.ID, func(queue *object.FeedQueue) { t.reportLoss(queue, object.GapRecovery) })
		}
	}
}

// Package shard is the replicated state machine of one shard: versions, uploads and the table of referenced chunks.
//
// Invariants:
//   - The chunk table holds exactly the chunks of versions, parts, pending attempts and uncollected garbage,
//     and each chunk has one such owner. A coded chunk is in tableCodedChunk instead, and is a member of one stripe.
//   - A chunk enters the table only in an open epoch and with receipts from a quorum. It leaves both tables only
//     after its epoch has closed, so it never enters again.
//   - An open intent has no effect, and the result that it would have does not change.
//   - The rows after an entry depend only on the rows before it and on the entry.
package shard

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

// sequenceBits is the width of the counter below the log index in a sequence.
// The largest consumer, a batched delete, allocates two sequences for each of object.MaxPageSize items.
const sequenceBits = 12

// generationShift weights the membership generation in a sequence. A recovery continues from an earlier log index
// but in a later generation, so it reuses no sequence of up to 2^27 lost entries for each generation that it skips.
// Shifted by it, cluster.MaxGeneration stays below 2^63.
const generationShift = 39

// ChunkChanges lists the rows that one entry added to and removed from the chunk table.
type ChunkChanges struct {
	Added   []chunk.Reference
	Removed []chunk.ID
}

// Machine applies the log of one shard. Calls of Load and Apply must not overlap.
type Machine struct {
	shard   cluster.GroupID
	tracker *rowdigest.Tracker
	// buckets, usage and counts each cache up to maxCachedBuckets rows, of tableBucket, tableUsage and tablePrefixUsage.
	buckets     map[cluster.BucketID]bucketRow
	usage       map[cluster.BucketID]Usage
	counts      map[countID]countRow
	filters     epochFilters
	callFilters callFilters
	feed        feedCache
	// intents are all rows of tableIntent. The slice is replaced, never modified.
	intents []*OpenIntent

	// mutex orders the writes of state with GetState.
	mutex sync.Mutex
	state stateRow
}

// NewMachine returns the machine of an empty shard.
func NewMachine(shard cluster.GroupID) *Machine {
	return &Machine{
		shard: shard, tracker: rowdigest.NewTracker(shard, getSectionLength),
		buckets: map[cluster.BucketID]bucketRow{}, usage: map[cluster.BucketID]Usage{}, filters: epochFilters{}, callFilters: callFilters{},
		feed: newFeedCache(), counts: map[countID]countRow{},
	}
}

// GetTracker returns the tracker to which Apply reports its reads.
func (m *Machine) GetTracker() *rowdigest.Tracker { return m.tracker }

// Load replaces what the machine has cached with the state in reader, at start and after a snapshot.
func (m *Machine) Load(reader pebble.Reader) error {
	v := view{reader: reader, shard: m.shard}
	clear(m.buckets)
	clear(m.usage)
	clear(m.counts)
	clear(m.feed.subscriptions)
	m.setState(v.getState())
	v.check(object.CheckVersion(m.state.Version))
	m.filters, m.callFilters = v.loadFilters(m.state.State), v.loadCallFilters(&m.state.Calls)
	m.intents = v.loadIntents()
	return v.err
}

// GetState returns the state after the latest Apply, whose batch may not be committed yet.
// It is safe to call from any goroutine.
func (m *Machine) GetState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.State
}

func (m *Machine) setState(state stateRow) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
}

// Apply writes the effects of the log entry at index into batch, which must be indexed. It does not modify command.
//
// A refused command is reported in the result. An error means that storage failed: the caller must then discard
// batch, and call Load before any further Apply, as it must whenever it does not commit a batch.
func (m *Machine) Apply(
	batch *pebble.Batch, index uint64, membership cluster.Membership, command *object.Command,
) (*object.Result, ChunkChanges, error) {
	t := m.newTransaction(batch, membership)
	t.batch, t.command, t.name = batch, command, name{command.Bucket.ID, command.Key}
	t.lastSequence = t.state.Split.SequenceBase + uint64(membership.Generation)<<generationShift + index<<sequenceBits + uint64(object.NullVersionID)
	if command.Version > max(t.state.Version, cluster.Version1) {
		t.state.Version = command.Version
	}
	t.loadOwnership(&t.state.Split)
	t.detectRecovery()
	result := t.executeEntry()
	if content := command.GetContent(); content != nil && isFinal(result) {
		// A repeated AppendChunks belongs to an upload that is still running, and so does a transfer with another offset.
		if result.Error != nil && !result.Error.Is(object.ErrTransferOffset) || (result.IsRepeated && command.AppendChunks == nil) {
			t.abortAttempt(content.Attempt)
		}
	}
	if len(command.Decisions) > 0 {
		t.deleteIntentRows(m.intents)
	}
	if t.state != m.state {
		t.set(tableState.makeKey(m.shard), &t.state)
	}
	if t.err != nil {
		return nil, ChunkChanges{}, t.err
	}
	m.setState(t.state)
	m.intents = t.intents
	return result, t.changes, nil
}

// newTransaction returns a transaction without a command and without a batch.
func (m *Machine) newTransaction(reader pebble.Reader, membership cluster.Membership) *transaction {
	return &transaction{
		view: view{reader: reader, shard: m.shard, tracker: m.tracker}, membership: membership, state: m.state, intents: m.intents,
		buckets: m.buckets, usage: m.usage, counts: m.counts, filters: m.filters, callFilters: m.callFilters, feed: &m.feed,
	}
}

// transaction applies one command. An operation completes its checks before its first write.
type transaction struct {
	view
	batch      *pebble.Batch
	membership cluster.Membership
	command    *object.Command
	// name is the command's object key.
	name  name
	state stateRow
	// bucket is the row of the command's bucket, once loadBucket has run.
	bucket       bucketRow
	buckets      map[cluster.BucketID]bucketRow
	usage        map[cluster.BucketID]Usage
	counts       map[countID]countRow
	filters      epochFilters
	callFilters  callFilters
	feed         *feedCache
	lastSequence uint64
	changes      ChunkChanges
	intents      []*OpenIntent
	// isNewKey means that name is known to have no version.
	isNewKey bool
}

func isValidKey(key string) bool { return key != "" && len(key) <= object.MaxKeyLength }

func newKeyError(key string) *object.Error {
	return object.ErrInvalidArgument.WithMessage("The key has %d bytes, expected 1 to %d.", len(key), object.MaxKeyLength)
}

// checkItemCount bounds the work of a command that has a list of items.
func checkItemCount(count, limit int) *object.Error {
	if count > limit {
		return object.ErrInvalidArgument.WithMessage("The command has %d items, expected at most %d.", count, limit)
	}
	return nil
}

func newFailure(failure *object.Error) *object.Result { return &object.Result{Error: failure} }

// allocateSequence returns a number above all that earlier calls and earlier entries have allocated.
func (t *transaction) allocateSequence() uint64 {
	t.lastSequence++
	return t.lastSequence
}

func (t *transaction) set(key []byte, row any) { t.setBytes(key, codec.Marshal(row)) }

func (t *transaction) setBytes(key, value []byte) { t.check(t.batch.Set(key, value, nil)) }

func (t *transaction) delete(key []byte) { t.check(t.batch.Delete(key, nil)) }

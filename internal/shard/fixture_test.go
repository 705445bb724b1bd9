package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/internal/storage/rowdigest"
)

const testShard cluster.GroupID = 7

// testingT is satisfied by tests, benchmarks and rapid.
type testingT interface {
	require.TestingT
	Helper()
	Cleanup(func())
}

// fixture is one replica of a shard with one bucket, and the proposer of its commands.
type fixture struct {
	t          testingT
	store      *metastore.Store
	machine    *Machine
	planner    *Planner
	membership cluster.Membership
	bucket     *cluster.Bucket
	clusterMap *cluster.Map
	now        time.Time
	index      uint64
	counter    uint64
	// version is that of every entry. A test of an earlier version sets it before the first one.
	version uint32
	// position is that of every command and query.
	position uint64
	// digest is maintained as a replica does.
	digest rowdigest.Digest
	// onApply, if not nil, observes every entry.
	onApply func(*object.Command, *object.Result, ChunkChanges)
	// onCommit, if not nil, observes every batch.
	onCommit func(*pebble.Batch)
}

func openStore(t testingT, fileSystem vfs.FS, directory string, memoryBytes int64) *metastore.Store {
	store, err := metastore.Open(metastore.Config{
		FileSystem: fileSystem, Directory: directory, MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func newFixture(t testingT) *fixture {
	return newFixtureOn(t, openStore(t, vfs.NewMem(), "metadata", 16<<20))
}

func newFixtureOn(t testingT, store *metastore.Store) *fixture {
	bucket := &cluster.Bucket{ID: 255, Name: "bucket", Revision: 1}
	machine := NewMachine(testShard)
	require.NoError(t, machine.Load(store))
	return &fixture{
		t: t, store: store, machine: machine, planner: NewPlanner(testShard), version: cluster.SupportedVersion,
		membership: cluster.NewMembership([]cluster.NodeID{1, 2, 3}),
		bucket:     bucket,
		clusterMap: &cluster.Map{Version: 10, Buckets: map[string]*cluster.Bucket{bucket.Name: bucket}},
		now:        time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC),
	}
}

func (f *fixture) setVersioning(mode cluster.Versioning) {
	f.bucket.Versioning = mode
	f.bucket.Revision++
}

// newCommand completes command with key, a new request ID and the current epoch, time and bucket state.
func (f *fixture) newCommand(key string, command object.Command) *object.Command {
	f.counter++
	binary.BigEndian.PutUint64(command.RequestID[:], f.counter*0x9e3779b97f4a7c15)
	command.Key, command.Epoch, command.UnixMilli = key, f.machine.GetState().Epoch, f.now.UnixMilli()
	command.Bucket = object.NewBucketState(f.bucket)
	return &command
}

// newContent returns chunks of the current epoch with the given sizes and receipts from a quorum.
func (f *fixture) newContent(sizes ...int) (content object.Content) {
	for _, size := range sizes {
		f.counter++
		id := chunk.NewID(f.machine.GetState().Epoch, f.counter, 0)
		reference := chunk.Reference{ID: id, Size: uint32(size), Hash: chunk.ComputeHash(id[:])}
		content.Chunks = append(content.Chunks, chunk.Stored{Reference: reference, Receipts: f.membership.Voters[:2]})
	}
	return content
}

func (f *fixture) newETag() string {
	f.counter++
	return fmt.Sprintf("%032x", f.counter)
}

func (f *fixture) newPut(key string, sizes ...int) *object.Command {
	return f.newCommand(key, object.Command{Put: &object.Put{Content: f.newContent(sizes...), ETag: f.newETag()}})
}

func (f *fixture) beginBatch() *pebble.Batch {
	batch := f.store.NewIndexedBatch()
	f.machine.GetTracker().BeginBatch(batch)
	return batch
}

func (f *fixture) commitBatch(batch *pebble.Batch) {
	if f.onCommit != nil {
		f.onCommit(batch)
	}
	_, err := f.machine.GetTracker().FinishBatch(f.store, &f.digest)
	require.NoError(f.t, errors.Join(err, batch.Commit(pebble.NoSync), batch.Close()))
}

func (f *fixture) requireCorrectDigest() {
	var expected rowdigest.Digest
	for key, value := range f.dumpRows(metastore.SpaceState.MakeGroupKey(testShard)) {
		expected.AddRow(nil, []byte(key), []byte(value))
	}
	require.Equal(f.t, expected.GetSum(), f.digest.GetSum())
	require.LessOrEqual(f.t, len(f.digest.Subtotals), 1+OpenEpochCount+len(f.machine.state.Calls.ListGenerations()))
}

func (f *fixture) applyWithChanges(command *object.Command) (*object.Result, ChunkChanges) {
	f.t.Helper()
	f.index++
	command.Version, command.Position = f.version, f.position
	batch := f.beginBatch()
	result, changes, err := f.machine.Apply(batch, f.index, f.membership, command)
	require.NoError(f.t, err)
	f.commitBatch(batch)
	if f.onApply != nil {
		f.onApply(command, result, changes)
	}
	return result, changes
}

func (f *fixture) apply(command *object.Command) *object.Result {
	f.t.Helper()
	result, _ := f.applyWithChanges(command)
	return result
}

func (f *fixture) requireSuccess(command *object.Command) *object.Result {
	f.t.Helper()
	result := f.apply(command)
	require.Nil(f.t, result.Error)
	return result
}

func (f *fixture) requireFailure(command *object.Command, expected *object.Error) {
	f.t.Helper()
	result, changes := f.applyWithChanges(command)
	require.ErrorIs(f.t, result.Error.AsError(), expected)
	require.Empty(f.t, changes.Added)
}

// run applies a new command that must succeed.
func (f *fixture) run(key string, command object.Command) *object.Result {
	f.t.Helper()
	return f.requireSuccess(f.newCommand(key, command))
}

func (f *fixture) put(key string, sizes ...int) *object.Result {
	f.t.Helper()
	return f.requireSuccess(f.newPut(key, sizes...))
}

func (f *fixture) delete(key string, id object.VersionID) object.DeleteResult {
	f.t.Helper()
	return f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: key, VersionID: id}}}}).Deleted[0]
}

func (f *fixture) createUpload(key string) object.UploadID {
	return f.run(key, object.Command{CreateUpload: &object.CreateUpload{}}).Upload.ID
}

func (f *fixture) putPart(key string, id object.UploadID, number int, content object.Content) object.Part {
	f.t.Helper()
	operation := &object.PutPart{UploadID: id, Number: number, Content: content, ETag: f.newETag()}
	f.run(key, object.Command{PutPart: operation})
	return object.Part{Number: number, ETag: operation.ETag}
}

func (f *fixture) newComplete(key string, id object.UploadID, parts ...object.Part) *object.Command {
	return f.newCommand(key, object.Command{CompleteUpload: &object.CompleteUpload{UploadID: id, Parts: parts}})
}

func (f *fixture) advanceEpochs(count int) {
	for range count {
		f.requireSuccess(&object.Command{
			UnixMilli: f.now.UnixMilli(), AdvanceEpoch: &object.AdvanceEpoch{From: f.machine.GetState().Epoch},
		})
	}
}

func (f *fixture) plan() (commands []*object.Command, hasMore bool) {
	commands, hasMore, err := f.planner.Plan(f.store, f.clusterMap, f.now)
	require.NoError(f.t, err)
	return commands, hasMore
}

// runMaintenance restarts the planner, so that every scan is due, and applies its commands until it is idle.
func (f *fixture) runMaintenance() {
	f.planner = NewPlanner(testShard)
	for hasMore := true; hasMore; {
		var commands []*object.Command
		commands, hasMore = f.plan()
		for _, command := range commands {
			f.requireSuccess(command)
		}
	}
}

func (f *fixture) query(key string, query object.Query) *object.QueryResult {
	f.t.Helper()
	query.Bucket, query.Key, query.Position = f.bucket.ID, key, f.position
	result, err := Query(f.store, testShard, &query)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) get(key string, id object.VersionID) *object.QueryResult {
	return f.query(key, object.Query{Get: &object.GetQuery{VersionID: id}})
}

// readExtents returns all extents of the bytes that first selected, as a download pages through them.
func (f *fixture) readExtents(first *object.QueryResult) []object.Extent {
	extents, endOffset := first.Extents, first.Offset+first.Length
	for first.Length > 0 && extents[len(extents)-1].GetEnd() < endOffset {
		offset := extents[len(extents)-1].GetEnd()
		page := f.query("", object.Query{Extents: &object.ExtentsQuery{Pin: first.Pin, Offset: offset, Length: endOffset - offset}})
		require.Nil(f.t, page.Error)
		extents = append(extents, page.Extents...)
	}
	return extents
}

// listAll returns the entries of all pages of query.
func (f *fixture) listAll(query object.ListQuery) (entries []object.ListEntry) {
	for {
		page := f.query("", object.Query{List: &query})
		require.Nil(f.t, page.Error)
		if entries = append(entries, page.Entries...); !page.IsTruncated {
			return entries
		}
		require.Len(f.t, page.Entries, query.Limit)
		query.After = entries[len(entries)-1].GetMarker()
	}
}

// dumpRows returns the rows with the given prefix, by key.
func (f *fixture) dumpRows(prefix []byte) map[string]string {
	v, rows := view{reader: f.store}, map[string]string{}
	for key, value := range v.scan(prefix, nil) {
		rows[string(key)] = string(value)
	}
	require.NoError(f.t, v.err)
	return rows
}

func listReferences(content object.Content) (references []chunk.Reference) {
	for _, stored := range content.Chunks {
		references = append(references, stored.Reference)
	}
	return references
}

// selectExtents lays references out from offset zero and returns those that overlap the given bytes.
func selectExtents(references []chunk.Reference, offset, length int64) (extents []object.Extent) {
	var extent object.Extent
	for _, reference := range references {
		extent = object.Extent{Offset: extent.GetEnd(), Reference: reference}
		if length > 0 && extent.GetEnd() > offset && extent.Offset < offset+length {
			extents = append(extents, extent)
		}
	}
	return extents
}

// requireConsistentRows checks that the chunk table holds exactly the chunks that other rows own, each owned once,
// and that the counters agree with the rows.
func (f *fixture) requireConsistentRows() {
	f.t.Helper()
	f.requireCorrectDigest()
	v := &view{reader: f.store, shard: testShard}
	expected, err := ReadState(f.store, testShard)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, f.machine.GetState())
	actual := State{Version: expected.Version, Epoch: expected.Epoch, OldestOpenEpoch: expected.OldestOpenEpoch, Split: expected.Split}
	actual.CountedObjectCount = f.requireConsistentUsage()
	f.countFeed(&actual)
	var owned []chunk.Reference
	var attempts []object.AttemptID
	addManifest := func(id uint64) {
		for part := range v.scanPartsByOffset(id, 0) {
			if part.AttemptOffset == 0 {
				attempts = append(attempts, part.Attempt)
			}
		}
	}
	for key, value := range v.scan(metastore.SpaceState.MakeGroupKey(testShard), nil) {
		switch table(key[metastore.GroupPrefixSize]) {
		case tableObject, tableHistory, tableHidden:
			row := v.decodeVersion(value)
			if owned = append(owned, row.Chunks...); row.Pin.IsMultipart {
				addManifest(row.Pin.ContentID)
			} else {
				attempts = append(attempts, object.AttemptID(row.Pin.ContentID))
			}
			if !row.IsDeleteMarker && row.HiddenUnixMilli == 0 {
				actual.ObjectCount, actual.ObjectBytes = actual.ObjectCount+1, actual.ObjectBytes+row.Size
			}
		case tableAttempt:
			attempts = append(attempts, object.AttemptID(parseNumber(key, 0)))
		case tablePart:
			var row partRow
			v.decode(value, &row)
			attempts = append(attempts, row.Attempt)
		case tableGarbage:
			var row garbageRow
			v.decode(value, &row)
			owned, attempts = append(owned, row.Chunks...), append(attempts, row.Attempts...)
			addManifest(row.ManifestID)
		}
	}
	for _, id := range attempts {
		for extent := range v.scanExtents(id, 0) {
			owned = append(owned, extent.Reference)
		}
	}
	require.NoError(f.t, v.err)
	unowned := f.readChunkTable()
	for _, reference := range owned {
		require.True(f.t, unowned[reference], "chunk %s is absent from the chunk table or has two owners", reference.ID)
		delete(unowned, reference)
		actual.ChunkCount, actual.ChunkBytes = actual.ChunkCount+1, actual.ChunkBytes+int64(reference.Size)
	}
	require.Empty(f.t, unowned)
	require.Equal(f.t, expected, actual)
}

func (f *fixture) readChunkTable() map[chunk.Reference]bool {
	references := map[chunk.Reference]bool{}
	for key, value := range f.dumpRows(MakeChunkTablePrefix(testShard)) {
		row, err := ParseChunkRow(metastore.ParseChunkID([]byte(key)), []byte(value))
		require.NoError(f.t, err)
		references[row.Reference] = true
	}
	return references
}

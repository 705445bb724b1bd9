package shard

import (
	"flag"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestMain(m *testing.M) {
	// The command line overrides these defaults.
	for name, value := range map[string]string{"rapid.checks": "20", "rapid.steps": "100"} {
		if err := flag.Set(name, value); err != nil {
			panic(err)
		}
	}
	os.Exit(m.Run())
}

type modelVersion struct {
	id             object.VersionID
	isDeleteMarker bool
	etag           string
	chunks         []chunk.Reference
	isHeld         bool
}

type modelPart struct {
	etag   string
	chunks []chunk.Reference
}

type modelUpload struct {
	key   string
	id    object.UploadID
	parts map[int]modelPart
}

// model is the reference implementation. Its exported methods are the actions of the random test.
type model struct {
	*fixture
	// replica applies the encoded commands, and is reloaded from its rows at random.
	replica *fixture
	// versions lists the versions of each key, newest first.
	versions map[string][]*modelVersion
	uploads  []*modelUpload
	// referenced follows ChunkChanges. A removed chunk stays, with the value false.
	referenced map[chunk.ID]bool
	history    []*object.Command
}

func TestRandomOperationsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fixture: newFixture(t), replica: newFixture(t), versions: map[string][]*modelVersion{}, referenced: map[chunk.ID]bool{}}
		m.onApply = m.observeEntry
		t.Repeat(rapid.StateMachineActions(m))
		m.advanceEpochs(maxRetentionEpochs)
		m.runMaintenance()
		m.advanceEpochs(OpenEpochCount)
		m.runMaintenance()
		m.Check(t)
		require.Equal(t, m.listLiveChunks(), m.readChunkTable())
		require.Empty(t, m.dumpRows(tableGarbage.makeKey(testShard)))
		require.Empty(t, m.dumpRows(tableRequest.makeKey(testShard)))
		require.Empty(t, m.dumpRows(tableCompletion.makeKey(testShard)))
		prefix := metastore.SpaceState.MakeGroupKey(testShard)
		require.Equal(t, m.dumpRows(prefix), m.replica.dumpRows(prefix))
	})
}

func (m *model) observeEntry(command *object.Command, result *object.Result, changes ChunkChanges) {
	var decoded object.Command
	require.NoError(m.t, codec.Unmarshal(codec.Marshal(command), &decoded))
	require.Equal(m.t, codec.Marshal(result), codec.Marshal(m.replica.apply(&decoded)))
	for _, reference := range changes.Added {
		_, isKnown := m.referenced[reference.ID]
		require.False(m.t, isKnown, "chunk %s was added twice", reference.ID)
		m.referenced[reference.ID] = true
	}
	for _, id := range changes.Removed {
		require.True(m.t, m.referenced[id], "chunk %s was not referenced", id)
		require.Less(m.t, id.Epoch(), m.machine.GetState().OldestOpenEpoch)
		m.referenced[id] = false
	}
	if command.RequestID != (object.RequestID{}) && isFinal(result) {
		m.history = append(m.history, command)
	}
}

func (m *model) listLiveChunks() map[chunk.Reference]bool {
	var references []chunk.Reference
	for _, versions := range m.versions {
		for _, version := range versions {
			references = append(references, version.chunks...)
		}
	}
	for _, upload := range m.uploads {
		for _, part := range upload.parts {
			references = append(references, part.chunks...)
		}
	}
	live := map[chunk.Reference]bool{}
	for _, reference := range references {
		live[reference] = true
	}
	return live
}

func (m *model) Check(t *rapid.T) {
	m.requireConsistentRows()
	for reference := range m.listLiveChunks() {
		require.True(t, m.referenced[reference.ID], "live chunk %s is not referenced", reference.ID)
	}
}

func drawKey(t *rapid.T) string {
	return rapid.SampledFrom([]string{"a", "a/b", "a\x00", "a/", "a/c/d", "a\x00\x01/b", "b\xff", "b\xff/\xff"}).Draw(t, "key")
}

func sumSizes(references []chunk.Reference) (size int64) {
	for _, reference := range references {
		size += int64(reference.Size)
	}
	return size
}

// drawContent appends a random number of batches to an attempt and returns the final batch with all references.
func (m *model) drawContent(t *rapid.T, key string) (content object.Content, references []chunk.Reference) {
	for appendCount := rapid.IntRange(0, 2).Draw(t, "appendCount"); ; appendCount-- {
		sizes := rapid.SliceOfN(rapid.SampledFrom([]int{object.MinPartSize, 1, 7}), 0, maxInlineChunks+2).Draw(t, "sizes")
		batch := m.newContent(sizes...)
		batch.Attempt, batch.Offset = content.Attempt, sumSizes(references)
		if references = append(references, listReferences(batch)...); appendCount == 0 {
			return batch, references
		}
		content.Attempt = m.run(key, object.Command{AppendChunks: &batch}).Attempt
	}
}

func (m *model) findVersion(key string, id object.VersionID) *modelVersion {
	for _, version := range m.versions[key] {
		if id == 0 || version.id == id {
			return version
		}
	}
	return nil
}

func (m *model) drawVersionID(t *rapid.T, key string) object.VersionID {
	ids := []object.VersionID{0, object.NullVersionID, 1 << 60}
	for _, version := range m.versions[key] {
		ids = append(ids, version.id)
	}
	return rapid.SampledFrom(ids).Draw(t, "versionID")
}

func (m *model) removeVersion(key string, version *modelVersion) {
	m.versions[key] = slices.DeleteFunc(m.versions[key], func(other *modelVersion) bool { return other == version })
}

// predictWrite returns the error that a new version of key must get.
func (m *model) predictWrite(key string, conditions object.Conditions) *object.Error {
	current, null := m.findVersion(key, 0), m.findVersion(key, object.NullVersionID)
	exists := current != nil && !current.isDeleteMarker
	switch {
	case conditions.IfMatch != "" && !exists:
		return object.ErrNoSuchKey
	case conditions.IfMatch != "" && conditions.IfMatch != current.etag, conditions.IfNoneMatch != "" && exists:
		return object.ErrPreconditionFailed
	case m.bucket.Versioning != cluster.VersioningEnabled && null != nil && null.isHeld:
		return object.ErrAccessDenied
	}
	return nil
}

func (m *model) addVersion(key string, version *modelVersion) {
	if m.bucket.Versioning == cluster.VersioningEnabled {
		require.Greater(m.t, version.id, object.NullVersionID)
		require.Nil(m.t, m.findVersion(key, version.id))
	} else {
		version.id = object.NullVersionID
		m.removeVersion(key, m.findVersion(key, object.NullVersionID))
	}
	m.versions[key] = slices.Insert(m.versions[key], 0, version)
}

// requireOutcome checks actual against expected, which is nil for success, and reports whether it is success.
func (m *model) requireOutcome(expected, actual *object.Error) bool {
	m.t.Helper()
	require.ErrorIs(m.t, actual.AsError(), expected.AsError())
	return expected == nil
}

func (m *model) drawConditions(t *rapid.T, key string) object.Conditions {
	choices := []object.Conditions{{}, {}, {}, {IfNoneMatch: "*"}, {IfMatch: "other"}}
	if current := m.findVersion(key, 0); current != nil {
		choices = append(choices, object.Conditions{IfMatch: current.etag})
	}
	return rapid.SampledFrom(choices).Draw(t, "conditions")
}

func (m *model) Put(t *rapid.T) {
	key := drawKey(t)
	content, references := m.drawContent(t, key)
	operation := &object.Put{Content: content, ETag: m.newETag(), Conditions: m.drawConditions(t, key)}
	operation.Attributes.Metadata.User = map[string]string{"a": "1", "b": "2", "c": "3"}
	result := m.apply(m.newCommand(key, object.Command{Put: operation}))
	if m.requireOutcome(m.predictWrite(key, operation.Conditions), result.Error) {
		m.addVersion(key, &modelVersion{id: result.VersionID, etag: operation.ETag, chunks: references})
	}
}

func (m *model) AbandonAttempt(t *rapid.T) {
	if content, _ := m.drawContent(t, drawKey(t)); rapid.Bool().Draw(t, "isAborted") {
		m.run("", object.Command{AbortAttempt: &object.AbortAttempt{Attempt: content.Attempt}})
	}
}

func (m *model) Delete(t *rapid.T) {
	items := make([]object.DeleteItem, rapid.IntRange(1, 3).Draw(t, "itemCount"))
	for index := range items {
		key := drawKey(t)
		items[index] = object.DeleteItem{Key: key, VersionID: m.drawVersionID(t, key)}
	}
	for index, result := range m.run("", object.Command{Delete: &object.Delete{Items: items}}).Deleted {
		key, id := items[index].Key, items[index].VersionID
		switch version := m.findVersion(key, id); {
		case id == 0 && m.bucket.Versioning != cluster.VersioningOff:
			if m.requireOutcome(m.predictWrite(key, object.Conditions{}), result.Error) {
				require.True(t, result.IsDeleteMarker)
				m.addVersion(key, &modelVersion{id: result.VersionID, isDeleteMarker: true})
			}
		case version != nil && version.isHeld:
			m.requireOutcome(object.ErrAccessDenied, result.Error)
		default:
			require.Equal(t, object.DeleteResult{VersionID: id, IsDeleteMarker: version != nil && version.isDeleteMarker}, result)
			m.removeVersion(key, version)
		}
	}
}

func (m *model) predictRead(version *modelVersion, id object.VersionID) *object.Error {
	switch {
	case id == 0 && (version == nil || version.isDeleteMarker):
		return object.ErrNoSuchKey
	case version == nil:
		return object.ErrNoSuchVersion
	case version.isDeleteMarker:
		return object.ErrMethodNotAllowed
	}
	return nil
}

func (m *model) SetLegalHold(t *rapid.T) {
	key := drawKey(t)
	id, hold := m.drawVersionID(t, key), rapid.SampledFrom([]object.LegalHold{object.LegalHoldOff, object.LegalHoldOn}).Draw(t, "hold")
	result := m.apply(m.newCommand(key, object.Command{UpdateVersion: &object.UpdateVersion{VersionID: id, LegalHold: hold}}))
	if version := m.findVersion(key, id); m.requireOutcome(m.predictRead(version, id), result.Error) {
		version.isHeld = hold == object.LegalHoldOn
	}
}

func (m *model) ReplaceMetadata(t *rapid.T) {
	key := drawKey(t)
	read := m.get(key, 0)
	if read.Error != nil {
		t.Skip("the key has no current version")
	}
	expected := m.predictWrite(key, object.Conditions{})
	if expected == nil && (m.bucket.Versioning == cluster.VersioningEnabled || read.Version.HasVersionID) {
		expected = object.ErrCopyRequired
	}
	operation := &object.ReplaceMetadata{Sequence: read.Version.Sequence}
	m.requireOutcome(expected, m.apply(m.newCommand(key, object.Command{ReplaceMetadata: operation})).Error)
}

func (m *model) SetVersioning(t *rapid.T) {
	m.setVersioning(rapid.SampledFrom([]cluster.Versioning{cluster.VersioningEnabled, cluster.VersioningSuspended}).Draw(t, "mode"))
}

func (m *model) PutPart(t *rapid.T) {
	index := rapid.IntRange(0, len(m.uploads)).Draw(t, "upload")
	if index == len(m.uploads) {
		key := drawKey(t)
		m.uploads = append(m.uploads, &modelUpload{key: key, id: m.createUpload(key), parts: map[int]modelPart{}})
	}
	upload := m.uploads[index]
	for _, number := range rapid.SliceOfN(rapid.IntRange(1, 4), 1, 3).Draw(t, "numbers") {
		content, references := m.drawContent(t, upload.key)
		upload.parts[number] = modelPart{m.putPart(upload.key, upload.id, number, content).ETag, references}
	}
}

func (m *model) FinishUpload(t *rapid.T) {
	if len(m.uploads) == 0 {
		t.Skip("no upload is in progress")
	}
	index := rapid.IntRange(0, len(m.uploads)-1).Draw(t, "upload")
	upload, conditions := m.uploads[index], m.drawConditions(t, m.uploads[index].key)
	expected, version := m.predictWrite(upload.key, conditions), &modelVersion{}
	var parts []object.Part
	for _, number := range slices.Sorted(maps.Keys(upload.parts)) {
		if rapid.IntRange(0, 3).Draw(t, "selection") < 3 {
			if len(parts) > 0 && parts[len(parts)-1].Size < object.MinPartSize {
				expected = object.ErrEntityTooSmall
			}
			part := upload.parts[number]
			parts = append(parts, object.Part{Number: number, ETag: part.etag, Size: sumSizes(part.chunks)})
			version.chunks = append(version.chunks, part.chunks...)
		}
	}
	if len(parts) == 0 {
		m.run(upload.key, object.Command{AbortUpload: &object.AbortUpload{UploadID: upload.id}})
	} else {
		command := m.newComplete(upload.key, upload.id, parts...)
		command.CompleteUpload.Conditions = conditions
		result := m.apply(command)
		if !m.requireOutcome(expected, result.Error) {
			return
		}
		version.id, version.etag = result.VersionID, result.ETag
		m.addVersion(upload.key, version)
	}
	m.uploads = slices.Delete(m.uploads, index, index+1)
}

func (m *model) DeliverDuplicate(t *rapid.T) {
	if len(m.history) == 0 {
		t.Skip("no request was applied")
	}
	result := m.apply(m.history[len(m.history)-1-rapid.IntRange(0, len(m.history)-1).Draw(t, "age")])
	require.True(t, result.IsRepeated || result.Error.Is(object.ErrRequestEpoch))
}

func (m *model) RunMaintenance(t *rapid.T) {
	m.advanceEpochs(rapid.IntRange(0, 3).Draw(t, "epochCount"))
	m.now = m.now.Add(time.Duration(rapid.IntRange(-90, 90).Draw(t, "seconds")) * time.Second)
	m.runMaintenance()
	m.replica.machine = NewMachine(testShard)
	require.NoError(t, m.replica.machine.Load(m.replica.store))
}

func (m *model) Get(t *rapid.T) {
	key := drawKey(t)
	id := m.drawVersionID(t, key)
	version, result := m.findVersion(key, id), m.get(key, id)
	if !m.requireOutcome(m.predictRead(version, id), result.Error) {
		return
	}
	size := sumSizes(version.chunks)
	require.Equal(t, []any{version.id, version.etag, size}, []any{result.Version.GetVersionID(), result.Version.ETag, result.Length})
	require.Equal(t, selectExtents(version.chunks, 0, size), result.Extents)
	if size > 0 {
		// Ranges start and end next to chunk boundaries.
		drawOffset := func() int64 {
			boundary := rapid.SampledFrom(result.Extents).Draw(t, "extent").Offset
			return min(max(boundary+rapid.Int64Range(-1, 1).Draw(t, "delta"), 0), size-1)
		}
		first := drawOffset()
		last := max(first, drawOffset())
		result = m.query(key, object.Query{Get: &object.GetQuery{VersionID: id, Range: &object.Range{First: first, Last: last}}})
		require.Equal(t, selectExtents(version.chunks, first, last-first+1), result.Extents)
	}
}

// listedItem is what the model predicts of a ListEntry.
type listedItem struct {
	marker                 object.Marker
	isPrefix, isNoncurrent bool
}

func (m *model) listItems(kind object.ListKind) (items []listedItem) {
	for key, versions := range m.versions {
		for index, version := range versions {
			if kind == object.ListVersions || (kind == object.ListObjects && index == 0 && !version.isDeleteMarker) {
				items = append(items, listedItem{marker: object.Marker{Key: key, VersionID: version.id}, isNoncurrent: index > 0})
			}
		}
	}
	for _, upload := range m.uploads {
		if kind == object.ListUploads {
			items = append(items, listedItem{marker: object.Marker{Key: upload.key, UploadID: upload.id}})
		}
	}
	slices.SortStableFunc(items, func(left, right listedItem) int { return strings.Compare(left.marker.Key, right.marker.Key) })
	return items
}

func (m *model) List(t *rapid.T) {
	query := object.ListQuery{
		Prefix:    rapid.SampledFrom([]string{"", "a", "a/", "a\x00", "b\xff"}).Draw(t, "prefix"),
		Delimiter: rapid.SampledFrom([]string{"", "/", "\x00", "/c", "\xff"}).Draw(t, "delimiter"),
		After:     object.Marker{Key: rapid.SampledFrom([]string{"", "a", "a/b", "a\x00", "b"}).Draw(t, "after")},
		Limit:     rapid.IntRange(1, 4).Draw(t, "limit"),
	}
	for _, query.Kind = range []object.ListKind{object.ListObjects, object.ListVersions, object.ListUploads} {
		var expected, actual []listedItem
		for _, item := range m.listItems(query.Kind) {
			rest, hasPrefix := strings.CutPrefix(item.marker.Key, query.Prefix)
			if index := strings.Index(rest, query.Delimiter); query.Delimiter != "" && index >= 0 {
				item = listedItem{marker: object.Marker{Key: query.Prefix + rest[:index] + query.Delimiter}, isPrefix: true}
			}
			if hasPrefix && item.marker.Key > query.After.Key && !slices.Contains(expected, item) {
				expected = append(expected, item)
			}
		}
		for _, entry := range m.listAll(query) {
			marker := entry.GetMarker()
			if marker.VersionID != 0 {
				marker.VersionID = entry.Version.GetVersionID()
			}
			actual = append(actual, listedItem{marker, entry.IsPrefix, entry.Version.IsNoncurrent})
		}
		require.Equal(t, expected, actual)
	}
}

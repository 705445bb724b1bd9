package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestRetentionProtectsVersion(t *testing.T) {
	for _, mode := range []cluster.RetentionMode{cluster.RetentionGovernance, cluster.RetentionCompliance} {
		for _, bypasses := range []bool{false, true} {
			f := newFixture(t)
			f.setVersioning(cluster.VersioningEnabled)
			id, until := f.put("key", 1).VersionID, f.now.Add(time.Hour)
			setRetention := func(retention object.Retention) *object.Error {
				operation := &object.UpdateVersion{VersionID: id, Retention: &retention, BypassesGovernance: bypasses}
				return f.apply(f.newCommand("key", object.Command{UpdateVersion: operation})).Error
			}
			deleteVersion := func() *object.Error {
				operation := &object.Delete{Items: []object.DeleteItem{{Key: "key", VersionID: id}}, BypassesGovernance: bypasses}
				return f.run("", object.Command{Delete: operation}).Deleted[0].Error
			}
			require.Nil(t, setRetention(object.Retention{Mode: mode, UntilUnixMilli: until.UnixMilli() - 1}))
			require.Nil(t, setRetention(object.Retention{Mode: mode, UntilUnixMilli: until.UnixMilli()}))
			require.Nil(t, f.delete("key", 0).Error, "a delete marker is allowed")
			if isProtected := mode == cluster.RetentionCompliance || !bypasses; isProtected {
				require.Equal(t, errLocked, setRetention(object.Retention{Mode: mode, UntilUnixMilli: until.UnixMilli() - 1}))
				require.Equal(t, errLocked, setRetention(object.Retention{}))
				require.Equal(t, errLocked, deleteVersion())
				f.now = until
			}
			require.Nil(t, deleteVersion())
			require.ErrorIs(t, f.get("key", id).Error, object.ErrNoSuchVersion)
		}
	}
}

func TestConditionalDelete(t *testing.T) {
	f := newFixture(t)
	put := f.newPut("key", 3)
	second := f.requireSuccess(put).ModifiedUnixMilli / 1000
	matching := object.Conditions{IfMatch: `"` + put.Put.ETag + `"`, IfMatchSize: new(int64(3)), IfMatchModifiedUnixSecond: &second}
	results := f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{
		{Key: "key", Conditions: object.Conditions{IfMatch: "other"}},
		{Key: "key", Conditions: object.Conditions{IfMatchSize: new(int64(0))}},
		{Key: "key", Conditions: object.Conditions{IfMatchModifiedUnixSecond: new(second + 1)}},
		{Key: "key", Conditions: matching},
		{Key: "key", Conditions: object.Conditions{IfMatch: "other"}},
	}}}).Deleted
	failed := object.DeleteResult{Error: object.ErrPreconditionFailed}
	require.Equal(t, []object.DeleteResult{failed, failed, failed, {}, {}}, results)
	require.ErrorIs(t, f.get("key", 0).Error, object.ErrNoSuchKey)

	f.setVersioning(cluster.VersioningEnabled)
	f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "key", Conditions: matching}}}})
	require.Empty(t, f.listAll(object.ListQuery{Kind: object.ListVersions, Limit: 1}))
}

func TestDeleteIfMatchFailsOnADeleteMarkerFromVersion2(t *testing.T) {
	for version, expected := range map[uint32]*object.Error{1: nil, cluster.Version2: object.ErrPreconditionFailed} {
		f := newFixture(t)
		f.version = version
		f.setVersioning(cluster.VersioningEnabled)
		f.put("key", 1)
		item := object.DeleteItem{Key: "key", Conditions: object.Conditions{IfMatch: "*"}}
		results := f.run("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{item, item}}}).Deleted
		require.True(t, results[0].IsDeleteMarker)
		require.Equal(t, expected, results[1].Error)
		require.Equal(t, expected != nil, f.get("key", 0).Version.GetVersionID() == results[0].VersionID)
	}
}

func TestReplaceMetadataKeepsChunksOfTheVersionThatWasRead(t *testing.T) {
	f := newFixture(t)
	f.put("key", 1, 2)
	before := f.get("key", 0)
	attributes := object.Attributes{Metadata: object.Metadata{ContentType: "image/png"}}
	operation := object.Command{ReplaceMetadata: &object.ReplaceMetadata{Sequence: before.Version.Sequence, Attributes: attributes}}
	require.Equal(t, before.Version.ETag, f.run("key", operation).ETag)
	f.requireFailure(f.newCommand("key", operation), object.ErrVersionChanged)
	f.advanceEpochs(OpenEpochCount)
	f.runMaintenance()
	f.requireConsistentRows()
	after := f.get("key", 0)
	require.Equal(t, attributes, after.Version.Attributes)
	require.Equal(t, before.Extents, after.Extents)
}

func TestVersionListingSurvivesDeletionOfItsMarker(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	oldest := f.put("key", 1).VersionID
	f.setVersioning(cluster.VersioningSuspended)
	f.put("key", 1)
	f.setVersioning(cluster.VersioningEnabled)
	newest := f.put("key", 1).VersionID
	retained := f.put("key", 1).VersionID

	query := object.ListQuery{Kind: object.ListVersions, Limit: 1}
	for _, expected := range []object.VersionID{retained, newest, object.NullVersionID, oldest} {
		entries := f.query("", object.Query{List: &query}).Entries
		require.Len(t, entries, 1)
		query.After = entries[0].GetMarker()
		require.Equal(t, expected, entries[0].Version.GetVersionID())
		if expected != retained {
			f.delete("key", expected)
		}
	}
}

func TestLiteralNullMarkerRepeatsNoVersionAfterItsDeletion(t *testing.T) {
	// Each character is one version of the key, newest first: v has a version ID, and n is the null version.
	for _, layout := range []string{"n", "vn", "nv", "vvnvv"} {
		t.Run(layout, func(t *testing.T) {
			f := newFixture(t)
			for _, kind := range slices.Backward([]byte(layout)) {
				f.setVersioning(map[byte]cluster.Versioning{'v': cluster.VersioningEnabled, 'n': cluster.VersioningSuspended}[kind])
				f.put("key", 1)
			}
			f.put("later", 1)
			entries := f.listAll(object.ListQuery{Kind: object.ListVersions, Limit: 2})
			listAfterNull := func() (sequences []object.Sequence) {
				query := object.ListQuery{Kind: object.ListVersions, Limit: 2, After: object.Marker{Key: "key", VersionID: object.NullVersionID}}
				for _, entry := range f.listAll(query) {
					sequences = append(sequences, entry.Version.Sequence)
				}
				return sequences
			}
			expected := listAfterNull()
			require.Len(t, expected, len(layout)-strings.Index(layout, "n"))
			f.delete("key", object.NullVersionID)
			require.Equal(t, expected, listAfterNull())
			require.ErrorIs(t, f.get("key", object.NullVersionID).Error, object.ErrNoSuchVersion)

			for _, entry := range entries {
				f.delete(entry.Key, entry.Version.GetVersionID())
			}
			require.Empty(t, f.dumpRows(tableNull.makeKey(testShard)))
		})
	}
}

func TestPutGetsItsReservedIDOrIsRefused(t *testing.T) {
	f := newFixture(t)
	reserveID := func() object.VersionID {
		return f.run("key", object.Command{ReserveVersion: &object.ReserveVersion{}}).VersionID
	}
	newPut := func(id object.VersionID) *object.Command {
		command := f.newPut("key", 1)
		command.Put.ReservedID = id
		return command
	}
	require.Zero(t, reserveID(), "versioning is off")
	f.setVersioning(cluster.VersioningEnabled)
	older, newer := reserveID(), reserveID()
	f.put("other", 1)
	require.Equal(t, newer, f.requireSuccess(newPut(newer)).VersionID)
	for _, id := range []object.VersionID{older, newer, 1 << 62} {
		f.requireFailure(newPut(id), object.ErrVersionChanged)
	}
	id := reserveID()
	f.setVersioning(cluster.VersioningSuspended)
	f.requireFailure(newPut(id), object.ErrVersionChanged)
}

func TestWriteOffRemovesTheOwnerOfAChunk(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	intact := f.put("key", 1).VersionID
	inline, paged := f.newPut("key", 1), f.newPut("key", 1, 1, 1, 1, 1, 1, 1, 1, 1)
	inline.Put.Attributes.Lock.LegalHold = object.LegalHoldOn
	f.requireSuccess(inline)
	f.requireSuccess(paged)
	completed, pending := f.newContent(1), f.newContent(1)
	id := f.createUpload("key")
	f.requireSuccess(f.newComplete("key", id, f.putPart("key", id, 1, completed)))
	f.createUpload("key")
	f.putPart("key", f.createUpload("key"), 1, pending)

	for _, content := range []object.Content{inline.Put.Content, completed, pending, paged.Put.Content} {
		query := object.Query{ChunkOwner: &content.Chunks[0].Reference.ID}
		f.run("", object.Command{WriteOff: f.query("", query).ChunkOwner})
		require.ErrorIs(t, f.query("", query).Error, object.ErrNoSuchKey)
		require.False(t, f.machine.GetState().IsEpochOpen(query.ChunkOwner.Epoch()), "a collected chunk could be referenced again")
	}
	f.requireConsistentRows()
	require.EqualValues(t, 1, f.machine.GetState().ChunkCount)
	require.Equal(t, intact, f.get("key", 0).Version.GetVersionID())
	require.Len(t, f.listAll(object.ListQuery{Kind: object.ListUploads, Limit: 10}), 1)
}

// A recovery continues from an earlier log index, in a later membership generation.
func TestSequencesOfLostEntriesAreNotReused(t *testing.T) {
	lost, recovered := newFixture(t), newFixture(t)
	lost.index = 1 << 20
	recovered.membership.Generation++
	var sequences []object.Sequence
	for _, f := range []*fixture{lost, recovered} {
		result := f.apply(f.newCommand("key", object.Command{AppendChunks: new(f.newContent(1))}))
		require.Nil(t, result.Error)
		sequences = append(sequences, object.Sequence(result.Attempt))
	}
	require.Greater(t, sequences[1], sequences[0])
}

package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// populate gives the shard rows in every table, and returns commands that are valid in the resulting state.
func (f *fixture) populate() []*object.Command {
	f.put("key", 1)
	f.put("key", 2)
	null := f.get("key", 0).Version
	f.setVersioning(cluster.VersioningEnabled)
	f.putMultipart("key", 2)
	f.delete("a/b", 0)
	content, id := f.newContent(3), f.createUpload("key")
	part := f.putPart("key", id, 1, f.newContent(4))
	attempt := f.run("key", object.Command{AppendChunks: &content}).Attempt
	f.advanceEpochs(OpenEpochCount)
	content = f.newContent(5)
	content.Attempt, content.Offset = attempt, 3
	commands := []*object.Command{f.newPut("key", 1), f.newComplete("key", id, part), f.newSeal(2)}
	for _, command := range []object.Command{
		{AppendChunks: &content},
		{PutPart: &object.PutPart{UploadID: id, Number: 1, Content: content}},
		{AbortAttempt: &object.AbortAttempt{Attempt: attempt}},
		{AbortUpload: &object.AbortUpload{UploadID: id}},
		{CreateUpload: &object.CreateUpload{ChecksumAlgorithm: object.ChecksumCRC32, IsFullObjectChecksum: true}},
		{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "key"}, {Key: "key", VersionID: object.NullVersionID}}}},
		{ReplaceMetadata: &object.ReplaceMetadata{Sequence: null.Sequence}},
		{UpdateVersion: &object.UpdateVersion{Retention: &object.Retention{Mode: cluster.RetentionCompliance}}},
		{WriteOff: &object.ChunkOwner{Bucket: f.bucket.ID, Key: "key", Sequence: null.Sequence}},
		{Expire: &object.Expire{Versions: []object.ExpiredVersion{{Key: "key", Sequence: null.Sequence, Revision: 1}}}},
		{ExpireAttempts: &object.ExpireAttempts{Attempts: []object.AttemptID{attempt}}},
		{CollectGarbage: &object.CollectGarbage{}},
		{ReserveVersion: &object.ReserveVersion{}},
	} {
		commands = append(commands, f.newCommand("key", command))
	}
	return commands
}

func FuzzApply(fuzz *testing.F) {
	commands := newFixture(fuzz).populate()
	for index, command := range commands {
		fuzz.Add(codec.Marshal(command), codec.Marshal(commands[(index+1)%len(commands)]))
	}
	fuzz.Fuzz(func(t *testing.T, first, second []byte) {
		var commands [2]object.Command
		if codec.Unmarshal(first, &commands[0]) != nil || codec.Unmarshal(second, &commands[1]) != nil {
			return
		}
		f := newFixture(t)
		f.populate()
		f.apply(&commands[0])
		f.apply(&commands[1])
		f.requireConsistentRows()
	})
}

func FuzzQuery(fuzz *testing.F) {
	f := newFixture(fuzz)
	f.populate()
	read := f.get("key", 0)
	for _, query := range []object.Query{
		{Get: &object.GetQuery{Range: &object.Range{First: 1, Last: -1}}},
		{Get: &object.GetQuery{PartNumber: 2, VersionID: object.NullVersionID}},
		{Extents: &object.ExtentsQuery{Pin: read.Pin, Offset: 1, Length: read.Length - 1}},
		{List: &object.ListQuery{Kind: object.ListVersions, Delimiter: "/", Prefix: "a", After: object.Marker{Key: "a", VersionID: 1}, Limit: 2}},
		{Parts: &object.PartsQuery{AfterNumber: 1, Limit: 1}},
		{ChunkOwner: &read.Extents[0].Reference.ID},
	} {
		query.Bucket, query.Key = f.bucket.ID, "key"
		fuzz.Add(codec.Marshal(query))
	}
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var query object.Query
		if codec.Unmarshal(encoded, &query) == nil {
			result, err := Query(f.store, testShard, &query)
			require.NoError(t, err)
			require.NotNil(t, result)
		}
	})
}

func FuzzParseChunkRow(fuzz *testing.F) {
	fuzz.Add((&ChunkRow{Reference: chunk.Reference{Size: 1}, Bucket: 2, Key: "key", attempt: 3}).encodeValue())
	fuzz.Add([]byte("short"))
	fuzz.Fuzz(func(t *testing.T, value []byte) {
		if row, err := ParseChunkRow(chunk.ID{}, value); err == nil {
			require.Equal(t, value, row.encodeValue())
		}
	})
}

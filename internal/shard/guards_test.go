package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// forEachChunkCommand runs test for each operation that references chunks.
func forEachChunkCommand(t *testing.T, test func(t *testing.T, f *fixture, newCommand func(object.Content) *object.Command)) {
	for operation, build := range map[string]func(object.UploadID, object.Content) object.Command{
		"Put": func(_ object.UploadID, content object.Content) object.Command {
			return object.Command{Put: &object.Put{Content: content}}
		},
		"PutPart": func(id object.UploadID, content object.Content) object.Command {
			return object.Command{PutPart: &object.PutPart{UploadID: id, Number: 1, Content: content}}
		},
		"AppendChunks": func(_ object.UploadID, content object.Content) object.Command {
			return object.Command{AppendChunks: &content}
		},
	} {
		t.Run(operation, func(t *testing.T) {
			f := newFixture(t)
			id := f.createUpload("key")
			test(t, f, func(content object.Content) *object.Command { return f.newCommand("key", build(id, content)) })
			f.requireConsistentRows()
		})
	}
}

func TestChunkNeedsReceiptsFromBothVoterSets(t *testing.T) {
	forEachChunkCommand(t, func(t *testing.T, f *fixture, newCommand func(object.Content) *object.Command) {
		content, old, added := f.newContent(1, 1), f.membership.Voters, cluster.NewReplicaID(4, 2)
		f.membership = cluster.Membership{Generation: 3, OutgoingVoters: old, Voters: []cluster.ReplicaID{old[0], old[1], added}}
		command := newCommand(content)
		for _, receipts := range [][]cluster.ReplicaID{nil, {old[0], old[0]}, {old[0], old[2]}, {old[0], added}} {
			content.Chunks[1].Receipts = receipts
			f.requireFailure(command, object.ErrNoReceiptQuorum)
		}
		content.Chunks[1].Receipts = []cluster.ReplicaID{old[0], old[2], added}
		require.False(t, f.requireSuccess(command).IsRepeated)
		require.EqualValues(t, 2, f.machine.GetState().ChunkCount)
	})
}

func TestChunkNeedsOpenEpoch(t *testing.T) {
	forEachChunkCommand(t, func(t *testing.T, f *fixture, newCommand func(object.Content) *object.Command) {
		f.advanceEpochs(10)
		content := f.newContent(1, 1)
		command := newCommand(content)
		for _, epoch := range []chunk.Epoch{5, 11} {
			content.Chunks[1].Reference.ID = chunk.NewID(epoch, 0, 0)
			f.requireFailure(command, object.ErrChunkEpoch)
		}
		content.Chunks[1].Reference.ID = chunk.NewID(6, 0, 0)
		require.False(t, f.requireSuccess(command).IsRepeated)
	})
}

func TestChunkIsReferencedOnce(t *testing.T) {
	forEachChunkCommand(t, func(t *testing.T, f *fixture, newCommand func(object.Content) *object.Command) {
		content := f.newContent(1)
		f.requireFailure(newCommand(object.Content{Chunks: append(content.Chunks, content.Chunks...)}), object.ErrChunkReferenced)
		f.advanceEpochs(1)
		content = f.newContent(1)
		f.advanceEpochs(1)
		f.requireSuccess(newCommand(content))
		f.requireFailure(newCommand(content), object.ErrChunkReferenced)
		require.NoError(t, f.machine.Load(f.store))
		f.requireFailure(newCommand(content), object.ErrChunkReferenced)
	})
}

func TestAdvanceEpochIgnoresDuplicate(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.requireSuccess(&object.Command{AdvanceEpoch: &object.AdvanceEpoch{From: 0}})
	}
	require.EqualValues(t, 1, f.machine.GetState().Epoch)
}

func TestLateDuplicateDoesNotDeleteNewerVersion(t *testing.T) {
	f := newFixture(t)
	deletion := f.newCommand("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "key"}}}})
	f.requireSuccess(deletion)
	f.put("key", 1)
	f.advanceEpochs(OpenEpochCount - 1)
	require.True(t, f.requireSuccess(deletion).IsRepeated)
	f.advanceEpochs(1)
	f.requireFailure(deletion, object.ErrRequestEpoch)
	deletion.Epoch = OpenEpochCount + 1
	f.requireFailure(deletion, object.ErrRequestEpoch)
	require.Nil(t, f.get("key", 0).Error)
}

func TestDerivedRequestIsFoundInEveryOpenEpoch(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	first := f.newPut("key", 1)
	first.IsRequestIDDerived, first.Put.Conditions.IfNoneMatch = true, "*"
	expected := *f.requireSuccess(first)
	expected.IsRepeated = true
	f.advanceEpochs(OpenEpochCount - 1)

	content := f.newContent(5)
	attempt := f.run("key", object.Command{AppendChunks: &content}).Attempt
	retry := f.newCommand("key", object.Command{Put: &object.Put{Content: object.Content{Attempt: attempt, Offset: 5}}})
	retry.RequestID, retry.IsRequestIDDerived = first.RequestID, true
	require.Equal(t, &expected, f.apply(retry))
	require.Empty(t, f.dumpRows(tableAttempt.makeKey(testShard)), "the attempt of the retry is released")
	f.requireConsistentRows()
}

func TestRepeatedAppendKeepsItsAttempt(t *testing.T) {
	f := newFixture(t)
	attempt := f.run("key", object.Command{AppendChunks: &object.Content{}}).Attempt
	command := f.newCommand("key", object.Command{AppendChunks: &object.Content{Attempt: attempt}})
	f.requireSuccess(command)
	require.True(t, f.requireSuccess(command).IsRepeated)
	f.run("key", object.Command{Put: &object.Put{Content: object.Content{Attempt: attempt}}})
}

func TestFailedConditionIsRemembered(t *testing.T) {
	f := newFixture(t)
	f.put("key", 1)
	command := f.newPut("key", 1)
	command.Put.Conditions.IfNoneMatch = "*"
	f.requireFailure(command, object.ErrPreconditionFailed)
	f.delete("key", 0)
	f.requireFailure(command, object.ErrPreconditionFailed)
}

func TestAttemptAcceptsOnlyItsNextBytes(t *testing.T) {
	f := newFixture(t)
	first := f.newContent(5)
	attempt := f.run("key", object.Command{AppendChunks: &first}).Attempt
	newFinalPut := func(key string, offset int64) *object.Command {
		command := f.newPut(key, 3)
		command.Put.Content.Attempt, command.Put.Content.Offset = attempt, offset
		return command
	}
	f.requireFailure(newFinalPut("other", 5), object.ErrNoSuchAttempt)
	f.requireSuccess(newFinalPut("key", 5))
	f.requireFailure(newFinalPut("key", 5), object.ErrNoSuchAttempt)
	f.run("", object.Command{AbortAttempt: &object.AbortAttempt{Attempt: attempt}})

	second := f.newContent(5)
	attempt = f.run("key", object.Command{AppendChunks: &second}).Attempt
	f.requireFailure(newFinalPut("key", 6), object.ErrInvalidArgument)
	f.advanceEpochs(OpenEpochCount)
	f.runMaintenance()
	require.Len(t, f.get("key", 0).Extents, 2)
	require.EqualValues(t, 8, f.machine.GetState().ChunkBytes)
}

func (f *fixture) newSeal(attempt uint64) *object.Command {
	return f.newCommand("", object.Command{SealBucket: &object.SealBucket{Attempt: attempt, MapVersion: f.clusterMap.Version}})
}

func (f *fixture) unseal(attempt uint64) {
	f.run("", object.Command{UnsealBucket: &object.UnsealBucket{Attempt: attempt}})
}

func TestSealNeedsEmptyBucket(t *testing.T) {
	f := newFixture(t)
	f.put("key", 1)
	f.requireFailure(f.newSeal(2), object.ErrBucketNotEmpty)
	f.setVersioning(cluster.VersioningEnabled)
	marker := f.delete("key", 0)
	f.delete("key", object.NullVersionID)
	f.requireFailure(f.newSeal(3), object.ErrBucketNotEmpty)
	f.delete("key", marker.VersionID)
	f.requireSuccess(f.newSeal(4))
}

func TestSealRefusesWritesUntilItsAttemptIsUndone(t *testing.T) {
	f := newFixture(t)
	f.unseal(2)
	f.requireFailure(f.newSeal(2), object.ErrStaleCommand)
	f.createUpload("key")

	f.requireSuccess(f.newSeal(4))
	f.unseal(3)
	require.NoError(t, f.machine.Load(f.store))
	put := f.newPut("key", 1)
	f.requireFailure(put, object.ErrBucketSealed)
	f.requireFailure(f.newCommand("", object.Command{Delete: &object.Delete{}}), object.ErrBucketSealed)
	f.unseal(4)
	f.requireSuccess(put)
}

func TestNewestBucketRevisionDecidesVersioning(t *testing.T) {
	f := newFixture(t)
	oldPut := f.newPut("key", 1)
	f.setVersioning(cluster.VersioningSuspended)
	suspendedPut := f.newPut("key", 1)
	f.bucket.PendingVersioning, f.bucket.Revision = cluster.VersioningEnabled, f.bucket.Revision+1
	f.put("other", 1)
	require.NotZero(t, f.requireSuccess(oldPut).VersionID)
	require.NotZero(t, f.requireSuccess(suspendedPut).VersionID)
}

func TestDeliveredRevisionRefusesOlderCommandsButKeepsTheirResults(t *testing.T) {
	f := newFixture(t)
	applied, stale := f.newPut("applied", 1), f.newPut("stale", 1)
	f.requireSuccess(applied)
	f.setVersioning(cluster.VersioningEnabled)
	f.run("", object.Command{SyncBucket: &object.SyncBucket{}})
	require.True(t, f.requireSuccess(applied).IsRepeated)
	require.ErrorIs(t, f.apply(stale).Error, object.ErrStaleBucket)
	stale.SetBucket(f.bucket)
	require.NotZero(t, f.requireSuccess(stale).VersionID)
}

func TestDeliveredRevisionRefusesOlderQueries(t *testing.T) {
	f := newFixture(t)
	f.put("key", 1)
	staleRevision := f.bucket.Revision
	f.setVersioning(cluster.VersioningEnabled)
	f.run("", object.Command{SyncBucket: &object.SyncBucket{}})
	require.ErrorIs(t, f.query("key", object.Query{BucketRevision: staleRevision, Get: &object.GetQuery{}}).Error.AsError(), object.ErrStaleBucket)
	require.Nil(t, f.query("key", object.Query{BucketRevision: f.bucket.Revision, Get: &object.GetQuery{}}).Error)
}

func TestModificationTimeNeverDecreases(t *testing.T) {
	f := newFixture(t)
	expected := f.put("key", 1).ModifiedUnixMilli
	f.now = f.now.Add(-time.Minute)
	require.Equal(t, expected, f.put("key", 1).ModifiedUnixMilli)
	f.delete("key", 0)
	f.advanceEpochs(1)
	require.Equal(t, expected, f.put("key", 1).ModifiedUnixMilli)
}

func TestWrongClockDoesNotPostdateOtherKeys(t *testing.T) {
	f := newFixture(t)
	wrong := f.newPut("key", 1)
	wrong.UnixMilli = f.now.AddDate(50, 0, 0).UnixMilli()
	f.requireSuccess(wrong)
	f.delete("key", 0)
	f.advanceEpochs(1)
	f.now = f.now.Add(maxClockSkew)
	require.Equal(t, f.now.UnixMilli(), f.put("other", 1).ModifiedUnixMilli)
}

func TestCorruptRowIsAnErrorAndNotAnAbsentKey(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.store.Set(tableObject.makeNameKey(testShard, name{f.bucket.ID, "key"}), []byte{0xff}, nil))
	for _, query := range []object.Query{{Get: &object.GetQuery{}}, {List: &object.ListQuery{}}} {
		query.Bucket, query.Key = f.bucket.ID, "key"
		_, err := Query(f.store, testShard, &query)
		require.Error(t, err)
	}
	batch := f.store.NewIndexedBatch()
	defer batch.Close()
	_, _, err := f.machine.Apply(batch, 1, f.membership, f.newPut("key", 1))
	require.Error(t, err)
	require.Zero(t, f.machine.GetState())
}

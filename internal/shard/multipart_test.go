package shard

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestCompleteUploadChecksListedParts(t *testing.T) {
	f := newFixture(t)
	id := f.createUpload("key")
	replaced := f.putPart("key", id, 2, f.newContent(object.MinPartSize))
	small := f.putPart("key", id, 1, f.newContent(object.MinPartSize-1))
	large := f.putPart("key", id, 2, f.newContent(object.MinPartSize))
	last := f.putPart("key", id, 9, f.newContent())
	wrongChecksum := large
	wrongChecksum.Checksum = object.Checksum{Algorithm: object.ChecksumCRC32, Value: []byte{1, 2, 3, 4}}

	f.requireFailure(f.newComplete("key", id), object.ErrInvalidRequest)
	f.requireFailure(f.newComplete("key", id, last, large), object.ErrInvalidPartOrder)
	f.requireFailure(f.newComplete("key", id, large, large), object.ErrInvalidPartOrder)
	f.requireFailure(f.newComplete("key", id, replaced, last), object.ErrInvalidPart)
	f.requireFailure(f.newComplete("key", id, wrongChecksum), object.ErrInvalidPart)
	f.requireFailure(f.newComplete("key", id, large, object.Part{Number: 3, ETag: last.ETag}), object.ErrInvalidPart)
	f.requireFailure(f.newComplete("key", id, small, large), object.ErrEntityTooSmall)
	f.requireFailure(f.newComplete("other", id, large), object.ErrNoSuchUpload)
	command := f.newComplete("key", id, large, last)
	command.CompleteUpload.ExpectedSize = new(int64(0))
	f.requireFailure(command, object.ErrInvalidRequest)

	page := f.query("key", object.Query{Parts: &object.PartsQuery{UploadID: id, AfterNumber: 1, Limit: 1}})
	require.True(t, page.IsTruncated)
	require.Equal(t, []object.Part{{Number: 2, Size: object.MinPartSize, ETag: large.ETag, ModifiedUnixMilli: f.now.UnixMilli()}}, page.Parts)
	large.ETag = `"` + large.ETag + `"`
	require.EqualValues(t, object.MinPartSize, f.requireSuccess(f.newComplete("key", id, large, last)).Size)
}

func TestCompletedUploadIsFinal(t *testing.T) {
	f := newFixture(t)
	f.setVersioning(cluster.VersioningEnabled)
	id := f.createUpload("key")
	part, unlisted := f.putPart("key", id, 1, f.newContent(3)), f.putPart("key", id, 2, f.newContent(4))
	expected := f.requireSuccess(f.newComplete("key", id, part))

	f.requireFailure(f.newCommand("key", object.Command{AbortUpload: &object.AbortUpload{UploadID: id}}), object.ErrNoSuchUpload)
	f.requireFailure(f.newCommand("key", object.Command{PutPart: &object.PutPart{UploadID: id, Number: 1}}), object.ErrNoSuchUpload)
	f.requireFailure(f.newComplete("key", id, unlisted), object.ErrNoSuchUpload)
	f.advanceEpochs(OpenEpochCount)
	f.runMaintenance()
	require.Equal(t, expected, f.apply(f.newComplete("key", id, part)))
	require.EqualValues(t, 1, f.machine.GetState().ObjectCount)
	require.EqualValues(t, 3, f.machine.GetState().ChunkBytes)
}

func TestCompleteUploadVerifiesChecksumAndSetsDefaultRetention(t *testing.T) {
	f := newFixture(t)
	computeChecksum := func(data []byte) object.Checksum {
		digest := crc32.NewIEEE()
		digest.Write(data)
		return object.Checksum{Algorithm: object.ChecksumCRC32, Value: digest.Sum(nil)}
	}
	data := append(make([]byte, object.MinPartSize), "tail"...)
	create := &object.CreateUpload{ChecksumAlgorithm: object.ChecksumCRC32, IsFullObjectChecksum: true}
	id := f.run("key", object.Command{CreateUpload: create}).Upload.ID
	var parts []object.Part
	for body := range slices.Chunk(data, object.MinPartSize) {
		parts = append(parts, object.Part{Number: len(parts) + 1})
		operation := &object.PutPart{UploadID: id, Number: len(parts), Content: f.newContent(len(body))}
		operation.Checksum.Algorithm = object.ChecksumSHA1
		f.requireFailure(f.newCommand("key", object.Command{PutPart: operation}), object.ErrInvalidRequest)
		operation.Checksum = computeChecksum(body)
		f.run("key", object.Command{PutPart: operation})
	}
	retention := object.Retention{Mode: cluster.RetentionGovernance, UntilUnixMilli: 1}
	operation := &object.CompleteUpload{UploadID: id, Parts: parts, ExpectedChecksum: computeChecksum(nil), DefaultRetention: retention}
	f.requireFailure(f.newCommand("key", object.Command{CompleteUpload: operation}), object.ErrBadDigest)
	operation.ExpectedChecksum = computeChecksum(data)
	f.run("key", object.Command{CompleteUpload: operation})
	version := f.get("key", 0).Version
	require.Equal(t, computeChecksum(data), version.Checksum)
	require.Equal(t, retention, version.Attributes.Lock.Retention)
}

// putMultipart stores an object whose parts have the odd numbers and two chunks each.
func (f *fixture) putMultipart(key string, partCount int) (references []chunk.Reference) {
	id := f.createUpload(key)
	var parts []object.Part
	for index := range partCount {
		content := f.newContent(object.MinPartSize, index+1)
		parts, references = append(parts, f.putPart(key, id, 2*index+1, content)), append(references, listReferences(content)...)
	}
	f.requireSuccess(f.newComplete(key, id, parts...))
	return references
}

// putLarge stores an object of batchCount full batches of chunks.
func (f *fixture) putLarge(key string, batchCount int) (references []chunk.Reference) {
	var attempt object.AttemptID
	for range batchCount {
		content := f.newContent(slices.Repeat([]int{1 << 20}, object.MaxChunksPerCommand)...)
		content.Attempt, content.Offset = attempt, sumSizes(references)
		attempt, references = f.run(key, object.Command{AppendChunks: &content}).Attempt, append(references, listReferences(content)...)
	}
	f.run(key, object.Command{Put: &object.Put{Content: object.Content{Attempt: attempt, Offset: sumSizes(references)}}})
	return references
}

func TestPartsOfVersionAreNumberedAcrossManifestPages(t *testing.T) {
	f := newFixture(t)
	const partCount = 2*manifestPageSize + 1
	references := f.putMultipart("key", partCount)
	for number := 1; number <= partCount; number++ {
		result := f.query("key", object.Query{Get: &object.GetQuery{PartNumber: number}})
		offset, size := sumSizes(references[:2*number-2]), int64(object.MinPartSize+number)
		require.Equal(t, []int64{offset, size}, []int64{result.Offset, result.Length})
		require.Equal(t, selectExtents(references, offset, size), result.Extents)
		page := f.query("key", object.Query{Parts: &object.PartsQuery{AfterNumber: number - 1, Limit: 1}})
		require.Equal(t, []object.Part{{Number: number, Size: size}}, page.Parts)
		require.Equal(t, number < partCount, page.IsTruncated)
	}
	require.ErrorIs(t, f.query("key", object.Query{Get: &object.GetQuery{PartNumber: partCount + 1}}).Error, object.ErrInvalidPart)

	f.put("small", 3)
	require.EqualValues(t, 3, f.query("small", object.Query{Get: &object.GetQuery{PartNumber: 1}}).Length)
	require.ErrorIs(t, f.query("small", object.Query{Get: &object.GetQuery{PartNumber: 2}}).Error, object.ErrInvalidPart)
}

func TestPinnedVersionIsReadableUntilCollectedInBoundedSteps(t *testing.T) {
	for kind, put := range map[string]func(*fixture) []chunk.Reference{
		"multipart": func(f *fixture) []chunk.Reference { return f.putMultipart("key", 5*manifestPageSize) },
		"single":    func(f *fixture) []chunk.Reference { return f.putLarge("key", 3) },
	} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t)
			references := put(f)
			size, first := sumSizes(references), f.get("key", 0)
			expected := selectExtents(references, 0, size)
			require.Len(t, first.Extents, object.MaxExtentsPerResult)
			f.put("key")
			collect := &object.Command{CollectGarbage: &object.CollectGarbage{}}
			f.advanceEpochs(OpenEpochCount + int(size/retentionBytesPerEpoch) - 1)
			f.requireSuccess(collect)
			require.Equal(t, expected, f.readExtents(first))

			f.advanceEpochs(1)
			for collectedCount := 0; collectedCount < len(references); {
				_, changes := f.applyWithChanges(collect)
				require.NotEmpty(t, changes.Removed)
				require.LessOrEqual(t, len(changes.Removed), collectionBudget/2+1)
				collectedCount += len(changes.Removed)
				f.requireConsistentRows()
				for _, extent := range []object.Extent{expected[0], expected[collectedCount-1]} {
					query := &object.ExtentsQuery{Pin: first.Pin, Offset: extent.Offset, Length: size - extent.Offset}
					require.ErrorIs(t, f.query("", object.Query{Extents: query}).Error, object.ErrContentCollected)
				}
			}
			f.runMaintenance()
			require.Empty(t, f.dumpRows(tableExtent.makeKey(testShard)))
			require.Empty(t, f.dumpRows(tableManifest.makeKey(testShard)))
			require.Empty(t, f.dumpRows(tablePin.makeKey(testShard)))

			// Two replicas commit different uploads at the same log indexes, as after a forced membership change.
			lost, survivor := newFixture(t), newFixture(t)
			survivor.counter = 1 << 32
			put(lost)
			put(survivor)
			query := &object.ExtentsQuery{Pin: lost.get("key", 0).Pin, Length: size}
			require.Equal(t, query.Pin.ContentID, survivor.get("key", 0).Pin.ContentID)
			require.ErrorIs(t, survivor.query("", object.Query{Extents: query}).Error.AsError(), object.ErrContentCollected)
		})
	}
}

func TestPutWithPartsMakesAMultipartVersion(t *testing.T) {
	f := newFixture(t)
	// The parts fill three manifest pages, and their boundaries are inside chunks.
	const partCount, partSize = 2*manifestPageSize + 2, 7
	newPut := func(partSizes ...int64) *object.Command {
		command := f.newPut("key", slices.Repeat([]int{partCount - 1}, partSize)...)
		for _, size := range partSizes {
			command.Put.Parts = append(command.Put.Parts, object.Part{Size: size})
		}
		return command
	}
	const size = (partCount - 1) * partSize
	for _, wrongSizes := range [][]int64{{size - 1}, {size + 1}, {0, size}, {size + 1, -1}, {-1, size + 1}} {
		f.requireFailure(newPut(wrongSizes...), object.ErrInvalidArgument)
	}
	command := newPut(append(slices.Repeat([]int64{partSize}, partCount-1), 0)...)
	f.requireSuccess(command)
	require.Equal(t, partCount, f.get("key", 0).Version.PartCount)
	require.Len(t, f.readExtents(f.get("key", 0)), partSize)
	for number := 1; number < partCount; number++ {
		result := f.query("key", object.Query{Get: &object.GetQuery{PartNumber: number}})
		require.Equal(t, []int64{int64(number-1) * partSize, partSize}, []int64{result.Offset, result.Length})
		chunkIndex := result.Offset / (partCount - 1)
		require.Equal(t, object.Extent{Offset: chunkIndex * (partCount - 1), Reference: command.Put.Content.Chunks[chunkIndex].Reference}, result.Extents[0])
	}
	f.requireConsistentRows()
	f.delete("key", 0)
	f.advanceEpochs(OpenEpochCount + 1)
	f.runMaintenance()
	require.Zero(t, f.machine.GetState().ChunkCount)
	require.Empty(t, f.dumpRows(tableManifest.makeKey(testShard)))
}

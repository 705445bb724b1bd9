package shard

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// newBenchmarkFixture uses an in-memory file system, so the benchmarks measure CPU time and not a disk.
func newBenchmarkFixture(b *testing.B) *fixture {
	b.ReportAllocs()
	return newFixtureOn(b, openStore(b, vfs.NewMem(), "metadata", 256<<20))
}

func makeBenchmarkKey(index int) string {
	scattered := uint32(index) * 0x9e3779b9
	return fmt.Sprintf("photos/%02x/%08x.jpg", scattered>>24, scattered)
}

func (f *fixture) newBenchmarkPut(key string) *object.Command {
	command := f.newPut(key, 4096)
	command.Put.Checksum = object.Checksum{Algorithm: object.ChecksumCRC32, Value: []byte{1, 2, 3, 4}}
	command.Put.Attributes.Metadata.ContentType = "application/octet-stream"
	return command
}

// applyInBatches applies count commands, four in each Pebble batch, and returns the size of the batches.
func (f *fixture) applyInBatches(count int, getCommand func(index int) *object.Command) (byteCount int) {
	for index := 0; index < count; {
		batch := f.beginBatch()
		for end := min(index+4, count); index < end; index++ {
			f.index++
			if result, _, err := f.machine.Apply(batch, f.index, f.membership, getCommand(index)); err != nil || result.Error != nil {
				require.FailNow(f.t, "apply failed", "error %v, result %+v", err, result)
			}
		}
		// This row has the size of the one in which a replica stores its digest.
		require.NoError(f.t, batch.Set(metastore.SpaceGroup.MakeGroupKey(testShard, 'v'), codec.Marshal(&f.digest), nil))
		byteCount += batch.Len()
		f.commitBatch(batch)
	}
	return byteCount
}

func BenchmarkApplyPut(b *testing.B) {
	for _, hasCall := range []bool{false, true} {
		b.Run(fmt.Sprintf("call=%t", hasCall), func(b *testing.B) {
			f := newBenchmarkFixture(b)
			for epoch := range OpenEpochCount {
				f.advanceEpochs(1)
				f.applyInBatches(20000, func(index int) *object.Command { return f.newBenchmarkPut(makeBenchmarkKey(^(epoch<<20 + index))) })
			}
			commands := make([]*object.Command, b.N)
			for index := range commands {
				commands[index] = f.newBenchmarkPut(makeBenchmarkKey(index))
				if hasCall {
					commands[index].Call = &object.Call{Key: object.CallKey{ID: commands[index].RequestID, Content: 1}}
				}
			}
			b.ResetTimer()
			byteCount := f.applyInBatches(b.N, func(index int) *object.Command { return commands[index] })
			b.ReportMetric(float64(byteCount)/float64(b.N), "batch-bytes/op")
		})
	}
}

// BenchmarkApplyDelete deletes one key per iteration, in the commands that a DeleteObjects request sends to one of 48 shards.
func BenchmarkApplyDelete(b *testing.B) {
	const itemCount = 20
	f := newBenchmarkFixture(b)
	f.applyInBatches(b.N+itemCount, func(index int) *object.Command { return f.newBenchmarkPut(makeBenchmarkKey(index)) })
	b.ResetTimer()
	f.applyInBatches((b.N+itemCount-1)/itemCount, func(commandIndex int) *object.Command {
		command := f.newCommand("", object.Command{Delete: &object.Delete{}})
		command.Call = &object.Call{Key: object.CallKey{ID: command.RequestID, Content: 1}, Kind: object.FirstAttemptWithSharedID}
		for index := range itemCount {
			command.Delete.Items = append(command.Delete.Items, object.DeleteItem{Key: makeBenchmarkKey(commandIndex*itemCount + index)})
		}
		return command
	})
}

func BenchmarkQuery(b *testing.B) {
	const keyCount, versionCount = 1000000, 100000
	f := newBenchmarkFixture(b)
	f.applyInBatches(keyCount, func(index int) *object.Command { return f.newBenchmarkPut(makeBenchmarkKey(index)) })
	f.setVersioning(cluster.VersioningEnabled)
	f.applyInBatches(versionCount, func(int) *object.Command { return f.newBenchmarkPut("versions/key") })
	f.applyInBatches(versionCount, func(index int) *object.Command {
		return f.newCommand("", object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: fmt.Sprint("markers/", index)}}}})
	})
	require.NoError(b, f.store.Compact(b.Context(), []byte{0}, []byte{0xff}, true))
	b.Run("Get", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			f.get(makeBenchmarkKey(index%keyCount), 0)
		}
	})
	b.Run("GetWithBucketRevision", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			f.query(makeBenchmarkKey(index%keyCount), object.Query{BucketRevision: f.bucket.Revision, Get: &object.GetQuery{}})
		}
	})
	for _, test := range []struct {
		name  string
		query object.ListQuery
	}{
		{"List1000", object.ListQuery{Prefix: "photos/", Limit: 1000}},
		{"List2", object.ListQuery{Prefix: "photos/", Limit: 2}},
		{"List256Prefixes", object.ListQuery{Prefix: "photos/", Delimiter: "/", Limit: 1000}},
		{"ListKeyWithManyVersions", object.ListQuery{Prefix: "versions/", Limit: 1000}},
		{"ListOnlyDeleteMarkers", object.ListQuery{Prefix: "markers/", Limit: 1000}},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				f.query("", object.Query{List: &test.query})
			}
		})
	}
}

func BenchmarkCompleteUploadOfMaxPartCount(b *testing.B) {
	f := newBenchmarkFixture(b)
	for b.Loop() {
		b.StopTimer()
		id, parts := f.createUpload("key"), make([]object.Part, object.MaxPartCount)
		for index := range parts {
			parts[index] = f.putPart("key", id, index+1, f.newContent(4<<20, 4<<20))
		}
		b.StartTimer()
		f.requireSuccess(f.newComplete("key", id, parts...))
	}
}

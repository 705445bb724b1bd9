package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// runWithLargeChunk stores one object of one chunk with many blocks, of which holder has the given body.
func runWithLargeChunk(t *testing.T, scenario func(f *fixture, holder *machine, reference chunk.Reference, body []byte)) {
	runScenario(t, simcluster.Config{ChunkSize: 2 << 20}, func(t *testing.T, f *fixture) {
		holder, _, _ := f.getShardMachines()
		requireAdminCall(t, holder, adminapi.UpdateSettings, adminapi.Settings{ScrubBytesPerSecond: new(int64(0))})
		f.putObject(holder, "key", 1_500_000)
		// requireHealed would read the object into the caches.
		require.NoError(t, f.WaitHealed(healTimeout))
		query := &object.Query{Bucket: f.GetMap().Buckets[bucketName].ID, Key: "key", Get: &object.GetQuery{}}
		result, err := shard.Query(holder.GetNode().Metadata, onlyShard, query)
		require.NoError(t, err)
		reference := result.Extents[0].Reference
		body, err := holder.GetNode().Bodies.Get(t.Context(), chunkstore.ClassClient, onlySpace, reference.ID)
		require.NoError(t, err)
		scenario(f, holder, reference, body.Bytes())
	})
}

func TestBodyDiskHoldsNeitherContentNorKey(t *testing.T) {
	runWithLargeChunk(t, func(f *fixture, holder *machine, reference chunk.Reference, body []byte) {
		require.NotEmpty(f.t, f.findCopies(holder, body))
		require.Empty(f.t, f.findCopies(holder, f.objects["key"][:32]))
		require.Empty(f.t, f.findCopies(holder, reference.Seal.Key[:]))
	})
}

func TestDownloadPassesADamagedCopyAndItsHolderRepairs(t *testing.T) {
	for _, damage := range []string{"first block", "later block", "block table", "truncation"} {
		t.Run(damage, func(t *testing.T) {
			runWithLargeChunk(t, func(f *fixture, holder *machine, reference chunk.Reference, body []byte) {
				if offset, isRot := map[string]int{"first block": 0, "later block": 1 << 20, "block table": len(body) - 1}[damage]; isRot {
					for path, start := range f.findCopies(holder, body) {
						require.True(f.t, holder.GetDisks().Bodies.CorruptByte(path, start+int64(offset)))
					}
				} else {
					f.replaceBody(holder, reference.ID, body[:1<<20])
				}
				require.Equal(f.t, 1, f.countBadCopies(holder))
				f.requireObject(holder, "key")
				require.Positive(f.t, f.getMetric(holder, "kavrel_gateway_bad_bodies_total"))
				f.waitUntil("the holder has a good copy", time.Minute, func() bool { return f.countBadCopies(holder) == 0 })
			})
		})
	}
}

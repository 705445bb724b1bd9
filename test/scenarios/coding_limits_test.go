package scenarios

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) waitForCodingWarning(expectedText string) {
	f.t.Helper()
	require.NoError(f.t, f.WaitForStatus(5*time.Minute, func(status *adminapi.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem adminapi.Problem) bool {
			return problem.Code == "coding_waits" && strings.Contains(problem.Message, expectedText)
		})
	}))
}

func TestTransitionContinuesAfterTheSlotOfAFullHolderHasMoved(t *testing.T) {
	const capacityBytes = 48 << 20
	config := simcluster.Config{NodeCount: 5, ConfigureNode: func(m *machine, config *node.Config) {
		config.Reserve = disk.Reserve{Bytes: 4 << 20}
	}}
	runCodingScenario(t, config, 100, "3+2", func(t *testing.T, f *fixture) {
		for _, m := range f.ListMachines() {
			m.GetDisks().Bodies.SetCapacity(capacityBytes)
		}
		full := excludeMachines(f.ListMachines(), f.listVoters(onlyShard)...)[0]
		file, err := full.GetDisks().Bodies.Create("/other")
		require.NoError(t, err)
		require.NoError(t, file.Allocate(0, capacityBytes-2<<20))
		require.NoError(t, file.Close())
		f.putCodedObject("key", 3*8<<10)
		f.waitForCodingWarning("holder " + full.Name)
		added := f.AddMachine()
		added.GetDisks().Bodies.SetCapacity(capacityBytes)
		f.startMachines(added)
		f.waitUntilCoded()
		require.NotContains(t, f.listHolders(), full)
		f.requireStripesHealed()
	})
}

// runSmallMemoryScenario gives each node 64 MiB, of which a stripe may take 12.8 and the reads of fragments 1.9.
func runSmallMemoryScenario(t *testing.T, chunkSize int, scenario func(t *testing.T, f *fixture)) {
	config := simcluster.Config{NodeCount: 5, ChunkSize: chunkSize, ConfigureNode: func(_ *machine, config *node.Config) { config.MemoryBytes = 64 << 20 }}
	runCodingScenario(t, config, 5, "3+2", scenario)
}

func TestStripeThatExceedsTheMemoryIsRefused(t *testing.T) {
	runSmallMemoryScenario(t, 4<<20, func(t *testing.T, f *fixture) {
		f.putCodedObject("key", 8<<20)
		f.waitForCodingWarning("--memory")
		require.Empty(t, f.listStripes())
		requireAdminCall(t, f.GetMachine(0), adminapi.UpdateSettings, adminapi.Settings{ErasureCode: new("2+1")})
		f.waitUntilCoded()
		f.requireStripesHealed()
	})
}

func TestHolderReadsNoMoreFragmentsThanItsMemoryAllows(t *testing.T) {
	const chunkSize = 1 << 20
	runSmallMemoryScenario(t, chunkSize, func(t *testing.T, f *fixture) {
		f.putCodedObjects(1, 3*chunkSize)
		holders, request := f.listHolders(), &fragments.ReadRequest{Shard: onlyShard, ID: f.listStripes()[0].ID, Priority: fragments.PriorityMove}
		requireAdminCall(t, holders[0], adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(chunkSize))})
		time.Sleep(5 * time.Second)
		var readCount, answerCount atomic.Int64
		setBodyInjector(holders[0], func(operation disktest.Operation, path string) error {
			if operation == disktest.OpRead && strings.HasSuffix(path, segmentSuffix) {
				readCount.Add(1)
			}
			return nil
		})
		fetch := func(m *machine) {
			_, bodies, err := fragments.FetchMethod.CallWithBodies(t.Context(), m.GetNode().Endpoint, holders[0].GetNode().Endpoint.Node(), request)
			answerCount.Add(int64(len(bodies)))
			if buffer.ReleaseAll(bodies); err != nil {
				t.Error(err)
			}
		}
		fetch(holders[1])
		readsPerFragment := readCount.Load()
		var calls sync.WaitGroup
		for _, m := range slices.Repeat(holders[1:], 3) {
			calls.Go(func() { fetch(m) })
		}
		time.Sleep(3 * time.Second)
		// One fragment fits, and one more may be on the network.
		require.LessOrEqual(t, readCount.Load()/readsPerFragment-answerCount.Load(), int64(2))
		calls.Wait()
		require.EqualValues(t, 13, answerCount.Load())
	})
}

// Only the connections of background work obey the repair rate.
func TestBackgroundDownloadOfCodedChunksIsBackgroundWork(t *testing.T) {
	const chunkSize = 1 << 20
	runSmallMemoryScenario(t, chunkSize, func(t *testing.T, f *fixture) {
		f.putCodedObjects(1, 3*chunkSize)
		holders, bucket := f.listHolders(), f.GetMap().Buckets[bucketName]
		reader := holders[4]
		download := func(ctx context.Context) {
			var content bytes.Buffer
			query := &object.Query{Bucket: bucket.ID, Key: formatKey(0), Get: &object.GetQuery{}}
			require.NoError(t, reader.GetNode().Gateway.DownloadInBackground(ctx, bucket, query, func(*object.QueryResult) (io.Writer, error) { return &content, nil }))
			require.True(t, bytes.Equal(f.objects[formatKey(0)], content.Bytes()))
		}
		requireAdminCall(t, reader, adminapi.UpdateSettings, adminapi.Settings{RepairBytesPerSecond: new(int64(chunkSize))})
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		download(t.Context())
		require.Greater(t, time.Since(startTime), 2*time.Second)
		holders[0].Kill()
		download(t.Context())
		require.Positive(t, f.getMetric(reader, "kavrel_coding_degraded_reads_total"))
	})
}

// The best recoding has one stripe of the three large members, which fails, and one of the small member, which frees nothing.
func TestUnreadableMemberCausesNoEndlessRecoding(t *testing.T) {
	runSmallCodingScenario(t, 5, func(t *testing.T, f *fixture) {
		f.putCodedObjects(6, objectSize)
		stripes, holders := f.listStripes(), f.listHolders()
		require.Len(t, stripes, 2)
		f.putCodedObject("small", 500)
		f.waitUntilCoded()
		for _, slot := range []int{0, 3, 4} {
			require.NoError(t, holders[slot].GetNode().Bodies.DeleteNow(t.Context(), chunkstore.GetFragmentSpace(onlyShard), stripes[0].ID.GetFragmentID(slot)))
		}
		for _, fragment := range []object.Fragment{stripes[0].Fragments[1], stripes[0].Fragments[2], stripes[1].Fragments[0]} {
			f.deleteObject(f.GetMachine(0), f.getMemberKey(fragment.Member))
		}
		voter := f.waitForLeader(onlyShard)
		readCodingState := func() shard.CodingState { return f.readShardState(voter, onlyShard).Coding }
		// A step may commit one stripe each minute. The deletes take up to six minutes, and the damaged stripe has two survivors.
		firstCount := readCodingState().CommitCount
		for range 10 * 60 {
			time.Sleep(time.Second)
			require.Less(t, readCodingState().CommitCount-firstCount, uint64(20))
		}
		require.Greater(t, readCodingState().CommitCount-firstCount, uint64(2))
	})
}

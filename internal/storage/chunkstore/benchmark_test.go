package chunkstore

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// benchmarkStore is a store with real files under TMPDIR. All its bodies share their contents.
type benchmarkStore struct {
	*Store
	b    *testing.B
	data *buffer.Buffer
}

func openBenchmarkStore(b *testing.B, diskCount, bodySize int) *benchmarkStore {
	root, logger := b.TempDir(), slog.New(slog.DiscardHandler)
	metadata, err := metastore.Open(metastore.Config{FileSystem: vfs.Default, Directory: root, MemoryBytes: 64 << 20, Logger: logger})
	require.NoError(b, err)
	usage, err := disk.OS{}.GetUsage(root)
	require.NoError(b, err)
	config := Config{FileSystem: disk.OS{}, Node: 1, NodeName: "first", Metadata: metadata, MetadataDeviceNumber: usage.DeviceNumber, Logger: logger}
	for index := range diskCount {
		config.Directories = append(config.Directories, filepath.Join(root, fmt.Sprint("disk", index)))
	}
	store, err := Open(config)
	require.NoError(b, err)
	b.Cleanup(func() {
		assert.NoError(b, store.Close())
		assert.NoError(b, metadata.Close())
	})
	return &benchmarkStore{store, b, buffer.Copy(make([]byte, bodySize))}
}

// makeBodies returns the bodies of one call. Their IDs ascend with callIndex, and those of clients are the greatest.
func (s *benchmarkStore) makeBodies(class Class, callIndex, count int) []Body {
	bodies := make([]Body, count)
	for index := range bodies {
		id := chunk.ID{0: byte(classCount - class)}
		for position, number := 8, callIndex*count+index; number > 0; position, number = position-1, number>>8 {
			id[position] = byte(number)
		}
		bodies[index] = Body{Space: testSpace, Reference: chunk.Reference{ID: id, Size: uint32(s.data.Len())}, Data: s.data}
	}
	return bodies
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runCalls makes b.N calls from callerCount goroutines, and reports the process's CPU time for them.
func (s *benchmarkStore) runCalls(callerCount int, call func(callIndex int)) {
	var group sync.WaitGroup
	var callCount atomic.Int64
	s.b.ResetTimer()
	startCPUTime := getCPUTime()
	for range callerCount {
		group.Go(func() {
			for count := int(callCount.Add(1)); count <= s.b.N; count = int(callCount.Add(1)) {
				call(count - 1)
			}
		})
	}
	group.Wait()
	s.b.StopTimer()
	s.b.ReportMetric(float64((getCPUTime()-startCPUTime).Microseconds())/float64(s.b.N), "CPU-µs/op")
}

// startClient stores a body of 64 KiB after each pause of 2 ms, until stop reports the latencies.
func (s *benchmarkStore) startClient() (stop func()) {
	ctx, cancel := context.WithCancel(s.b.Context())
	var group sync.WaitGroup
	var latencies []time.Duration
	group.Go(func() {
		data := buffer.Get(64 << 10)
		for isRunning := true; isRunning; isRunning = async.Sleep(ctx, 2*time.Millisecond) {
			reference, startTime := s.makeBodies(ClassClient, len(latencies), 1)[0].Reference, time.Now()
			reference.Size = uint32(data.Len())
			assert.NoError(s.b, s.Put(s.b.Context(), ClassClient, Body{Space: testSpace, Reference: reference, Data: data}))
			latencies = append(latencies, time.Since(startTime))
		}
	})
	return func() {
		cancel()
		group.Wait()
		slices.Sort(latencies)
		s.b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "client-p50-µs")
		s.b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "client-p99-µs")
	}
}

// BenchmarkStore keeps all bodies until a case ends, so run it with a count, such as -benchtime 500x.
func BenchmarkStore(b *testing.B) {
	for _, test := range []struct {
		name                                           string
		class                                          Class
		diskCount, callerCount, bodySize, countPerCall int
	}{
		{"client-serial", ClassClient, 1, 1, 4 << 10, 1},
		{"client", ClassClient, 1, 16, 4 << 10, 1},
		{"repair-64KiB", ClassRepair, 1, 16, 64 << 10, 64},
		{"repair-4MB", ClassRepair, 1, 16, 4_000_000, 1},
		{"repair-4MB-12-disks", ClassRepair, 12, 96, 4_000_000, 1},
	} {
		for _, operation := range []string{"put", "get"} {
			b.Run(operation+"-"+test.name, func(b *testing.B) {
				s := openBenchmarkStore(b, test.diskCount, test.bodySize)
				b.SetBytes(int64(test.bodySize * test.countPerCall))
				b.ReportAllocs()
				if test.class != ClassClient {
					defer s.startClient()()
				}
				s.runCalls(test.callerCount, func(callIndex int) {
					assert.NoError(b, s.Put(b.Context(), test.class, s.makeBodies(test.class, callIndex, test.countPerCall)...))
				})
				if operation == "put" {
					return
				}
				b.StartTimer()
				s.runCalls(test.callerCount, func(callIndex int) {
					bodies, errs := s.GetMany(b.Context(), test.class, testSpace, listIDs(s.makeBodies(test.class, callIndex, test.countPerCall)))
					buffer.ReleaseAll(bodies)
					assert.NoError(b, errs[0])
				})
			})
		}
	}
}

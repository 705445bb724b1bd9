package scenarios

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// measureLiveHeapBytes collects twice, which empties the pools of buffers.
func measureLiveHeapBytes() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The memory is eight chunks, as with the smallest --memory and the largest chunk size.
func TestKnownIssueVerifyHoldsMoreChunksThanFitInMemory(t *testing.T) {
	const chunkSize, memoryBytes, objectCount = 4 << 20, 32 << 20, 24
	var violation error
	config := simcluster.Config{NodeCount: 1, ShardCount: 4, ChunkSize: chunkSize, ConfigureNode: func(_ *machine, config *node.Config) { config.MemoryBytes = memoryBytes }}
	runScenario(t, config, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		for index := range objectCount {
			f.putObject(m, formatKey(index), chunkSize)
		}
		initialBytes := measureLiveHeapBytes()
		reads := f.stallSegments(disktest.OpRead, m)
		var verification sync.WaitGroup
		var err error
		verification.Go(func() { err = f.Verify(t.Context()) })
		time.Sleep(time.Second)
		heldBytes := measureLiveHeapBytes() - initialBytes
		reads.release()
		verification.Wait()
		require.NoError(t, err)
		if heldBytes > memoryBytes {
			violation = fmt.Errorf("the reads of verify hold %d MiB at once, expected at most the node's %d MiB", heldBytes>>20, memoryBytes>>20)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

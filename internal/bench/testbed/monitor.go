package testbed

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/storage/disk"
)

// minFreeBytes is the free space below which a benchmark is cancelled instead of filling the file system.
const minFreeBytes = 1 << 30

// StartMonitor takes a sample at start and after each interval. The caller must call Stop.
func (b *Testbed) StartMonitor(ctx context.Context, start time.Time, interval time.Duration) *monitor.Monitor[monitor.Sample] {
	return monitor.Start(ctx, start, interval, func(ctx context.Context) (monitor.Sample, error) {
		sample := monitor.SampleNodes(ctx, b.AdminClients, start, interval*9/10)
		sample.StolenSeconds = readStolenSeconds()
		sample.DiskUsedBytes = b.SumAllocatedBytes()
		return sample, nil
	})
}

func readStolenSeconds() float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := fileSystem.Stat() // It is zero after an error.
	return statistics.CPUTotal.Steal
}

// SumAllocatedBytes returns the disk space of all nodes' data directories.
func (b *Testbed) SumAllocatedBytes() (total int64) {
	for _, node := range b.ListNodes() {
		total += sumAllocatedBytes(node.DataDirectory)
	}
	return total
}

// sumAllocatedBytes excludes holes, and files that disappear during the walk.
func sumAllocatedBytes(directory string) (total int64) {
	const statBlockBytes = 512
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
		return nil
	})
	return total
}

// watchHealth returns an error once a node has crashed or the file system is nearly full, or nil when ctx ends.
func (b *Testbed) watchHealth(ctx context.Context) error {
	for s3client.Sleep(ctx, 200*time.Millisecond) == nil {
		usage, err := disk.OS{}.GetUsage(b.directory)
		if err != nil {
			return fmt.Errorf("read free space of %s: %w", b.directory, err)
		}
		if freeBytes := usage.FreeBytes; freeBytes < minFreeBytes {
			return fmt.Errorf("%s has %d free bytes, expected at least %d: use fewer objects or a shorter run", b.directory, freeBytes, minFreeBytes)
		}
		for _, node := range b.ListNodes() {
			if node.CheckCrash() != nil {
				return fmt.Errorf("%s crashed", node.Name)
			}
		}
	}
	return nil
}

// SumCPUTime returns the CPU time of the nodes' processes, which must all run.
func (b *Testbed) SumCPUTime() (total time.Duration, err error) {
	for _, node := range b.ListNodes() {
		usage, err := node.ReadUsage()
		if err != nil {
			return 0, err
		}
		total += usage.CPUTime
	}
	return total, nil
}

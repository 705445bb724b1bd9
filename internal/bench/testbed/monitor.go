package testbed

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// minFreeBytes is the free space below which a benchmark is cancelled instead of filling the file system.
const minFreeBytes = 1 << 30

// NodeSample is the state of one node. All fields are zero if the node did not answer.
type NodeSample struct {
	// Seconds is the time of the scrape since the monitor's start.
	Seconds       float64 `json:"seconds"`
	PID           int     `json:"pid"`
	MissingBodies int64   `json:"missing_bodies"`
	// UploadBytes is kavrel_repair_upload_bytes_total, which restarts from zero with the process.
	UploadBytes     int64 `json:"repair_upload_bytes_total"`
	ResidentBytes   int64 `json:"resident_bytes"`
	GoroutineCount  int64 `json:"goroutines"`
	DescriptorCount int64 `json:"descriptors"`
}

// Sample is the state of the cluster at one time.
type Sample struct {
	Seconds float64      `json:"seconds"`
	Nodes   []NodeSample `json:"nodes"`
	// MissingBodies is the sum over Nodes.
	MissingBodies int64 `json:"missing_bodies"`
	// EstimatedSeconds is the remaining heal time according to `kavrel status`, if it gave one.
	EstimatedSeconds *float64 `json:"estimated_seconds,omitempty"`
	// DiskUsedBytes is the space allocated to all data directories.
	DiskUsedBytes int64 `json:"disk_used_bytes"`
	// StolenSeconds is the CPU time that a hypervisor has withheld from this machine since it booted. Only Linux reports it.
	StolenSeconds float64 `json:"stolen_seconds"`
}

// Monitor samples the cluster periodically.
type Monitor struct {
	bed       *Testbed
	start     time.Time
	interval  time.Duration
	cancel    context.CancelFunc
	isStopped chan struct{}

	mutex   sync.Mutex
	samples []Sample
}

// StartMonitor takes a sample at start and after each interval. The caller must call Stop.
func (b *Testbed) StartMonitor(ctx context.Context, start time.Time, interval time.Duration) *Monitor {
	ctx, cancel := context.WithCancel(ctx)
	monitor := &Monitor{bed: b, start: start, interval: interval, cancel: cancel, isStopped: make(chan struct{})}
	go func() {
		defer close(monitor.isStopped)
		for next := start; s3client.Sleep(ctx, time.Until(next)) == nil; next = start.Add(time.Since(start).Truncate(interval) + interval) {
			if sample := monitor.takeSample(ctx); ctx.Err() == nil {
				monitor.mutex.Lock()
				monitor.samples = append(monitor.samples, sample)
				monitor.mutex.Unlock()
			}
		}
	}()
	return monitor
}

// ListSamples returns the samples so far, oldest first.
func (m *Monitor) ListSamples() []Sample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.samples)
}

// Stop ends the sampling and returns all samples. It may be called repeatedly.
func (m *Monitor) Stop() []Sample {
	m.cancel()
	<-m.isStopped
	return m.ListSamples()
}

func (m *Monitor) takeSample(ctx context.Context) Sample {
	ctx, cancel := context.WithTimeout(ctx, m.interval*9/10)
	defer cancel()
	nodes := m.bed.ListNodes()
	sample := Sample{Seconds: time.Since(m.start).Seconds(), Nodes: make([]NodeSample, len(nodes)), StolenSeconds: readStolenSeconds()}
	var scrapes sync.WaitGroup
	for index, node := range nodes {
		if node.IsActive() {
			scrapes.Go(func() { sample.Nodes[index] = m.sampleNode(ctx, node) })
		}
	}
	var status adminapi.Status
	if m.bed.ReadStatus(ctx, &status) == nil {
		sample.EstimatedSeconds = status.Repair.EstimatedSeconds
	}
	scrapes.Wait()
	for index, node := range nodes {
		sample.MissingBodies += sample.Nodes[index].MissingBodies
		sample.DiskUsedBytes += sumAllocatedBytes(node.DataDirectory)
	}
	return sample
}

func (m *Monitor) sampleNode(ctx context.Context, node *localcluster.Node) NodeSample {
	pid := node.GetPID()
	metrics, scrapeErr := node.ScrapeMetrics(ctx)
	seconds := time.Since(m.start).Seconds()
	usage, usageErr := node.ReadUsage()
	if scrapeErr != nil || usageErr != nil {
		return NodeSample{}
	}
	return NodeSample{
		Seconds:         seconds,
		PID:             pid,
		MissingBodies:   int64(metrics.GetSum("kavrel_repair_missing_bodies")),
		UploadBytes:     int64(metrics.GetSum("kavrel_repair_upload_bytes_total")),
		ResidentBytes:   usage.ResidentBytes,
		GoroutineCount:  int64(metrics.GetSum("go_goroutines")),
		DescriptorCount: int64(metrics.GetSum("process_open_fds")),
	}
}

func readStolenSeconds() float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := fileSystem.Stat() // It is zero after an error.
	return statistics.CPUTotal.Steal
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

// FindMaximum returns the largest value of any node in samples.
func FindMaximum(samples []Sample, getValue func(NodeSample) int64) (maximum int64) {
	for _, sample := range samples {
		for _, node := range sample.Nodes {
			maximum = max(maximum, getValue(node))
		}
	}
	return maximum
}

// GetResidentBytes selects the resident set size for FindMaximum.
func GetResidentBytes(node NodeSample) int64 { return node.ResidentBytes }

// watchHealth returns an error once a node has crashed or the file system is nearly full, or nil when ctx ends.
func (b *Testbed) watchHealth(ctx context.Context) error {
	for s3client.Sleep(ctx, 200*time.Millisecond) == nil {
		var fileSystem syscall.Statfs_t
		if err := syscall.Statfs(b.directory, &fileSystem); err != nil {
			return fmt.Errorf("read free space of %s: %w", b.directory, err)
		}
		if freeBytes := fileSystem.Bavail * uint64(fileSystem.Bsize); freeBytes < minFreeBytes {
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

// Package monitor samples the metrics of a local or remote cluster's nodes.
package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// NodeSample is the state of one node. Its counters restart from zero with the process.
type NodeSample struct {
	Address string `json:"address"`
	// Seconds is the time of the scrape since the monitor's start.
	Seconds         float64 `json:"seconds"`
	CPUSeconds      float64 `json:"cpu_seconds_total"`
	MissingBodies   int64   `json:"missing_bodies,omitempty"`
	UploadBytes     int64   `json:"repair_upload_bytes_total,omitempty"`
	ResidentBytes   int64   `json:"resident_bytes"`
	GoroutineCount  int64   `json:"goroutines"`
	DescriptorCount int64   `json:"descriptors"`
}

// IsRestartOf reports whether the node's counters were reset after previous was taken.
func (s NodeSample) IsRestartOf(previous NodeSample) bool {
	return s.CPUSeconds < previous.CPUSeconds || s.UploadBytes < previous.UploadBytes
}

// Sample is the state of the cluster at one time.
type Sample struct {
	Seconds float64 `json:"seconds"`
	// Nodes has the nodes that answered.
	Nodes []NodeSample `json:"nodes"`
	// MissingBodies is the sum over Nodes.
	MissingBodies int64 `json:"missing_bodies"`
	// DiskUsedBytes is the space allocated to all data directories of a local cluster.
	DiskUsedBytes int64 `json:"disk_used_bytes,omitempty"`
	// StolenSeconds is the CPU time that a hypervisor has withheld from a local cluster's machine since it booted.
	StolenSeconds float64 `json:"stolen_seconds,omitempty"`
}

// Monitor collects samples periodically.
type Monitor[T any] struct {
	cancel    context.CancelFunc
	isStopped chan struct{}

	mutex   sync.Mutex
	samples []T
}

// Start calls takeSample at start and after each interval, and keeps the results without an error.
// The caller must call Stop.
func Start[T any](ctx context.Context, start time.Time, interval time.Duration, takeSample func(context.Context) (T, error)) *Monitor[T] {
	ctx, cancel := context.WithCancel(ctx)
	monitor := &Monitor[T]{cancel: cancel, isStopped: make(chan struct{})}
	go func() {
		defer close(monitor.isStopped)
		for next := start; s3client.Sleep(ctx, time.Until(next)) == nil; next = start.Add(time.Since(start).Truncate(interval) + interval) {
			if sample, err := takeSample(ctx); err == nil && ctx.Err() == nil {
				monitor.mutex.Lock()
				monitor.samples = append(monitor.samples, sample)
				monitor.mutex.Unlock()
			}
		}
	}()
	return monitor
}

// ListSamples returns the samples so far, oldest first. The caller must not modify them.
func (m *Monitor[T]) ListSamples() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.samples)
}

// Stop ends the sampling and returns all samples. It may be called repeatedly.
func (m *Monitor[T]) Stop() []T {
	m.cancel()
	<-m.isStopped
	return m.ListSamples()
}

// SampleNodes scrapes all nodes concurrently. The sample's times are relative to start.
func SampleNodes(ctx context.Context, nodes []*adminapi.Client, start time.Time, timeout time.Duration) Sample {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sample := Sample{Seconds: time.Since(start).Seconds(), Nodes: make([]NodeSample, len(nodes))}
	var scrapes sync.WaitGroup
	for index, node := range nodes {
		scrapes.Go(func() { sample.Nodes[index] = sampleNode(ctx, node, start) })
	}
	scrapes.Wait()
	sample.Nodes = slices.DeleteFunc(sample.Nodes, func(node NodeSample) bool { return node.Address == "" })
	for _, node := range sample.Nodes {
		sample.MissingBodies += node.MissingBodies
	}
	return sample
}

// sampleNode returns the zero value if the node does not answer.
func sampleNode(ctx context.Context, node *adminapi.Client, start time.Time) NodeSample {
	text, fetchErr := node.FetchMetrics(ctx)
	seconds := time.Since(start).Seconds()
	metrics, parseErr := localcluster.ParseMetrics(text)
	if fetchErr != nil || parseErr != nil {
		return NodeSample{}
	}
	return NodeSample{
		Address:         node.GetBaseURL(),
		Seconds:         seconds,
		CPUSeconds:      metrics.GetSum("process_cpu_seconds_total"),
		MissingBodies:   int64(metrics.GetSum("kavrel_repair_missing_bodies")),
		UploadBytes:     int64(metrics.GetSum("kavrel_repair_upload_bytes_total")),
		ResidentBytes:   int64(metrics.GetSum("process_resident_memory_bytes")),
		GoroutineCount:  int64(metrics.GetSum("go_goroutines")),
		DescriptorCount: int64(metrics.GetSum("process_open_fds")),
	}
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

// NewClients returns one admin client per address. The caller must call CloseClients.
func NewClients(addresses []string, accessKey, secretKey string) ([]*adminapi.Client, error) {
	clients := make([]*adminapi.Client, len(addresses))
	for index, address := range addresses {
		var err error
		if clients[index], err = adminapi.NewClient(address, accessKey, secretKey, nil); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

// CloseClients closes the idle connections of clients.
func CloseClients(clients []*adminapi.Client) {
	for _, client := range clients {
		client.Close()
	}
}

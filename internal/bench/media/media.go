// Package media measures one gateway of a local cluster with slow clients, range reads and large bodies.
package media

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	mebibyte = 1 << 20
	// Fast clients and the objects that a wiped node rebuilds use the sizes of the other benchmarks.
	minFastSize, maxFastSize = 64 << 10, 256 << 10
)

// Config configures Run.
type Config struct {
	Testbed  testbed.Config
	Workload string
	// Duration applies to the workloads with slow clients, and to the mix.
	Duration        time.Duration
	SlowClientCount int
	// DatasetBytes is the total size of the objects that a workload reads.
	DatasetBytes int64
	// RebuildObjectCount, if positive, is the number of further objects that are stored. One node after another is
	// then wiped and rebuilt during each measurement.
	RebuildObjectCount int
}

// Result describes one workload.
type Result struct {
	Workload string        `json:"workload"`
	Metrics  stats.Metrics `json:"metrics"`
}

// runner is the state of one Run. Node 0 is the only gateway in use.
type runner struct {
	Config
	bed     *testbed.Testbed
	metrics stats.Metrics
	// counts and failures are those of all measured clients.
	counts           stats.Counts
	failures         []error
	rebuildCount     int
	maxResidentBytes int64
}

// Run measures one workload on a new cluster. It returns a result if the measurement completed, even if it also
// returns an error for a failed operation.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	r := &runner{Config: config}
	runWorkload := map[string]func(context.Context) error{
		"slow-uploads": r.runSlowUploads, "video": r.runVideo, "range": r.runRanges, "first-byte": r.runFirstByte,
		"put-latency": r.runPutLatency, "cpu": r.runCPU, "refusal": r.runRefusals, "mix": r.runMix,
	}[config.Workload]
	switch {
	case runWorkload == nil:
		return nil, fmt.Errorf("unknown workload %q", config.Workload)
	case config.Duration <= 0 || config.SlowClientCount < 1:
		return nil, fmt.Errorf("duration %s and client count %d must be positive", config.Duration, config.SlowClientCount)
	case config.RebuildObjectCount > 0 && config.Testbed.NodeCount < 3:
		return nil, fmt.Errorf("node count is %d, expected at least 3 for a rebuild", config.Testbed.NodeCount)
	}
	err = testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) error {
		r.bed = bed
		if config.RebuildObjectCount > 0 {
			if _, err := r.preloadObjects(ctx, testbed.NewLoadConfig(minFastSize, maxFastSize), config.RebuildObjectCount); err != nil {
				return err
			}
		}
		if err := runWorkload(ctx); err != nil {
			return err
		}
		r.metrics.Add("errors", float64(r.counts.Errors+r.counts.Unsent))
		r.metrics.Add("retries", float64(r.counts.Retries))
		r.metrics.Add("wrong_answers", float64(r.counts.WrongAnswers))
		r.metrics.Add("max_rss_mib", float64(r.maxResidentBytes/mebibyte))
		if config.RebuildObjectCount > 0 {
			r.metrics.Add("rebuilds", float64(r.rebuildCount))
		}
		result = &Result{Workload: config.Workload, Metrics: r.metrics}
		return errors.Join(r.failures...)
	})
	return result, err
}

// newGenerator returns a generator whose connections are limited by throttle, unless that is nil.
func (r *runner) newGenerator(config load.Config, throttle *s3client.Throttle) (*load.Generator, error) {
	client, err := r.newClient(throttle, config.MaxSize)
	if err != nil {
		return nil, err
	}
	return load.NewGenerator(client, config)
}

func (r *runner) newClient(throttle *s3client.Throttle, maxSize int64) (*s3client.Client, error) {
	return r.bed.ConnectClient(s3client.Config{Endpoints: r.bed.ListEndpoints()[:1], Timeout: time.Minute}.WithThrottle(throttle, maxSize))
}

func (r *runner) preloadObjects(ctx context.Context, config load.Config, objectCount int) (*load.Generator, error) {
	generator, err := r.newGenerator(config, nil)
	if err == nil {
		_, err = r.bed.Preload(ctx, generator, objectCount)
	}
	return generator, err
}

// countObjects returns how many objects of the given size make up the dataset.
func (r *runner) countObjects(size int64) int { return int(max(r.DatasetBytes/size, 1)) }

// clearCaches restarts every node. Bodies are read with direct I/O, so the page cache holds none.
func (r *runner) clearCaches(ctx context.Context) error {
	for _, node := range r.bed.ListNodes() {
		node.Kill()
	}
	r.bed.CloseIdleConnections()
	for _, node := range r.bed.ListNodes() {
		if err := node.Start(ctx); err != nil {
			return err
		}
	}
	return r.bed.WaitHealed(ctx, r.Testbed.HealTimeout)
}

// addReport counts the operations and failures of report, and returns its totals.
func (r *runner) addReport(report *load.Report) map[load.Kind]stats.Summary {
	r.counts.Add(report.SumCounts())
	report.Failures = report.Failures[:min(len(report.Failures), 1)]
	r.failures = append(r.failures, report.Check())
	return report.Totals
}

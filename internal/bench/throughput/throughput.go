// Package throughput measures the PUT and GET rates of a local cluster and their CPU cost.
package throughput

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	latencyPutRate     = 500
	largeObjectWorkers = 32
	// largeObjectDivisor gives get-4m about as many bytes to read from as the other GET workloads.
	largeObjectDivisor = 25
	overloadFactor     = 2
	// overloadWorkers lets an open loop keep its rate while the cluster queues requests.
	overloadWorkers = 8192
	// backlogTolerance is the share of a run's writes by which the backlog may rise without counting as growth,
	// since the third copies of the latest writes are usually in flight.
	backlogTolerance = 0.01
)

// Config configures Run.
type Config struct {
	Testbed testbed.Config
	// Workload is put, put-latency, put-4k, put-4m, get-zipf, get-uniform, get-4m or overload.
	Workload string
	Duration time.Duration
	// WorkerCount is the concurrency of a closed loop. If it is 0, the workload's default applies.
	WorkerCount int
	// ObjectCount is the number of objects that a GET workload reads from.
	ObjectCount int
	SettleTime  time.Duration
	// ProfileDirectory, unless empty, receives a CPU profile of the first node as WORKLOAD.prof, and its allocations since
	// its start as WORKLOAD-allocs.prof. It is created if absent.
	ProfileDirectory string
}

// Result describes one workload.
type Result struct {
	Workload string `json:"workload"`
	stats.Summary
	// CPUMsPerOperation is the CPU time of all nodes per completed operation.
	CPUMsPerOperation float64 `json:"cpu_ms_per_operation"`
	GeneratorCPUCores float64 `json:"generator_cpu_cores"`
	MaxResidentBytes  int64   `json:"max_resident_bytes"`
	// MidBacklog and EndBacklog are the missing bodies of all nodes in the middle and at the end of the run.
	MidBacklog      int64 `json:"mid_backlog"`
	EndBacklog      int64 `json:"end_backlog"`
	HasBacklogGrown bool  `json:"backlog_grew"`
	// PeakPerSecond is the closed-loop rate that the overload workload doubles.
	PeakPerSecond float64 `json:"peak_per_second,omitempty"`
}

// plan is the resolved form of a workload name.
type plan struct {
	load.Workload
	minSize, maxSize int64
	objectCount      int
	isOverload       bool
}

func buildPlan(config Config) (plan, error) {
	p := plan{Workload: load.Workload{Duration: config.Duration}, minSize: 64 << 10, maxSize: 256 << 10, objectCount: config.ObjectCount}
	closedLoop := load.Stream{Workers: cmp.Or(config.WorkerCount, testbed.BatchWorkerCount)}
	switch config.Workload {
	case "put":
		p.Write = closedLoop
	case "put-latency":
		p.Write.Rate = latencyPutRate
	case "put-4k":
		p.Write, p.minSize, p.maxSize = closedLoop, 4<<10, 4<<10
	case "put-4m":
		p.Write.Workers, p.minSize, p.maxSize = cmp.Or(config.WorkerCount, largeObjectWorkers), 4<<20, 4<<20
	case "get-zipf":
		p.Get, p.ZipfExponent = closedLoop, load.DefaultZipfExponent
	case "get-uniform":
		p.Get = closedLoop
	case "get-4m":
		p.Get.Workers, p.minSize, p.maxSize = cmp.Or(config.WorkerCount, largeObjectWorkers), 4<<20, 4<<20
		p.objectCount = max(config.ObjectCount/largeObjectDivisor, 1)
	case "overload":
		p.Write, p.isOverload = closedLoop, true
	default:
		return plan{}, fmt.Errorf("unknown workload %q", config.Workload)
	}
	return p, nil
}

// Run measures one workload on a new cluster. It returns a result if the measurement completed, and an error
// for a wrong answer or, except in the overload workload, for any failed operation.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	p, err := buildPlan(config)
	if err != nil {
		return nil, err
	}
	if config.Duration <= 0 {
		return nil, fmt.Errorf("duration is %s, expected a positive value", config.Duration)
	}
	err = testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) (err error) {
		result, err = runPlan(ctx, config, p, bed)
		return err
	})
	return result, err
}

func runPlan(ctx context.Context, config Config, p plan, bed *testbed.Testbed) (*Result, error) {
	maxAttempts := load.DefaultMaxAttempts
	if p.isOverload {
		maxAttempts = 1
	}
	generator, err := bed.NewGenerator(bed.ListEndpoints(), p.minSize, p.maxSize, maxAttempts)
	if err != nil {
		return nil, err
	}
	if p.Get.IsEnabled() {
		if _, err := bed.Preload(ctx, generator, p.objectCount); err != nil {
			return nil, err
		}
	}
	if err := bed.SettleDisk(ctx, config.SettleTime); err != nil {
		return nil, err
	}
	bed.Logf("running %s for %s", config.Workload, config.Duration)
	var profiler errgroup.Group
	if config.ProfileDirectory != "" {
		profiler.Go(func() error {
			if err := os.MkdirAll(config.ProfileDirectory, 0o750); err != nil {
				return err
			}
			_, err := bed.GetNode(0).RunAdminCommand(ctx, "debug", "profile", "cpu", "--duration", config.Duration.String(),
				"--output", filepath.Join(config.ProfileDirectory, config.Workload+".prof"))
			if err == nil {
				_, err = bed.GetNode(0).RunAdminCommand(ctx, "debug", "profile", "allocs", "--output", filepath.Join(config.ProfileDirectory, config.Workload+"-allocs.prof"))
			}
			return err
		})
	}
	result, report, err := measure(ctx, config.Workload, p.Workload, bed, generator)
	if err := errors.Join(err, profiler.Wait()); err != nil {
		return nil, err
	}
	if !p.isOverload {
		return result, report.Check()
	}
	peakRate := result.PerSecond
	bed.Logf("offering %d times the peak of %.0f PUT/s", overloadFactor, peakRate)
	p.Write = load.Stream{Rate: max(overloadFactor*peakRate, 1), Workers: overloadWorkers}
	if result, _, err = measure(ctx, config.Workload, p.Workload, bed, generator); err != nil {
		return nil, err
	}
	result.PeakPerSecond = peakRate
	return result, generator.ReadBack(ctx, testbed.BatchWorkerCount).Check()
}

func measure(ctx context.Context, name string, workload load.Workload, bed *testbed.Testbed, generator *load.Generator) (*Result, *load.Report, error) {
	startCPUTime, err := bed.SumCPUTime()
	if err != nil {
		return nil, nil, err
	}
	nodeMonitor := bed.StartMonitor(ctx, time.Now(), time.Second)
	report, runErr := generator.Run(ctx, workload)
	samples := nodeMonitor.Stop()
	endCPUTime, err := bed.SumCPUTime()
	if err := errors.Join(runErr, err); err != nil {
		return nil, nil, err
	}
	kind := load.KindPut
	if workload.Get.IsEnabled() {
		kind = load.KindGet
	}
	result := &Result{
		Workload: name, Summary: report.Totals[kind], GeneratorCPUCores: report.MaxGeneratorCPUCores,
		MaxResidentBytes: monitor.FindMaximum(samples, monitor.GetResidentBytes),
	}
	result.CPUMsPerOperation = stats.ToMilliseconds(endCPUTime-startCPUTime) / float64(max(result.Completed, 1))
	if len(samples) > 0 {
		result.MidBacklog, result.EndBacklog = samples[(len(samples)-1)/2].MissingBodies, samples[len(samples)-1].MissingBodies
		result.HasBacklogGrown = float64(result.EndBacklog-result.MidBacklog) > backlogTolerance*float64(result.Completed)
	}
	return result, report, nil
}

// WriteTables prints the rates and latencies of results, and then their costs.
func WriteTables(output io.Writer, results []*Result) error {
	rates := load.NewTable(output, "workload")
	for _, result := range results {
		rates.AddRow(result.Workload, result.Summary)
	}
	if err := rates.Flush(); err != nil {
		return err
	}
	costs := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(costs, "\nworkload\tCPU-ms/op\tgenerator cores\tmax RSS MiB\tmid backlog\tend backlog\tbacklog grew\tshare of peak\t")
	for _, result := range results {
		peakShare := "-"
		if result.PeakPerSecond > 0 {
			peakShare = fmt.Sprintf("%.2f", result.PerSecond/result.PeakPerSecond)
		}
		fmt.Fprintf(costs, "%s\t%.3f\t%.1f\t%d\t%d\t%d\t%t\t%s\t\n", result.Workload, result.CPUMsPerOperation, result.GeneratorCPUCores,
			result.MaxResidentBytes>>20, result.MidBacklog, result.EndBacklog, result.HasBacklogGrown, peakShare)
	}
	return costs.Flush()
}

// Package failover measures what the clients of the other nodes observe when one node fails under load.
package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/faults"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	minNodeCount = 3
	preloadCount = 2000
	// faultSecond is the second of the open loop at whose start the node fails.
	faultSecond = 2
	// peakGetWorkers joins testbed.BatchWorkerCount writers in the closed loop that measures the peak.
	peakGetWorkers = 32
	// openLoopWorkers keeps the requests that wait for one shard from delaying those of the others.
	openLoopWorkers = 8192

	leaderBalanceTimeout = time.Minute
	statusPollInterval   = 250 * time.Millisecond
)

// Config configures Run.
type Config struct {
	Testbed testbed.Config
	// Fault is faults.KindKill or faults.KindPause.
	Fault            faults.Kind
	MinSize, MaxSize int64
	// PeakShare is the open loop's rate as a fraction of the measured peak.
	PeakShare float64
	// PeakDuration is the length of the closed loop, and FaultDuration that of the load after the fault.
	PeakDuration, FaultDuration time.Duration
}

// Operation describes one kind of request.
type Operation struct {
	Kind          load.Kind     `json:"kind"`
	PeakPerSecond float64       `json:"peak_per_second"`
	Before        stats.Summary `json:"before"`
	// After covers the second before the fault too, because its last requests are in flight when the node fails.
	After stats.Summary `json:"after"`
}

// Result describes one fault.
type Result struct {
	Fault      faults.Kind `json:"fault"`
	Operations []Operation `json:"operations"`
	// FailedCount counts the requests without a correct answer. Clients do not retry.
	FailedCount int64 `json:"failed_count"`
	// MaxLatencyMs is the longest time from the scheduled start of a request to its answer.
	MaxLatencyMs float64 `json:"max_latency_ms"`
}

// Run fails the last node of a new cluster while clients use the others, and then reads every key back.
// It returns a result if the measurement completed, and an error for any failed request.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	if config.Testbed.NodeCount < minNodeCount || config.PeakShare <= 0 || config.PeakDuration <= 0 || config.FaultDuration <= 0 {
		return nil, fmt.Errorf("node count is %d, share %g, durations %s and %s; expected at least %d nodes and positive values",
			config.Testbed.NodeCount, config.PeakShare, config.PeakDuration, config.FaultDuration, minNodeCount)
	}
	err = testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) (err error) {
		result, err = measure(ctx, config, bed)
		return err
	})
	return result, err
}

func measure(ctx context.Context, config Config, bed *testbed.Testbed) (*Result, error) {
	target := bed.GetNode(config.Testbed.NodeCount - 1)
	generator, err := bed.NewGenerator(slices.Delete(bed.ListEndpoints(), target.Index, target.Index+1), config.MinSize, config.MaxSize, 1)
	if err != nil {
		return nil, err
	}
	if _, err := bed.Preload(ctx, generator, preloadCount); err != nil {
		return nil, err
	}
	workload := load.Workload{
		Duration: config.PeakDuration, ZipfExponent: load.DefaultZipfExponent,
		Write: load.Stream{Workers: testbed.BatchWorkerCount}, Get: load.Stream{Workers: peakGetWorkers},
	}
	peak, err := generator.Run(ctx, workload)
	if err == nil {
		err = errors.Join(peak.Check(), bed.WaitHealed(ctx, config.Testbed.HealTimeout))
	}
	if err != nil {
		return nil, fmt.Errorf("measure the peak: %w", err)
	}
	if err := waitForShareOfLeaders(ctx, bed, target); err != nil {
		return nil, err
	}
	workload.Duration = faultSecond*time.Second + config.FaultDuration
	workload.Write = load.Stream{Rate: config.PeakShare * peak.Totals[load.KindPut].PerSecond, Workers: openLoopWorkers}
	workload.Get = load.Stream{Rate: config.PeakShare * peak.Totals[load.KindGet].PerSecond, Workers: openLoopWorkers}
	bed.Logf("offering %.0f PUT/s and %.0f GET/s; %s of %s after %d s", workload.Write.Rate, workload.Get.Rate, config.Fault, target.Name, faultSecond)
	timer := time.AfterFunc(faultSecond*time.Second, func() { injectFault(target, config.Fault) })
	defer timer.Stop()
	report, err := generator.Run(ctx, workload)
	if err != nil {
		return nil, err
	}
	target.Kill()
	report.ReadBack = generator.ReadBack(ctx, testbed.BatchWorkerCount)
	return buildResult(config.Fault, peak, report), report.Check()
}

// waitForShareOfLeaders waits until node leads as many shards as the others. In a new cluster it may lead none.
func waitForShareOfLeaders(ctx context.Context, bed *testbed.Testbed, node *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, leaderBalanceTimeout)
	defer cancel()
	for {
		var status adminapi.Status
		if err := bed.ReadStatus(ctx, &status); err != nil {
			return fmt.Errorf("wait until %s leads its share of the shards: %w", node.Name, err)
		}
		for _, row := range status.Nodes {
			if row.Name == node.Name && row.LeaderCount >= status.ShardCount/status.NodeCount {
				bed.Logf("%s leads %d of %d shards", node.Name, row.LeaderCount, status.ShardCount)
				return nil
			}
		}
		time.Sleep(statusPollInterval)
	}
}

func injectFault(node *localcluster.Node, fault faults.Kind) {
	if fault == faults.KindPause {
		node.Pause()
	} else {
		node.Kill()
	}
}

func buildResult(fault faults.Kind, peak, report *load.Report) *Result {
	result := &Result{Fault: fault}
	for _, kind := range []load.Kind{load.KindPut, load.KindGet} {
		series, total := report.Series[kind], report.Totals[kind]
		// The last interval of the series is shorter than a second.
		after, seconds := series.Summarize(faultSecond-1, len(series)), report.Seconds-(faultSecond-1)
		after.PerSecond, after.MiBPerSecond = float64(after.Completed)/seconds, float64(after.Bytes)/seconds/(1<<20)
		result.Operations = append(result.Operations, Operation{
			Kind: kind, PeakPerSecond: peak.Totals[kind].PerSecond, Before: series.Summarize(0, faultSecond-1), After: after,
		})
		result.FailedCount += total.Errors + total.WrongAnswers + total.Unsent
		result.MaxLatencyMs = max(result.MaxLatencyMs, total.MaxMs)
	}
	return result
}

// WriteText prints the latencies before and after each fault, and then the headline figures.
func WriteText(output io.Writer, results []*Result) error {
	table := load.NewTable(output, "phase")
	for _, result := range results {
		for _, operation := range result.Operations {
			table.AddRow(fmt.Sprintf("%s before %s", operation.Kind, result.Fault), operation.Before)
			table.AddRow(fmt.Sprintf("%s after %s", operation.Kind, result.Fault), operation.After)
		}
	}
	err := table.Flush()
	for _, result := range results {
		_, writeErr := fmt.Fprintf(output, "%[1]s_failed_requests %[2]d\n%[1]s_max_latency_ms %.0[3]f\n", result.Fault, result.FailedCount, result.MaxLatencyMs)
		err = errors.Join(err, writeErr)
	}
	return err
}

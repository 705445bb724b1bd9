// Package largenode measures a node that holds as many references as a production node, with synthetic metadata.
package largenode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

const (
	// realObjectsPerShard makes it very probable that every shard gets an object to copy.
	realObjectsPerShard = 32
	bodySize            = 64 << 10
	pollInterval        = 100 * time.Millisecond
)

// Config configures Run.
type Config struct {
	// Testbed has one node, whatever its NodeCount.
	Testbed            testbed.Config
	ReferencesPerShard int
	PutRate            float64
	// BaselineDuration is the length of the load without a scan or a snapshot.
	BaselineDuration time.Duration
}

// Phase describes background work and the PUT latency beside it.
type Phase struct {
	Seconds  float64       `json:"seconds"`
	During   stats.Summary `json:"during"`
	Baseline stats.Summary `json:"baseline"`
}

// Result describes one run.
type Result struct {
	ReferenceCount   int     `json:"reference_count"`
	MetadataBytes    int64   `json:"metadata_bytes"`
	StartSeconds     float64 `json:"start_seconds"`
	MaxResidentBytes int64   `json:"max_resident_bytes"`
	Scan             Phase   `json:"scan"`
	Snapshot         Phase   `json:"snapshot"`
}

// run is one cluster of one node with synthetic references.
type run struct {
	Config
	bed       *testbed.Testbed
	generator *load.Generator
}

// Run measures the start-up and the reference scan of a node with all shards, and then, on a second cluster with one
// shard, the snapshot that a joining node receives.
func Run(ctx context.Context, config Config) (*Result, error) {
	if config.Testbed.ShardCount < 1 || config.ReferencesPerShard < 1 || config.PutRate <= 0 || config.BaselineDuration <= 0 {
		return nil, fmt.Errorf("shard count is %d, references per shard %d, PUT rate %g and baseline %s, expected positive values",
			config.Testbed.ShardCount, config.ReferencesPerShard, config.PutRate, config.BaselineDuration)
	}
	config.Testbed.NodeCount = 1
	result := &Result{ReferenceCount: config.Testbed.ShardCount * config.ReferencesPerShard}
	err := testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) error {
		return (&run{Config: config, bed: bed}).measureScan(ctx, result)
	})
	if err != nil {
		return nil, err
	}
	config.Testbed.ShardCount = 1
	return result, testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) error {
		return (&run{Config: config, bed: bed}).measureSnapshot(ctx, &result.Snapshot)
	})
}

// prepareNode returns the size of the metadata, and how long the node took to become ready with it.
func (r *run) prepareNode(ctx context.Context) (metadataBytes int64, startDuration time.Duration, err error) {
	node := r.bed.GetNode(0)
	// The generator of the measurements must have no connection from before the restart.
	preloader, preloaderErr := r.bed.NewGenerator(r.bed.ListEndpoints(), bodySize, bodySize, 1)
	r.generator, err = r.bed.NewGenerator(r.bed.ListEndpoints(), bodySize, bodySize, 1)
	if err = errors.Join(err, preloaderErr); err != nil {
		return 0, 0, err
	}
	_, settingErr := node.RunAdminCommand(ctx, "config", "set", "scrub-rate", "0")
	_, preloadErr := r.bed.Preload(ctx, preloader, realObjectsPerShard*r.Testbed.ShardCount)
	if err := errors.Join(settingErr, preloadErr, node.Stop()); err != nil {
		return 0, 0, err
	}
	r.bed.Logf("adding %d synthetic references to each of %d shards", r.ReferencesPerShard, r.Testbed.ShardCount)
	if metadataBytes, err = populate(ctx, node.DataDirectory, r.Testbed.ShardCount, r.ReferencesPerShard); err != nil {
		return 0, 0, fmt.Errorf("add synthetic references: %w", err)
	}
	if err := r.bed.SettleDisk(ctx, time.Second); err != nil {
		return 0, 0, err
	}
	start := time.Now()
	if err = node.Start(ctx); err == nil {
		err = node.WaitReady(ctx)
	}
	return metadataBytes, time.Since(start), err
}

func (r *run) measureScan(ctx context.Context, result *Result) error {
	metadataBytes, startDuration, err := r.prepareNode(ctx)
	if err != nil {
		return err
	}
	result.MetadataBytes, result.StartSeconds = metadataBytes, startDuration.Seconds()
	nodeMonitor := r.bed.StartMonitor(ctx, time.Now(), time.Second)
	defer func() { result.MaxResidentBytes = monitor.FindMaximum(nodeMonitor.Stop(), monitor.GetResidentBytes) }()
	r.bed.Logf("scanning")
	if result.Scan.During, result.Scan.Seconds, err = r.runLoadDuring(ctx, r.waitHealed); err != nil {
		return err
	}
	result.Scan.Baseline, _, err = r.runLoadDuring(ctx, r.waitForBaseline)
	return err
}

func (r *run) measureSnapshot(ctx context.Context, phase *Phase) (err error) {
	if _, _, err = r.prepareNode(ctx); err == nil {
		err = r.waitHealed(ctx)
	}
	if err == nil {
		phase.Baseline, _, err = r.runLoadDuring(ctx, r.waitForBaseline)
	}
	if err == nil {
		r.bed.Logf("adding a node")
		phase.During, phase.Seconds, err = r.runLoadDuring(ctx, r.waitForSnapshot)
	}
	return err
}

// runLoadDuring sends PUTs until work returns.
func (r *run) runLoadDuring(ctx context.Context, work func(context.Context) error) (stats.Summary, float64, error) {
	stop := make(chan struct{})
	var workErr error
	var duration time.Duration
	go func() {
		defer close(stop)
		start := time.Now()
		workErr = work(ctx)
		duration = time.Since(start)
	}()
	report, err := r.generator.Run(ctx, load.Workload{Stop: stop, Write: load.Stream{Rate: r.PutRate}})
	<-stop
	if err = errors.Join(err, workErr); err != nil {
		return stats.Summary{}, 0, err
	}
	return report.Totals[load.KindPut], duration.Seconds(), report.Check()
}

func (r *run) waitHealed(ctx context.Context) error {
	return r.bed.WaitHealed(ctx, r.Testbed.HealTimeout)
}

func (r *run) waitForBaseline(ctx context.Context) error {
	async.Sleep(ctx, r.BaselineDuration)
	return ctx.Err()
}

// waitForSnapshot adds a node and returns when its replica has installed the snapshot.
func (r *run) waitForSnapshot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Testbed.HealTimeout)
	defer cancel()
	node, err := r.bed.AddNode(ctx)
	if err != nil {
		return err
	}
	isInstalled := func(replica adminapi.ReplicaStatus) bool {
		return replica.Node == node.Name && replica.AppliedIndex > 0
	}
	for async.Sleep(ctx, pollInterval) {
		var status adminapi.Status
		if err := r.bed.ReadStatus(ctx, &status); err != nil {
			return err
		}
		if len(status.Shards) > 0 && slices.ContainsFunc(status.Shards[0].Replicas, isInstalled) {
			return r.checkSnapshotSize(ctx)
		}
	}
	return fmt.Errorf("wait for the snapshot on %s: %w", node.Name, ctx.Err())
}

// checkSnapshotSize fails if the new replica was filled from the log, which lacks the synthetic references.
func (r *run) checkSnapshotSize(ctx context.Context) error {
	metrics, err := r.bed.GetNode(0).ScrapeMetrics(ctx)
	if err != nil {
		return err
	}
	sentBytes, minBytes := metrics.GetSum("kavrel_repair_upload_bytes_total"), r.ReferencesPerShard*len(chunk.Hash{})
	if sentBytes < float64(minBytes) {
		return fmt.Errorf("the leader uploaded %.0f bytes, expected a snapshot of at least %d", sentBytes, minBytes)
	}
	return nil
}

// WriteText prints the latencies and then the headline figures.
func (r *Result) WriteText(output io.Writer) error {
	table := load.NewTable(output, "PUT")
	table.AddRow("during the scan", r.Scan.During)
	table.AddRow("after the scan", r.Scan.Baseline)
	table.AddRow("before the snapshot", r.Snapshot.Baseline)
	table.AddRow("during the snapshot", r.Snapshot.During)
	flushErr := table.Flush()
	_, err := fmt.Fprintf(output, "references %d\nmetadata_mib %d\nmax_rss_mib %d\nstart_seconds %.2f\nscan_seconds %.1f\nsnapshot_seconds %.1f\n",
		r.ReferenceCount, r.MetadataBytes>>20, r.MaxResidentBytes>>20, r.StartSeconds, r.Scan.Seconds, r.Snapshot.Seconds)
	return errors.Join(flushErr, err)
}

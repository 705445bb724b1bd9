// Package growth measures how a cluster splits and moves its shards while nodes join under load.
package growth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	objectSize = 8 << 10
	// writeSize is small, so that the stored bytes hardly change during a step.
	writeSize     = 16
	fetchedMetric = "kavrel_repair_fetched_bytes_total"
)

// Config configures Run.
type Config struct {
	// Testbed describes the cluster before it grows.
	Testbed testbed.Config
	// NodeCounts has the size after each step.
	NodeCounts  []int
	ObjectCount int
	// Rate is that of the PUTs and that of the GETs, per second.
	Rate float64
}

// Phase describes the requests beside one change. None of them is repeated.
type Phase struct {
	Seconds float64       `json:"seconds"`
	Put     stats.Summary `json:"put"`
	Get     stats.Summary `json:"get"`
}

// Step lasts from the start of the added nodes until no split or move remains.
type Step struct {
	Phase
	NodeCount  int `json:"nodes"`
	ShardCount int `json:"shards"`
	// ShareDeviation is the largest difference of a node's bytes from the mean, as a part of the mean.
	ShareDeviation float64 `json:"share_deviation"`
	// MovedRatio is the fetched bytes divided by the added nodes' equal share of the bytes that preceded the step.
	MovedRatio float64 `json:"moved_ratio"`
}

// Result describes one run.
type Result struct {
	Steps []Step `json:"steps"`
	// Rebuild follows the wipe of the last node, whose replicas go to ReceiverCount nodes.
	Rebuild       Phase `json:"rebuild"`
	ReceiverCount int   `json:"receivers"`
}

type run struct {
	Config
	bed            *testbed.Testbed
	reader, writer *load.Generator
}

// Run grows the cluster and then wipes a node. The first nodes take all requests. A failed request is an error.
func Run(ctx context.Context, config Config) (*Result, error) {
	sizes := append([]int{config.Testbed.NodeCount}, config.NodeCounts...)
	if len(sizes) < 2 || sizes[0] < placement.ShardVoterCount || !slices.IsSorted(sizes) || len(slices.Compact(slices.Clone(sizes))) < len(sizes) {
		return nil, fmt.Errorf("the node counts are %v, expected at least two that rise from %d or more", sizes, placement.ShardVoterCount)
	}
	if config.ObjectCount < 1 || config.Rate <= 0 {
		return nil, fmt.Errorf("object count is %d and rate %g, expected positive values", config.ObjectCount, config.Rate)
	}
	result := &Result{}
	return result, testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) error {
		reader, readerErr := bed.NewGenerator(bed.ListEndpoints(), objectSize, objectSize, 1)
		writer, writerErr := bed.NewGenerator(bed.ListEndpoints(), writeSize, writeSize, 1)
		_, settingErr := bed.RunAdminCommand(ctx, "config", "set", "auto-split", "on")
		if err := errors.Join(readerErr, writerErr, settingErr); err != nil {
			return err
		}
		if _, err := bed.Preload(ctx, reader, config.ObjectCount); err != nil {
			return err
		}
		r := &run{config, bed, reader, writer}
		for _, nodeCount := range config.NodeCounts {
			step, err := r.growTo(ctx, nodeCount)
			if err != nil {
				return fmt.Errorf("grow to %d nodes: %w", nodeCount, err)
			}
			bed.Logf("%s", step.describe())
			result.Steps = append(result.Steps, step)
		}
		if err := r.wipeLastNode(ctx, result); err != nil {
			return fmt.Errorf("rebuild: %w", err)
		}
		return bed.VerifyHealed(ctx)
	})
}

func (r *run) growTo(ctx context.Context, nodeCount int) (step Step, err error) {
	r.bed.Logf("growing to %d nodes", nodeCount)
	addedCount := nodeCount - len(r.bed.ListNodes())
	before, listErr := r.listShards(ctx)
	fetchedBefore, err := r.sumFetchedBytes(ctx)
	if err = errors.Join(err, listErr); err != nil {
		return step, err
	}
	if step.Phase, err = r.measureLoad(ctx, func() error {
		if err := errors.Join(async.Map(make([]struct{}, addedCount), func(struct{}) error {
			node, err := r.bed.AddNode(ctx)
			if err != nil {
				return err
			}
			return node.WaitReady(ctx)
		})...); err != nil {
			return err
		}
		_, err := r.bed.RunAdminCommand(ctx, "wait-healed", "--moves", "--timeout", r.Testbed.HealTimeout.String())
		return err
	}); err != nil {
		return step, err
	}
	after, listErr := r.listShards(ctx)
	fetchedAfter, err := r.sumFetchedBytes(ctx)
	step.NodeCount, step.ShardCount = nodeCount, len(after)
	_, bytesBefore := sumBytesByNode(before)
	step.MovedRatio = (fetchedAfter - fetchedBefore) / (bytesBefore * float64(addedCount) / float64(nodeCount))
	nodeBytes, bytesAfter := sumBytesByNode(after)
	for _, node := range r.bed.ListNodes() {
		step.ShareDeviation = max(step.ShareDeviation, math.Abs(nodeBytes[node.Name]*float64(nodeCount)/bytesAfter-1))
	}
	return step, errors.Join(err, listErr)
}

func sumBytesByNode(shards []adminapi.Shard) (nodeBytes map[string]float64, totalBytes float64) {
	nodeBytes = map[string]float64{}
	for _, shard := range shards {
		for _, name := range shard.Nodes {
			nodeBytes[name] += float64(shard.Bytes)
			totalBytes += float64(shard.Bytes)
		}
	}
	return nodeBytes, totalBytes
}

// wipeLastNode counts the receivers before moves refill the node.
func (r *run) wipeLastNode(ctx context.Context, result *Result) error {
	wiped := r.bed.GetNode(len(r.bed.ListNodes()) - 1)
	r.bed.Logf("wiping %s", wiped.Name)
	before, listErr := r.listShards(ctx)
	_, err := r.bed.RunAdminCommand(ctx, "config", "set", "pause-rebalance", "true")
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	if result.Rebuild, err = r.measureLoad(ctx, func() error {
		return errors.Join(wiped.Wipe(), wiped.Start(ctx), wiped.WaitReady(ctx), r.bed.WaitHealed(ctx, r.Testbed.HealTimeout))
	}); err != nil {
		return err
	}
	after, err := r.listShards(ctx)
	receivers := map[string]bool{}
	for index, shard := range after[:min(len(after), len(before))] {
		for _, name := range shard.Nodes {
			if name == wiped.Name || !slices.Contains(before[index].Nodes, name) {
				receivers[name] = true
			}
		}
	}
	result.ReceiverCount = len(receivers)
	return err
}

// measureLoad sends requests until change returns.
func (r *run) measureLoad(ctx context.Context, change func() error) (phase Phase, err error) {
	var tasks errgroup.Group
	stop, startTime := make(chan struct{}), time.Now()
	runLoad := func(generator *load.Generator, workload load.Workload, kind load.Kind, summary *stats.Summary) {
		tasks.Go(func() error {
			report, err := generator.Run(ctx, workload)
			if err != nil {
				return err
			}
			*summary = report.Totals[kind]
			return report.Check()
		})
	}
	runLoad(r.reader, load.Workload{Stop: stop, Get: load.Stream{Rate: r.Rate}}, load.KindGet, &phase.Get)
	runLoad(r.writer, load.Workload{Stop: stop, Write: load.Stream{Rate: r.Rate}}, load.KindPut, &phase.Put)
	err = change()
	phase.Seconds = time.Since(startTime).Seconds()
	close(stop)
	err = errors.Join(err, tasks.Wait())
	return phase, err
}

func (r *run) listShards(ctx context.Context) (shards []adminapi.Shard, err error) {
	output, err := r.bed.RunAdminCommand(ctx, "shard", "list", "--json")
	if err == nil {
		err = json.Unmarshal(output, &shards)
	}
	return shards, err
}

func (r *run) sumFetchedBytes(ctx context.Context) (total float64, err error) {
	for _, node := range r.bed.ListNodes() {
		var metrics localcluster.Metrics
		if metrics, err = node.ScrapeMetrics(ctx); err != nil {
			return 0, err
		}
		total += metrics.GetSum(fetchedMetric)
	}
	return total, nil
}

func (s Step) describe() string {
	return fmt.Sprintf("%d nodes: shards %d, seconds %.0f, share_deviation %.3f, moved_ratio %.3f", s.NodeCount, s.ShardCount, s.Seconds, s.ShareDeviation, s.MovedRatio)
}

// WriteText prints the latencies and then the headline figures.
func (r *Result) WriteText(output io.Writer) error {
	table, figures := load.NewTable(output, ""), ""
	addRows := func(name string, phase Phase) {
		table.AddRow("PUT, "+name, phase.Put)
		table.AddRow("GET, "+name, phase.Get)
	}
	for _, step := range r.Steps {
		addRows(fmt.Sprintf("to %d nodes", step.NodeCount), step.Phase)
		figures += step.describe() + "\n"
	}
	addRows("rebuild", r.Rebuild)
	flushErr := table.Flush()
	_, err := fmt.Fprintf(output, "%sreceivers %d\n", figures, r.ReceiverCount)
	return errors.Join(flushErr, err)
}

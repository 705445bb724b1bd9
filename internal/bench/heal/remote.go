package heal

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// secondaryStatusInterval is long because each status request reaches every node.
const secondaryStatusInterval = 10 * time.Second

// Fault describes a fault that someone else injects into an existing cluster.
type Fault struct {
	// WarmUpSeconds of load precede the baseline, and the fault is injected at Second of the load.
	WarmUpSeconds int
	Second        int
	// DurationSeconds, if positive, is measured instead of a rebuild.
	DurationSeconds int
	// NodeNames select the shards of Bucket whose latency is measured. If there are none, all shards are.
	NodeNames []string
	Bucket    string
	// Admin is a node that the fault does not affect. It is required for NodeNames and for a rebuild.
	Admin *adminapi.Client
	// SampledNodes are scraped every second.
	SampledNodes []*adminapi.Client
	// IsSecondary means that another generator times the rebuild, so this one only has to notice its end.
	IsSecondary       bool
	ShouldAwaitRefill bool
}

// Observe runs workload across fault, for at most the workload's duration.
func Observe(ctx context.Context, generator *load.Generator, workload load.Workload, fault Fault) (*Result, error) {
	if fault.WarmUpSeconds < 0 || fault.Second < fault.WarmUpSeconds+2 || float64(fault.Second+max(fault.DurationSeconds, 1)) > workload.Duration.Seconds() {
		return nil, fmt.Errorf("the fault starts at second %d and lasts %d s, expected it between 2 s after the warm-up of %d s and the end of the load at %s",
			fault.Second, fault.DurationSeconds, fault.WarmUpSeconds, workload.Duration)
	}
	m := &measurement{
		start: time.Now().Add(time.Until(workload.Start)), admin: fault.Admin, statusInterval: time.Second, bucket: fault.Bucket, faultNodeNames: fault.NodeNames,
		result: &Result{
			BaselineStartSecond: fault.WarmUpSeconds, BaselineEndSecond: fault.Second - 1,
			FaultSecond: fault.Second, FaultDurationSeconds: fault.DurationSeconds, IsSecondary: fault.IsSecondary,
		},
	}
	if fault.IsSecondary {
		m.statusInterval = secondaryStatusInterval
		if fault.DurationSeconds > 0 {
			m.statusInterval = 0
		}
	}
	nodes := monitor.Start(ctx, m.start, time.Second, func(ctx context.Context) (monitor.Sample, error) {
		return monitor.SampleNodes(ctx, fault.SampledNodes, m.start, time.Second*9/10), nil
	})
	return m.result, m.run(ctx, generator, workload, nodes, func(ctx context.Context) error {
		if err := m.sleepUntilSecond(ctx, fault.Second+fault.DurationSeconds); err != nil || fault.DurationSeconds > 0 {
			return err
		}
		if err := m.waitForRebuild(ctx); err != nil || !fault.ShouldAwaitRefill {
			return err
		}
		return m.waitForRefill(ctx)
	})
}

// waitForRebuild waits until the status shows the fault, and then until the cluster is healed.
func (m *measurement) waitForRebuild(ctx context.Context) error {
	before, hasSeenFault := findStatusBefore(m.statuses.ListSamples(), m.result.FaultSecond), false
	m.result.LostBodies, m.result.LostBytes = before.BodyCount, before.LiveBytes
	err := m.waitForStatus(ctx, func(sample StatusSample) bool {
		hasSeenFault = hasSeenFault || !sample.IsHealed && (before.IsHealed || len(before.NodeIDs) == 0) ||
			sample.BodyCount < before.BodyCount || !slices.Equal(sample.NodeIDs, before.NodeIDs)
		return hasSeenFault && (sample.IsHealed || !m.result.IsSecondary)
	})
	request := &adminapi.WaitRequest{MaxWaitMillis: 1000}
	for ; err == nil && !m.result.IsSecondary; err = s3client.Sleep(ctx, pollInterval) {
		if result, err := adminapi.WaitHealed.Call(ctx, m.admin, request); err == nil {
			if request.ContinueAfter(result); result.IsHealed {
				break
			}
		}
	}
	if err == nil {
		m.recordHealed()
	}
	return err
}

// Merge combines the results of generators that observed one fault with the same start time.
func Merge(results []*Result) (*Result, error) {
	primaryIndex := slices.IndexFunc(results, func(result *Result) bool { return !result.IsSecondary })
	if primaryIndex < 0 {
		return nil, fmt.Errorf("all %d reports are from secondary generators, expected one that timed the rebuild", len(results))
	}
	merged := *results[primaryIndex]
	var reports []*load.Report
	samplesBySecond := map[int]monitor.Sample{}
	for _, result := range results {
		if result.Load.Start.Sub(merged.Load.Start).Round(time.Second) != 0 || result.FaultSecond != merged.FaultSecond {
			return nil, fmt.Errorf("reports start at %s and %s with faults at seconds %d and %d, expected equal values",
				merged.Load.Start.Format(time.RFC3339), result.Load.Start.Format(time.RFC3339), merged.FaultSecond, result.FaultSecond)
		}
		reports = append(reports, result.Load)
		for _, sample := range result.Samples {
			combined := samplesBySecond[int(sample.Seconds)]
			combined.Seconds = sample.Seconds
			for _, node := range sample.Nodes {
				if !slices.ContainsFunc(combined.Nodes, func(other monitor.NodeSample) bool { return other.Address == node.Address }) {
					combined.Nodes, combined.MissingBodies = append(combined.Nodes, node), combined.MissingBodies+node.MissingBodies
				}
			}
			samplesBySecond[int(sample.Seconds)] = combined
		}
	}
	var err error
	if merged.Load, err = load.Merge(reports); err != nil {
		return nil, err
	}
	merged.Samples = slices.SortedFunc(maps.Values(samplesBySecond), func(first, second monitor.Sample) int { return cmp.Compare(first.Seconds, second.Seconds) })
	return &merged, nil
}

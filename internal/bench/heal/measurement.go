package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/monitor"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// statusOffset keeps status requests away from the whole seconds, at which faults are injected.
	statusOffset = 250 * time.Millisecond
	// A refill has ended after refillGapSeconds without a move if the fault's nodes have their replicas again, and
	// otherwise after refillDelaySeconds, which exceeds the time for which a cluster postpones a refill.
	refillGapSeconds   = 2
	refillDelaySeconds = 45
)

var errLoadEnded = errors.New("the load has ended")

// StatusSample is an extract of `kavrel status`.
type StatusSample struct {
	// Seconds is when the status was requested.
	Seconds          float64 `json:"seconds"`
	IsHealed         bool    `json:"healed"`
	MovingShardCount int     `json:"moving_shards"`
	MinimumSeconds   float64 `json:"minimum_seconds,omitempty"`
	EstimatedSeconds float64 `json:"estimated_seconds,omitempty"`
	// UnhealedShardCount shards have a defect. Reason is that of the first.
	UnhealedShardCount int    `json:"unhealed_shards,omitempty"`
	Reason             string `json:"reason,omitempty"`
	// The remaining fields describe those of the fault's nodes that answered.
	NodeIDs      []string `json:"node_ids"`
	ReplicaCount int      `json:"replicas"`
	BodyCount    int64    `json:"bodies"`
	LiveBytes    int64    `json:"live_bytes"`
}

func extractStatus(status *adminapi.Status, nodeNames ...string) StatusSample {
	sample := StatusSample{
		IsHealed: status.IsHealed, MovingShardCount: status.MovingShardCount,
		MinimumSeconds: status.Repair.MinimumSeconds, EstimatedSeconds: status.Repair.EstimatedSeconds,
	}
	for _, shard := range status.Shards {
		if shard.Reason != "" {
			sample.UnhealedShardCount, sample.Reason = sample.UnhealedShardCount+1, cmp.Or(sample.Reason, shard.Reason)
		}
	}
	for _, node := range status.Nodes {
		if node.IsAnswering && slices.Contains(nodeNames, node.Name) {
			sample.NodeIDs, sample.ReplicaCount = append(sample.NodeIDs, node.ID), sample.ReplicaCount+node.ReplicaCount
			for _, disk := range node.Disks {
				sample.BodyCount, sample.LiveBytes = sample.BodyCount+disk.BodyCount, sample.LiveBytes+disk.LiveBytes
			}
		}
	}
	return sample
}

// measurement runs a load across a fault and samples the cluster, which may be local or remote.
type measurement struct {
	start time.Time
	// admin is asked for the status every statusInterval, unless it is nil or that is zero.
	admin          *adminapi.Client
	statusInterval time.Duration
	bucket         string
	faultNodeNames []string
	result         *Result
	statuses       *monitor.Monitor[StatusSample]
}

// run starts the workload, calls followFault and ends the load when that returns. If the workload's duration elapses
// first, it cancels followFault. It stops the monitor nodes and adds all samples to the result.
func (m *measurement) run(
	ctx context.Context, generator *load.Generator, workload load.Workload, nodes *monitor.Monitor[monitor.Sample], followFault func(context.Context) error,
) (err error) {
	defer nodes.Stop()
	if len(m.faultNodeNames) > 0 {
		if workload.IsKeyAffected, err = m.buildKeyFilter(ctx); err != nil {
			return err
		}
	}
	if m.admin != nil && m.statusInterval > 0 {
		m.statuses = monitor.Start(ctx, m.start.Add(statusOffset), m.statusInterval, m.sampleStatus)
		defer m.statuses.Stop()
	}
	group, groupContext := errgroup.WithContext(ctx)
	faultContext, cancelFault := context.WithCancelCause(groupContext)
	defer cancelFault(nil)
	stopLoad := make(chan struct{})
	report := &load.Report{Start: m.start}
	if workload.IsEnabled() {
		workload.Start, workload.Stop = m.start, stopLoad
		group.Go(func() (err error) {
			defer cancelFault(errLoadEnded)
			report, err = generator.Run(groupContext, workload)
			return err
		})
	}
	group.Go(func() error {
		defer close(stopLoad)
		err := followFault(faultContext)
		if err == nil {
			// The load and the monitors continue into the next second, so that the last measured one is whole.
			err = s3client.Sleep(faultContext, time.Until(m.getNextSecond().Add(time.Second)))
		}
		if errors.Is(context.Cause(faultContext), errLoadEnded) {
			return nil
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	m.result.Load, m.result.Samples = report, nodes.Stop()
	if m.statuses != nil {
		m.result.Statuses = m.statuses.Stop()
	}
	return nil
}

// buildKeyFilter returns a function that reports whether a key's shard has a voter on one of the fault's nodes.
func (m *measurement) buildKeyFilter(ctx context.Context) (func(key string) bool, error) {
	var clusterMap cluster.Map
	export, err := adminapi.Export.Call(ctx, m.admin, &adminapi.Empty{})
	if err == nil {
		err = codec.Unmarshal(export.Map, &clusterMap)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cluster map: %w", err)
	}
	bucket := clusterMap.Buckets[m.bucket]
	if bucket == nil {
		return nil, fmt.Errorf("the cluster at %s has no bucket %q", m.admin.GetBaseURL(), m.bucket)
	}
	isAffected := map[cluster.GroupID]bool{}
	for _, name := range m.faultNodeNames {
		node := clusterMap.FindNode(name)
		if node == nil {
			return nil, fmt.Errorf("the cluster at %s has no node %q", m.admin.GetBaseURL(), name)
		}
		for shard, placement := range clusterMap.Shards {
			if slices.Contains(placement.ListHosts(), node.ID) {
				isAffected[cluster.GroupID(shard)] = true
			}
		}
	}
	if len(isAffected) == 0 {
		return nil, fmt.Errorf("nodes %q host no shard; wait until an earlier wipe is refilled", m.faultNodeNames)
	}
	m.result.AffectedShardCount, m.result.ShardCount = len(isAffected), len(clusterMap.Shards)
	return func(key string) bool { return isAffected[clusterMap.LocateKey(bucket, key)] }, nil
}

func (m *measurement) sampleStatus(ctx context.Context) (StatusSample, error) {
	seconds := time.Since(m.start).Seconds()
	status, err := adminapi.GetStatus.Call(ctx, m.admin, &adminapi.Empty{})
	if err != nil {
		return StatusSample{}, err
	}
	sample := extractStatus(status, m.faultNodeNames...)
	sample.Seconds = seconds
	return sample, nil
}

// waitForStatus passes each status that is requested from now on to isDone, until that returns true.
func (m *measurement) waitForStatus(ctx context.Context, isDone func(StatusSample) bool) error {
	lastSeconds := time.Since(m.start).Seconds()
	for s3client.Sleep(ctx, pollInterval) == nil {
		for _, sample := range m.statuses.ListSamples() {
			if sample.Seconds > lastSeconds {
				if lastSeconds = sample.Seconds; isDone(sample) {
					return nil
				}
			}
		}
	}
	return context.Cause(ctx)
}

// recordHealed ends the heal time now.
func (m *measurement) recordHealed() {
	m.result.HealSeconds = time.Since(m.start).Seconds() - float64(m.result.FaultSecond)
}

// waitForRefill returns when the planned moves that follow a rebuild have ended.
func (m *measurement) waitForRefill(ctx context.Context) error {
	before := findStatusBefore(m.statuses.ListSamples(), m.result.FaultSecond)
	lastMoveSeconds := time.Since(m.start).Seconds()
	m.result.IsRefillUnfinished = true
	return m.waitForStatus(ctx, func(sample StatusSample) bool {
		if sample.MovingShardCount > 0 || !sample.IsHealed {
			lastMoveSeconds = sample.Seconds + m.statusInterval.Seconds()
		}
		// Balanced replica counts differ by one per node.
		hasReplicas, idleSeconds := sample.ReplicaCount >= before.ReplicaCount-len(m.faultNodeNames), sample.Seconds-lastMoveSeconds
		m.result.IsRefillUnfinished = idleSeconds < refillDelaySeconds && (!hasReplicas || idleSeconds < refillGapSeconds)
		return !m.result.IsRefillUnfinished
	})
}

// findStatusBefore returns the last status before second in which most of the fault's nodes answered, or the zero value.
func findStatusBefore(samples []StatusSample, second int) (last StatusSample) {
	for _, sample := range samples {
		if sample.Seconds < float64(second) && len(sample.NodeIDs) >= len(last.NodeIDs) {
			last = sample
		}
	}
	return last
}

func (m *measurement) sleepUntilSecond(ctx context.Context, second int) error {
	return s3client.Sleep(ctx, time.Until(m.start.Add(time.Duration(second)*time.Second)))
}

// getNextSecond returns the next boundary between two seconds of the series.
func (m *measurement) getNextSecond() time.Time {
	return m.start.Add(time.Since(m.start).Truncate(time.Second) + time.Second)
}

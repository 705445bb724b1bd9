package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	minNodeCount = 3
	// warmUpSeconds of load open the connections and are left out of the baseline.
	warmUpSeconds = 2
	// corruptBodyDivisor gives the share of a bad source's bodies that is corrupt.
	corruptBodyDivisor = 100
)

// Config configures Run.
type Config struct {
	// Testbed's node and shard counts are replaced with the scenario's.
	Testbed  testbed.Config
	Scenario Scenario
	// BaselineSeconds is how long the load runs before the fault.
	BaselineSeconds int
	// SettleTime is the idle time after the preload and after deleting wiped data.
	SettleTime time.Duration
	// ShouldDeleteWipedData frees the wiped node's disk space before the rebuild instead of after the run.
	// The node is down meanwhile, and that time belongs neither to the baseline nor to the rebuild.
	ShouldDeleteWipedData bool
	// ShouldAwaitRefill continues the load until the planned moves after the rebuild have ended.
	ShouldAwaitRefill bool
	// ControlSeconds, if positive, replaces the fault with this much time without one.
	ControlSeconds int
	// ShouldRecordTimeline scrapes all nodes every timelineInterval during the rebuild, which adds to their load.
	ShouldRecordTimeline bool
}

// runner is the state of one Run. The last node rebuilds, node 1 is the bad source, and node 0 is never disturbed.
type runner struct {
	Config
	measurement
	bed      *testbed.Testbed
	receiver *localcluster.Node
	// peakBacklog is the largest backlog of the receiver that the steps have seen.
	peakBacklog float64
}

// Run preloads a new cluster, measures the load without repair, injects the fault, measures the same load until the
// cluster is healed, reads every key back and verifies every copy. It returns a result once the cluster has healed,
// even if it also returns an error for a bad copy. Result.Check reports what the clients saw.
func Run(ctx context.Context, config Config) (*Result, error) {
	if config.Scenario.NodeCount < minNodeCount || config.Scenario.ObjectCount < 1 || config.BaselineSeconds < 1 {
		return nil, fmt.Errorf("node count %d, object count %d and baseline seconds %d must be at least %d, 1 and 1",
			config.Scenario.NodeCount, config.Scenario.ObjectCount, config.BaselineSeconds, minNodeCount)
	}
	config.Testbed.NodeCount, config.Testbed.ShardCount = config.Scenario.NodeCount, config.Scenario.ShardCount
	r := &runner{Config: config, measurement: measurement{statusInterval: cmp.Or(config.Scenario.StatusInterval, time.Second), bucket: testbed.BucketName, result: &Result{}}}
	err := testbed.Run(ctx, config.Testbed, r.runBenchmark)
	if r.result.Load == nil {
		return nil, err
	}
	return r.result, err
}

func (r *runner) runBenchmark(ctx context.Context, bed *testbed.Testbed) error {
	r.bed, r.receiver = bed, bed.GetNode(r.Scenario.NodeCount-1)
	endpoints := bed.ListEndpoints()
	// Requests to a paused process would only measure the pause.
	if r.Scenario.Outage > 0 {
		endpoints = endpoints[:r.receiver.Index]
	}
	if r.Scenario.HasBadSource {
		endpoints = slices.Delete(endpoints, badSourceIndex, badSourceIndex+1)
	}
	generator, err := bed.NewGenerator(endpoints, r.Scenario.MinSize, r.Scenario.MaxSize, load.DefaultMaxAttempts)
	if err != nil {
		return err
	}
	if err := r.prepareData(ctx, generator); err != nil {
		return err
	}
	if err := r.measureRebuild(ctx, generator); err != nil {
		return err
	}
	bed.Logf("reading back every key")
	r.result.Load.ReadBack = generator.ReadBack(ctx, testbed.BatchWorkerCount)
	if r.Scenario.HasBadSource {
		return bed.RepairCorruption(ctx)
	}
	return bed.VerifyHealed(ctx)
}

func (r *runner) prepareData(ctx context.Context, generator *load.Generator) error {
	peakRate, err := r.bed.Preload(ctx, generator, r.Scenario.ObjectCount)
	if err != nil {
		return err
	}
	if r.Scenario.PeakFraction > 0 {
		r.Scenario.PutRate = r.Scenario.PeakFraction * peakRate
	}
	r.result.Scenario, r.result.PreloadPerSecond = r.Scenario, peakRate
	return r.bed.SettleDisk(ctx, r.SettleTime)
}

func (r *runner) measureRebuild(ctx context.Context, generator *load.Generator) error {
	r.start, r.admin, r.faultNodeNames = time.Now(), r.bed.AdminClients[0], []string{r.receiver.Name}
	return r.run(ctx, generator, r.Scenario.buildWorkload(), r.bed.StartMonitor(ctx, r.start, time.Second), func(ctx context.Context) error {
		r.bed.Logf("measuring the baseline for %d s", r.BaselineSeconds)
		r.result.BaselineStartSecond, r.result.BaselineEndSecond = warmUpSeconds, warmUpSeconds+r.BaselineSeconds
		// The baseline's last operations complete during one more second, so the fault does not delay them.
		r.result.FaultSecond, r.result.FaultDurationSeconds = r.result.BaselineEndSecond+1, r.ControlSeconds
		if err := r.sleepUntilSecond(ctx, r.result.FaultSecond+r.ControlSeconds); err != nil || r.ControlSeconds > 0 {
			return err
		}
		if err := r.injectFaultAndHeal(ctx); err != nil {
			return err
		}
		r.recordHealed()
		if r.recordEvent("healed"); !r.ShouldAwaitRefill {
			return nil
		}
		ctx, cancel := context.WithTimeoutCause(ctx, r.Testbed.HealTimeout, fmt.Errorf("the refill did not end within %s", r.Testbed.HealTimeout))
		defer cancel()
		return r.waitForRefill(ctx)
	})
}

// injectFaultAndHeal starts the heal time at the wipe, or at the end of the outage, and returns when the cluster is healed.
func (r *runner) injectFaultAndHeal(ctx context.Context) error {
	if err := r.prepareFault(ctx); err != nil {
		return err
	}
	healStart := r.getNextSecond()
	if r.ShouldRecordTimeline {
		timeline := r.startTimeline(ctx, healStart)
		defer func() { r.result.Timeline = summarizeTimeline(timeline.Stop()) }()
	}
	if err := s3client.Sleep(ctx, time.Until(healStart)); err != nil {
		return err
	}
	r.result.FaultSecond = int(healStart.Sub(r.start) / time.Second)
	if r.Scenario.Outage > 0 {
		r.recordEvent("resume " + r.receiver.Name)
		r.receiver.Resume()
	} else {
		r.recordEvent("start wiped " + r.receiver.Name)
		if err := r.receiver.Wipe(); err != nil {
			return err
		}
		if err := r.receiver.Start(ctx); err != nil {
			return err
		}
	}
	return r.waitHealedWithSteps(ctx)
}

// prepareFault does everything that precedes the start of the heal time.
func (r *runner) prepareFault(ctx context.Context) error {
	if r.Scenario.Outage > 0 {
		r.recordEvent("pause " + r.receiver.Name)
		r.receiver.Pause()
		return s3client.Sleep(ctx, r.Scenario.Outage)
	}
	var status adminapi.Status
	if err := r.bed.ReadStatus(ctx, &status); err != nil {
		return err
	}
	lost := extractStatus(&status, r.receiver.Name)
	r.result.LostBodies, r.result.LostBytes = lost.BodyCount, lost.LiveBytes
	if source := r.bed.GetNode(badSourceIndex); r.Scenario.HasBadSource {
		bodyCount := extractStatus(&status, source.Name).BodyCount
		flippedCount, err := source.CorruptBodies(rand.New(rand.NewPCG(uint64(bodyCount), 0)), int(bodyCount/corruptBodyDivisor))
		if err != nil {
			return err
		}
		r.recordEvent(fmt.Sprintf("corrupt %d bodies of %s", flippedCount, source.Name))
	}
	if len(r.Scenario.RepairRates) > 0 {
		if err := r.setRepairRate(ctx, r.Scenario.RepairRates[0]); err != nil {
			return err
		}
	}
	if !r.ShouldDeleteWipedData {
		return nil
	}
	r.recordEvent("delete data of " + r.receiver.Name)
	if err := errors.Join(r.receiver.Wipe(), r.bed.DeleteTrash()); err != nil {
		return err
	}
	return r.bed.SettleDisk(ctx, r.SettleTime)
}

// recordEvent must not be called concurrently.
func (r *runner) recordEvent(description string) {
	r.bed.Logf("%s", description)
	r.result.Events = append(r.result.Events, Event{Seconds: time.Since(r.start).Seconds(), Description: description})
}

// Package shardsplit measures the split of one large shard under load.
package shardsplit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/stats"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const (
	bodySize           = 256
	preloadWorkerCount = 512
	pollInterval       = time.Second
)

// Config configures Run.
type Config struct {
	// Testbed has one shard, whatever its ShardCount.
	Testbed     testbed.Config
	ObjectCount int
	// Rate is that of the PUTs and that of the GETs, per second.
	Rate             float64
	BaselineDuration time.Duration
}

// Phase describes the requests beside one part of the run.
type Phase struct {
	Seconds float64       `json:"seconds"`
	Put     stats.Summary `json:"put"`
	Get     stats.Summary `json:"get"`
}

// Result describes one run.
type Result struct {
	Baseline Phase `json:"baseline"`
	// Split lasts until `kavrel shard split` returns, and Purge until the parent has removed the child's objects.
	Split Phase `json:"split"`
	Purge Phase `json:"purge"`
}

// Run stores objects of one chunk in the only shard, splits it and waits until the cluster is healed.
func Run(ctx context.Context, config Config) (*Result, error) {
	if config.ObjectCount < 1 || config.Rate <= 0 || config.BaselineDuration <= 0 {
		return nil, fmt.Errorf("object count is %d, rate %g and baseline %s, expected positive values", config.ObjectCount, config.Rate, config.BaselineDuration)
	}
	config.Testbed.ShardCount = 1
	result := &Result{}
	return result, testbed.Run(ctx, config.Testbed, func(ctx context.Context, bed *testbed.Testbed) error {
		generator, err := bed.NewGenerator(bed.ListEndpoints(), bodySize, bodySize, 1)
		if err != nil {
			return err
		}
		bed.Logf("storing %d objects", config.ObjectCount)
		if err := errors.Join(generator.Preload(ctx, config.ObjectCount, preloadWorkerCount).Check(), bed.WaitHealed(ctx, config.Testbed.HealTimeout)); err != nil {
			return err
		}
		for _, step := range []struct {
			name  string
			phase *Phase
			run   func() error
		}{
			{"settling", &Phase{}, func() error { return s3client.Sleep(ctx, config.BaselineDuration) }},
			{"baseline", &result.Baseline, func() error { return s3client.Sleep(ctx, config.BaselineDuration) }},
			{"split", &result.Split, func() error { _, err := bed.RunAdminCommand(ctx, "shard", "split", "0"); return err }},
			{"purge", &result.Purge, func() error { return waitForPurge(ctx, bed) }},
		} {
			bed.Logf("%s", step.name)
			if err := step.phase.measureLoad(ctx, generator, config.Rate, step.run); err != nil {
				return fmt.Errorf("%s: %w", step.name, err)
			}
		}
		return bed.WaitHealed(ctx, config.Testbed.HealTimeout)
	})
}

// measureLoad sends requests until run returns.
func (p *Phase) measureLoad(ctx context.Context, generator *load.Generator, rate float64, run func() error) error {
	stop := make(chan struct{})
	var runErr error
	go func() {
		defer close(stop)
		startTime := time.Now()
		runErr = run()
		p.Seconds = time.Since(startTime).Seconds()
	}()
	report, err := generator.Run(ctx, load.Workload{Stop: stop, Write: load.Stream{Rate: rate}, Get: load.Stream{Rate: rate}})
	<-stop
	if err = errors.Join(err, runErr); err != nil {
		return err
	}
	p.Put, p.Get = report.Totals[load.KindPut], report.Totals[load.KindGet]
	return report.Check()
}

// waitForPurge returns once the object count of shard 0 no longer falls.
func waitForPurge(ctx context.Context, bed *testbed.Testbed) error {
	for previousCount := int64(math.MaxInt64); ; {
		var shards []adminapi.Shard
		output, err := bed.RunAdminCommand(ctx, "shard", "list", "--json")
		if err := errors.Join(err, json.Unmarshal(output, &shards)); err != nil || shards[0].ObjectCount >= previousCount {
			return err
		}
		previousCount = shards[0].ObjectCount
		if err := s3client.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// WriteText prints the latencies and then the headline figures. The slowest request of the split bounds the pause of the moved keys.
func (r *Result) WriteText(output io.Writer) error {
	table := load.NewTable(output, "")
	for index, phase := range []Phase{r.Baseline, r.Split, r.Purge} {
		name := []string{"baseline", "split", "purge"}[index]
		table.AddRow("PUT, "+name, phase.Put)
		table.AddRow("GET, "+name, phase.Get)
	}
	flushErr := table.Flush()
	_, err := fmt.Fprintf(output, "put_p99_ratio %.2f\nget_p99_ratio %.2f\nslowest_ms %.0f\npurge_seconds %.1f\nsplit_seconds %.1f\n",
		r.Split.Put.P99Ms/r.Baseline.Put.P99Ms, r.Split.Get.P99Ms/r.Baseline.Get.P99Ms, max(r.Split.Put.MaxMs, r.Split.Get.MaxMs), r.Purge.Seconds, r.Split.Seconds)
	return errors.Join(flushErr, err)
}

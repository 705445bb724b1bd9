// Package simulation runs seeded fault schedules against whole clusters. docs/simulation.md describes it.
package simulation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	// defaultScheduleCount does not depend on the machine, so every run has the same seeds.
	defaultScheduleCount = 384
	// processTimeout is real time. It ends a schedule whose simulated clock has stopped, with the watchdog's report.
	processTimeout = 4 * time.Minute
	// maxReportedLineCount bounds the output of one failed schedule.
	maxReportedLineCount = 1500
)

var (
	firstSeed     = flag.Uint64("simulation.first-seed", 1, "seed of the first schedule")
	scheduleCount = flag.Uint64("simulation.count", defaultScheduleCount,
		"number of schedules; 1 runs the schedule in the test's own process")
	// hasAutomaticSplits is off because 32 or more shards make a schedule five times as expensive. Set it after a change to splits (journal/simulation.md).
	hasAutomaticSplits = flag.Bool("simulation.auto-split", false, "let the cluster split its shards by itself during the faults")
)

// TestSchedules gives each schedule a process of its own, so that a panic or a hang is reported with its seed.
func TestSchedules(t *testing.T) {
	if *scheduleCount == 1 {
		executeSchedule(t, generateSchedule(*firstSeed))
		return
	}
	runSchedules(t, *scheduleCount, generateSchedule)
}

// executeSchedule runs s, whose seed is the first, in this process.
func executeSchedule(t *testing.T, s *schedule) {
	t.Log(s)
	var operations history.History
	overrides := &nodeOverrides{encryption: newEncryptionPlan(*firstSeed)}
	overrides.hasPreviousRelease.Store(hasUpgrade(*firstSeed))
	s.cluster.ConfigureNode = overrides.configureNode
	w := startWatchdog(t)
	simcluster.Run(t, s.cluster, func(t *testing.T, c *simcluster.Cluster) {
		r := newRun(t, c, s, overrides)
		r.services.Go(func() { w.recordSimulatedTime(r.ctx) })
		operations = r.execute()
	})
	t.Log(operations.CountOutcomes())
	require.NoError(t, checkHistory(operations))
}

// runSchedules runs the test of t for count seeds, each in a process.
func runSchedules(t *testing.T, count uint64, generate func(seed uint64) *schedule) {
	testName := t.Name()
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			output, err := runInProcess(t.Context(), testName, seed)
			if err != nil {
				recordFailure(t, err, output)
				lines := strings.Split(output, "\n")
				t.Errorf("%v\n%s\nrepeat it with: go test ./test/simulation -run %s -simulation.count 1 -simulation.first-seed %d -count 20\n%s",
					err, generate(seed), testName, seed, strings.Join(lines[max(len(lines)-maxReportedLineCount, 0):], "\n"))
			}
		})
	}
}

func runInProcess(ctx context.Context, testName string, seed uint64) (string, error) {
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+testName+"$", "-test.timeout="+(processTimeout+watchdogMargin).String(),
		"-simulation.log", "-simulation.count=1", fmt.Sprint("-simulation.first-seed=", seed), fmt.Sprint("-simulation.auto-split=", *hasAutomaticSplits))
	// One thread is cheapest. Every eighth schedule has two, so that goroutines also run in parallel.
	threadCount := 1
	if seed%8 == 0 {
		threadCount = 2
	}
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", threadCount), "GOGC=600", "GODEBUG=gcshrinkstackoff=1")
	output, err := command.CombinedOutput()
	return string(output), err
}

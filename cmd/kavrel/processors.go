package main

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// minProcessorCount leaves processors for requests while others hash chunks or block in system calls.
	minProcessorCount   = 4
	processorsPerCore   = 1.5
	usageSampleInterval = 250 * time.Millisecond
	// usageSampleCount is the number of samples for which a demand keeps its processors.
	usageSampleCount = 40
)

// processorGovernor chooses GOMAXPROCS from the recent CPU use of the process. With many idle processors, each
// hand-off between goroutines wakes a thread on a cold core and nothing is batched. journal/cpu-per-operation.md
// has the measurements.
type processorGovernor struct {
	limit   int
	demands [usageSampleCount]int
	next    int
}

// addSample returns the processor count after an interval in which the process used usedCores, and at whose end
// systemCallCount goroutines were in system calls. A disk call uses no core, but keeps its processor for much of its time.
func (g *processorGovernor) addSample(usedCores float64, systemCallCount int) int {
	g.demands[g.next] = int(math.Ceil(usedCores*processorsPerCore)) + systemCallCount
	g.next = (g.next + 1) % usageSampleCount
	return min(max(slices.Max(g.demands[:]), minProcessorCount), g.limit)
}

// adjustProcessorCount keeps GOMAXPROCS between minProcessorCount and its initial value until ctx ends.
func adjustProcessorCount(ctx context.Context) {
	governor := processorGovernor{limit: runtime.GOMAXPROCS(0)}
	if governor.limit == 1 {
		// A disk call keeps its processor until the runtime notices, so a single one would leave the core idle.
		runtime.GOMAXPROCS(2)
	}
	if governor.limit <= minProcessorCount {
		return
	}
	for sampleTime, cpuTime := time.Now(), getCPUTime(); async.WaitForTick(ctx, usageSampleInterval); {
		previousSampleTime, previousCPUTime := sampleTime, cpuTime
		sampleTime, cpuTime = time.Now(), getCPUTime()
		usedCores := float64(cpuTime-previousCPUTime) / float64(sampleTime.Sub(previousSampleTime))
		// This stops the world only if the count changes.
		runtime.GOMAXPROCS(governor.addSample(usedCores, countSystemCalls()))
	}
}

func countSystemCalls() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/not-in-go:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	// The call fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

package main

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// minProcessorCount leaves processors for requests while others hash chunks or block in system calls.
	minProcessorCount = 4
	// burstProcessorCount applies from the start of a rebuild, whose snapshots and scans would occupy minProcessorCount
	// before the next sample. journal/stalled-nodes.md has the measurements.
	burstProcessorCount = 12
	// burstSampleCount is the number of samples for which it lasts. Idle processors then only slow repair's probes.
	burstSampleCount = 5
	// processorsPerCore rises to saturatedProcessorsPerCore while over saturatedUtilization of the processors run.
	processorsPerCore          = 1.25
	saturatedProcessorsPerCore = 1.5
	saturatedUtilization       = 0.9
	// systemCallSampleCount is the number of samples over which the running system calls are averaged.
	systemCallSampleCount = 4
	usageSampleInterval   = 250 * time.Millisecond
	// usageSampleCount is the number of samples for which a demand keeps its processors.
	usageSampleCount = 40
)

// processorGovernor chooses GOMAXPROCS from the recent CPU use of the process. With many idle processors, each
// hand-off between goroutines wakes a thread on a cold core and nothing is batched. journal/cpu-per-operation.md
// has the measurements.
type processorGovernor struct {
	limit            int
	demands          [usageSampleCount]int
	systemCallCounts [systemCallSampleCount]int
	next             int
	// burstSamplesLeft is positive during a burst.
	burstSamplesLeft int
}

// addSample returns the processor count after an interval in which the process used usedCores, and at whose end
// systemCallCount goroutines were in system calls. A disk call uses no core, but keeps its processor for much of its time.
func (g *processorGovernor) addSample(usedCores float64, systemCallCount int) int {
	g.systemCallCounts[g.next%systemCallSampleCount] = systemCallCount
	demand := usedCores * processorsPerCore
	if usedCores > saturatedUtilization*float64(g.getCount()) {
		demand = usedCores * saturatedProcessorsPerCore
	}
	for _, count := range g.systemCallCounts {
		demand += float64(count) / systemCallSampleCount
	}
	g.demands[g.next] = int(math.Round(demand))
	g.next = (g.next + 1) % usageSampleCount
	g.burstSamplesLeft = max(g.burstSamplesLeft-1, 0)
	return g.getCount()
}

// addBurst returns the processor count for a burst of work.
func (g *processorGovernor) addBurst() int {
	g.burstSamplesLeft = burstSampleCount
	return g.getCount()
}

func (g *processorGovernor) getCount() int {
	minCount := minProcessorCount
	if g.burstSamplesLeft > 0 {
		minCount = burstProcessorCount
	}
	return min(max(slices.Max(g.demands[:]), minCount), g.limit)
}

// startProcessorGovernor keeps GOMAXPROCS between minProcessorCount and its initial value until ctx ends.
// It returns the function that announces a burst of work, or nil if the count is constant.
func startProcessorGovernor(ctx context.Context) (announceBurst func()) {
	governor := processorGovernor{limit: runtime.GOMAXPROCS(0)}
	if governor.limit == 1 {
		// A disk call keeps its processor until the runtime notices, so a single one would leave the core idle.
		runtime.GOMAXPROCS(2)
	}
	if governor.limit <= minProcessorCount {
		return nil
	}
	var mutex sync.Mutex
	setCount := func(computeCount func() int) {
		mutex.Lock()
		defer mutex.Unlock()
		// This stops the world only if the count changes.
		runtime.GOMAXPROCS(computeCount())
	}
	go func() {
		for sampleTime, cpuTime := time.Now(), getCPUTime(); async.WaitForTick(ctx, usageSampleInterval); {
			previousSampleTime, previousCPUTime := sampleTime, cpuTime
			sampleTime, cpuTime = time.Now(), getCPUTime()
			usedCores := float64(cpuTime-previousCPUTime) / float64(sampleTime.Sub(previousSampleTime))
			setCount(func() int { return governor.addSample(usedCores, countSystemCalls()) })
		}
	}()
	return func() { setCount(governor.addBurst) }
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

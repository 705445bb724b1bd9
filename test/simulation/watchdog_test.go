package simulation

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// watchdogMargin is the real time by which the watchdog's report precedes the timeout of the test binary.
	watchdogMargin = 20 * time.Second
	// clockSampleInterval applies to both the simulated and the real clock.
	clockSampleInterval = 200 * time.Millisecond
	maxStackDumpBytes   = 64 << 20
)

// watchdog ends a process that is about to time out, with a report that tells a stopped simulated clock from a lack of CPU.
type watchdog struct{ simulatedNanos atomic.Int64 }

// startWatchdog must be called outside the bubble. The watchdog does nothing if t has no deadline.
func startWatchdog(t *testing.T) *watchdog {
	w := &watchdog{}
	if deadline, hasDeadline := t.Deadline(); hasDeadline && time.Until(deadline) > watchdogMargin {
		go w.watchProgress(t.Context(), deadline.Add(-watchdogMargin))
	}
	return w
}

// recordSimulatedTime runs in the bubble until ctx ends.
func (w *watchdog) recordSimulatedTime(ctx context.Context) {
	for startTime := time.Now(); async.Sleep(ctx, clockSampleInterval); {
		w.simulatedNanos.Store(int64(time.Since(startTime)))
	}
}

func (w *watchdog) watchProgress(ctx context.Context, deadline time.Time) {
	var simulatedNanos int64
	advanceTime, advanceCPUTime := time.Now(), getCPUTime()
	for time.Now().Before(deadline) {
		if !async.Sleep(ctx, clockSampleInterval) {
			return
		}
		if current := w.simulatedNanos.Load(); current != simulatedNanos {
			simulatedNanos, advanceTime, advanceCPUTime = current, time.Now(), getCPUTime()
		}
	}
	// TestSchedules prints only the end of the output, so the most useful parts come last.
	_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1)
	fmt.Fprintf(os.Stderr, "goroutines that keep the simulated clock from advancing:\n\n%s\n\n", strings.Join(listActiveStacks(), "\n\n"))
	fmt.Fprintf(os.Stderr, "FAILURE: timeout after %s of CPU time; the simulated clock reached %s, and has not advanced for %s of real time and %s of CPU time\n",
		getCPUTime(), time.Duration(simulatedNanos), time.Since(advanceTime).Round(time.Millisecond), getCPUTime()-advanceCPUTime)
	os.Exit(1)
}

// getCPUTime returns the user and system time of this process.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Round(time.Millisecond)
}

// listActiveStacks returns the stacks of the goroutines in a bubble that are not durably blocked.
func listActiveStacks() (stacks []string) {
	dump := make([]byte, maxStackDumpBytes)
	for stack := range strings.SplitSeq(string(dump[:runtime.Stack(dump, true)]), "\n\n") {
		if header, _, _ := strings.Cut(stack, "\n"); strings.Contains(header, "synctest bubble") && !strings.Contains(header, "(durable)") {
			stacks = append(stacks, stack)
		}
	}
	return stacks
}

package simcluster

import (
	"runtime"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

// maxYieldCount is the number of delays that one call stack skips at one instant.
const maxYieldCount = 100

type callStack [32]uintptr

type delayCount struct {
	instant time.Time
	count   int
}

// newRetryDelayer returns a delayer that yields instead of sleeping, because the caller may hold one of Pebble's
// mutexes, and the simulated clock stops while a goroutine waits for a mutex. A call stack that exceeds maxYieldCount
// is a loop that only the clock can end, such as the retries of a failed compaction, and sleeps from then on.
func newRetryDelayer() async.Delayer {
	var mutex sync.Mutex
	counts := map[callStack]delayCount{}
	return func(duration time.Duration) {
		var stack callStack
		runtime.Callers(0, stack[:])
		mutex.Lock()
		calls := counts[stack]
		if now := time.Now(); calls.count <= maxYieldCount && !now.Equal(calls.instant) {
			calls = delayCount{instant: now}
		}
		calls.count++
		counts[stack] = calls
		mutex.Unlock()
		if calls.count > maxYieldCount {
			time.Sleep(duration)
		} else {
			runtime.Gosched()
		}
	}
}

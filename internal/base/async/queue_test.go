package async

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueLimitsItsWorkersUntilTheyAreBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 3*maxActiveWorkerCount + 1
		var queue Queue
		defer queue.Close()
		var startedCount atomic.Int32
		released := make(chan struct{})
		defer close(released)
		for range taskCount {
			queue.Go(func() {
				startedCount.Add(1)
				<-released
			})
		}
		synctest.Wait()
		require.EqualValues(t, maxActiveWorkerCount, startedCount.Load())
		time.Sleep(6*queueStallTimeout + time.Millisecond)
		require.EqualValues(t, taskCount, startedCount.Load())
	})
}

func TestQueueAddsNoWorkerWhileTasksEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue Queue
		defer queue.Close()
		var runningCount atomic.Int32
		var hasExceededLimit atomic.Bool
		var tasks sync.WaitGroup
		for range 50 * maxActiveWorkerCount {
			tasks.Add(1)
			queue.Go(func() {
				defer tasks.Done()
				if runningCount.Add(1) > maxActiveWorkerCount {
					hasExceededLimit.Store(true)
				}
				time.Sleep(queueStallTimeout / 3)
				runningCount.Add(-1)
			})
		}
		tasks.Wait()
		require.False(t, hasExceededLimit.Load())
	})
}

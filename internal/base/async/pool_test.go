package async

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolReusesAndEndsWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool Pool
		var finishedCount atomic.Int32
		runTasks := func(count int) {
			for range count {
				pool.Go(func() {
					time.Sleep(time.Millisecond)
					finishedCount.Add(1)
				})
			}
		}
		getIdleCount := func() int {
			pool.mutex.Lock()
			defer pool.mutex.Unlock()
			return len(pool.idle)
		}
		runTasks(50)
		time.Sleep(2 * time.Millisecond)
		require.Equal(t, 50, getIdleCount())
		for range 30 {
			runTasks(2)
			time.Sleep(idleTimeout / 10)
		}
		require.Equal(t, 2, getIdleCount())
		runTasks(5)
		pool.Close()
		require.EqualValues(t, 115, finishedCount.Load())
	})
}

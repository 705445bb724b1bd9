package simcluster

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnUnboundedRetryLoopSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delayer, startTime := newRetryDelayer(), time.Now()
		var loop sync.WaitGroup
		loop.Go(func() {
			for time.Since(startTime) < time.Minute {
				delayer.Delay(time.Second)
			}
		})
		for range 2 * maxYieldCount {
			attemptTime := time.Now()
			for range 6 {
				delayer.Delay(time.Second)
			}
			require.Zero(t, time.Since(attemptTime), "a bounded retry, which may hold a mutex, has slept")
			time.Sleep(time.Second)
		}
		loop.Wait()
	})
}

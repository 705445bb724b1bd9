package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

// newTestWindow returns a window that has seen a write of one millisecond.
func newTestWindow(t *testing.T) *WriteWindow {
	window := NewWriteWindow(func() int { return 0 }, prometheus.NewCounter(prometheus.CounterOpts{Name: "rejections"}))
	write, err := window.StartWrite(t.Context())
	require.NoError(t, err)
	time.Sleep(time.Millisecond)
	write.Finish(true)
	return window
}

// runClients runs closed-loop clients, and returns the number of writes that finished in the last second of duration.
func runClients(t *testing.T, window *WriteWindow, clientCount int, duration time.Duration, getLatency func(index int) time.Duration) int {
	var clients sync.WaitGroup
	var finishedCount atomic.Int64
	deadline := time.Now().Add(duration)
	for index := range clientCount {
		clients.Go(func() {
			for time.Now().Before(deadline) {
				write, err := window.StartWrite(t.Context())
				if !assert.NoError(t, err) {
					return
				}
				time.Sleep(getLatency(index))
				write.Finish(true)
				if remaining := time.Until(deadline); remaining >= 0 && remaining < time.Second {
					finishedCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return int(finishedCount.Load())
}

func TestWindowDelaysNoWriteBelowSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 2*saturationRequestCount, runClients(t, newTestWindow(t), saturationRequestCount, 3*time.Second,
			func(int) time.Duration { return 500 * time.Millisecond }), "few late writes")
		require.Equal(t, 20*1000, runClients(t, newTestWindow(t), 1000, 2*time.Second,
			func(int) time.Duration { return 50 * time.Millisecond }), "many timely writes")
	})
}

func TestWindowReopensIfLatencyDoesNotDependOnLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount = 600
		window := newTestWindow(t)
		require.Equal(t, 5*clientCount, runClients(t, window, clientCount, 15*time.Second, func(int) time.Duration { return 200 * time.Millisecond }))
		require.Zero(t, window.GetLimit())
	})
}

func TestFullWindowRefusesCancelsAndExpiresPermits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newTestWindow(t)
		window.limit, window.lastWaitTime = minWindowLimit, time.Now()
		permitDuration := permitExpiryFactor * window.getLateThreshold()
		var clients sync.WaitGroup
		var startedCount, refusedCount atomic.Int64
		const clientCount = 16 * minWindowLimit
		for range clientCount {
			clients.Go(func() {
				write, err := window.StartWrite(t.Context())
				if err != nil {
					assert.ErrorIs(t, err, object.ErrSlowDown)
					refusedCount.Add(1)
					return
				}
				startedCount.Add(1)
				time.Sleep(time.Minute)
				write.Finish(false)
			})
		}
		synctest.Wait()
		assert.EqualValues(t, minWindowLimit, startedCount.Load())
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := window.StartWrite(ctx)
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(MaxWindowWait)
		assert.EqualValues(t, minWindowLimit*(1+MaxWindowWait/permitDuration), startedCount.Load())
		assert.EqualValues(t, clientCount, startedCount.Load()+refusedCount.Load())
		clients.Wait()
		require.Zero(t, window.permitCount)
		require.Zero(t, window.runningCount)
	})
}

func TestWriteBehindALongQueueIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newTestWindow(t)
		window.limit, window.lastWaitTime, window.meanLatency = minWindowLimit, time.Now(), time.Second
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var refusedCount atomic.Int64
		// One window runs, and three wait for up to three seconds.
		for range 4*minWindowLimit + 5 {
			go func() {
				if _, err := window.StartWrite(ctx); errors.Is(err, object.ErrSlowDown) {
					refusedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 5, refusedCount.Load())
	})
}

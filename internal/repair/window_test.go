package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testFetchesPerSecond = 500

// runFetches offers fetches at testFetchesPerSecond for duration, and returns how many the window admitted.
func runFetches(window *fetchWindow, duration time.Duration, getFetchDuration func(index int) time.Duration) (startedCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for ; ctx.Err() == nil; startedCount++ {
		start, err := window.acquire(ctx, testFetchesPerSecond)
		if err != nil {
			break
		}
		fetchDuration := getFetchDuration(startedCount)
		fetches.Go(func() {
			time.Sleep(fetchDuration)
			window.release(start)
		})
		time.Sleep(time.Second / testFetchesPerSecond)
	}
	return startedCount
}

func TestWindowAllowsThePaceAtAnyRoundTripTime(t *testing.T) {
	for _, roundTripTime := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			window, getDuration := newFetchWindow(), func(int) time.Duration { return roundTripTime }
			runFetches(window, 3*time.Second, getDuration)
			require.InEpsilon(t, testFetchesPerSecond, runFetches(window, time.Second, getDuration), 0.01, roundTripTime)
		})
	}
}

func TestWindowAllowsThePaceWhenFetchesDifferInDuration(t *testing.T) {
	for _, slowDuration := range []time.Duration{20 * time.Millisecond, 60 * time.Millisecond, time.Second} {
		for _, slowTenths := range []int{1, 5, 9} {
			synctest.Test(t, func(t *testing.T) {
				window := newFetchWindow()
				getDuration := func(index int) time.Duration {
					if index%10 < slowTenths {
						return slowDuration
					}
					return 2 * time.Millisecond
				}
				runFetches(window, 3*time.Second, getDuration)
				require.InEpsilon(t, testFetchesPerSecond, runFetches(window, time.Second, getDuration), 0.05, "%d tenths take %s", slowTenths, slowDuration)
			})
		}
	}
}

func TestWindowStartsFewFetchesDuringAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallDuration = 80 * time.Millisecond
		window := newFetchWindow()
		runFetches(window, 3*time.Second, func(int) time.Duration { return 3 * time.Millisecond })
		require.Equal(t, minWindowFetchCount, runFetches(window, stallDuration-1, func(int) time.Duration { return stallDuration }))
	})
}

func TestHangingFetchesLeaveTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedCount := runFetches(newFetchWindow(), time.Second, func(index int) time.Duration {
			if index < minWindowFetchCount {
				return time.Minute
			}
			return time.Millisecond
		})
		require.InEpsilon(t, testFetchesPerSecond*(time.Second-slowFetchTime).Seconds(), startedCount, 0.02)
	})
}

func TestPacerUsesTheWindowOnlyUnderClientLoad(t *testing.T) {
	for hasClientLoad, expectedCount := range map[bool]int64{true: minWindowFetchCount, false: 20} {
		synctest.Test(t, func(t *testing.T) {
			p := newPacer()
			p.rebuild.hasClientLoad = hasClientLoad
			time.Sleep(probeDuration)
			ctx, cancel := context.WithTimeout(t.Context(), slowFetchTime/2)
			defer cancel()
			var startedCount atomic.Int64
			var fetches sync.WaitGroup
			for range 20 {
				fetches.Go(func() {
					if _, err := p.beginFetch(ctx, 1); err == nil {
						startedCount.Add(1)
					}
				})
			}
			fetches.Wait()
			require.Equal(t, expectedCount, startedCount.Load())
		})
	}
}

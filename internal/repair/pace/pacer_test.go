package pace

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

var fastDevice = device{peakRate: 2 * gibibyte}

func runInBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}

func TestWorkThatDelaysNoClientRunsAtFullSpeedOnEachOfManyNodes(t *testing.T) {
	for _, requestsPerSecond := range []float64{10, 200} {
		for seed := range uint64(16) {
			runInBubble(t, fmt.Sprint(requestsPerSecond, "/", seed), func(t *testing.T) {
				n := startNode(t, seed, requestsPerSecond, 0.75, fastDevice)
				time.Sleep(30 * time.Second)
				assert.Less(t, n.transfer(t, 16*gibibyte), 9*time.Second, "the device needs 8 s")
			})
		}
	}
}

func TestDeviceThatSlowsAfterABurstKeepsP99AndMostOfItsRate(t *testing.T) {
	const sustainedRate, requestsPerSecond, backlogBytes = 400 * mebibyte, 500, 24 * gibibyte
	for _, burstBytes := range []float64{40 * mebibyte, gibibyte, 8 * gibibyte} {
		runInBubble(t, fmt.Sprint(burstBytes/mebibyte), func(t *testing.T) {
			n := startNode(t, 1, requestsPerSecond, 0.3, device{peakRate: 4 * gibibyte, sustainedRate: sustainedRate, burstBytes: burstBytes})
			time.Sleep(baselineDuration)
			usual := n.takeQuantiles()
			for _, name := range []string{"first", "second"} {
				limit := (backlogBytes - burstBytes) / (sustainedRate - requestsPerSecond*clientBytes)
				share, loaded := limit/n.transfer(t, backlogBytes).Seconds(), n.takeQuantiles()
				t.Logf("%s rebuild: %.2f of what clients leave; p50 and p99 from %v to %v", name, share, usual, loaded)
				assert.Greater(t, share, 0.85)
				assert.Less(t, loaded[quantileP50], 2*usual[quantileP50])
				assert.Less(t, loaded[quantileP99], 2*usual[quantileP99])
				time.Sleep(time.Minute)
				n.takeQuantiles()
			}
		})
	}
}

func TestQueueOfEarlierWorkDoesNotBecomeTheUsualLatency(t *testing.T) {
	for seed := range uint64(8) {
		runInBubble(t, fmt.Sprint(seed), func(t *testing.T) {
			n := startNode(t, seed, 200, 0.3, device{peakRate: 4 * gibibyte, sustainedRate: 40 * mebibyte, burstBytes: 40 * mebibyte})
			time.Sleep(baselineDuration)
			usual := n.takeQuantiles()
			n.transfer(t, 2*gibibyte)
			assert.Less(t, n.takeQuantiles()[quantileP50], 2*usual[quantileP50])
		})
	}
}

func TestSlowDeviceThatClientsShareKeepsBothQuantiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, 1, 200, 0.75, device{peakRate: 200 * mebibyte})
		time.Sleep(baselineDuration)
		usual := n.takeQuantiles()
		duration, loaded := n.transfer(t, 8*gibibyte), n.takeQuantiles()
		t.Logf("%s; p50 and p99 from %v to %v", duration, usual, loaded)
		assert.Less(t, duration, 100*time.Second, "the device needs 44 s")
		assert.Less(t, loaded[quantileP50], 2*usual[quantileP50])
		assert.Less(t, loaded[quantileP99], 2*usual[quantileP99])
	})
}

func TestLatencyWithAnotherCauseCostsOnlySeconds(t *testing.T) {
	for name, test := range map[string]struct {
		isSlow   func(elapsed time.Duration) bool
		maxDelay time.Duration
	}{
		"one stall":        {func(elapsed time.Duration) bool { return elapsed > time.Second && elapsed < 1100*time.Millisecond }, time.Second},
		"one slow second":  {func(elapsed time.Duration) bool { return elapsed > time.Second && elapsed < 2*time.Second }, 3 * time.Second},
		"higher load":      {func(elapsed time.Duration) bool { return elapsed > time.Second }, 7 * time.Second},
		"stall per second": {func(elapsed time.Duration) bool { return elapsed%time.Second < 30*time.Millisecond }, 45 * time.Second},
	} {
		runInBubble(t, name, func(t *testing.T) {
			n := startNode(t, 1, 500, 0.3, fastDevice)
			time.Sleep(baselineDuration)
			startTime := time.Now()
			n.setSlowdown(func() float64 {
				if test.isSlow(time.Since(startTime)) {
					return 10
				}
				return 1
			})
			delay := n.transfer(t, 32*gibibyte) - 16*time.Second
			t.Log(delay)
			assert.Less(t, delay, test.maxDelay)
		})
	}
}

func TestClientsThatStayAHundredTimesSlowerDelayARebuildOnlyUntilThatIsUsual(t *testing.T) {
	for requestsPerSecond, maxDelay := range map[float64]time.Duration{10: time.Minute, 100: 15 * time.Second} {
		runInBubble(t, fmt.Sprint(requestsPerSecond), func(t *testing.T) {
			n := startNode(t, 1, requestsPerSecond, 0.3, fastDevice)
			time.Sleep(30 * time.Second)
			n.setSlowdown(func() float64 { return 100 })
			delay := n.transfer(t, 32*gibibyte) - 16*time.Second
			t.Log(delay)
			assert.Less(t, delay, maxDelay)
		})
	}
}

func TestUsualLatencyFallsWhenABurstEndsDuringARebuildAndIgnoresOneStall(t *testing.T) {
	var m meter
	now, costBytes := time.Unix(1e9, 0), int64(0)
	addSeconds := func(seconds int, latency time.Duration, bytesPerSecond int64) {
		for range 1000 * seconds {
			now, costBytes = now.Add(time.Millisecond), costBytes+bytesPerSecond/1000
			m.addSample(now, latency, costBytes)
		}
	}
	addSeconds(10, 3*time.Millisecond, 0)
	addSeconds(10, time.Millisecond, gibibyte)
	require.InEpsilon(t, time.Millisecond, m.usual[quantileP50], 0.1)
	addSeconds(10, 3*time.Millisecond, gibibyte)
	require.InEpsilon(t, time.Millisecond, m.usual[quantileP99], 0.1, "latency beside background work became usual")
	m.window = window{}
	addSeconds(1, 20*time.Millisecond, 0)
	addSeconds(1, time.Millisecond, 0)
	require.InEpsilon(t, time.Millisecond, m.usual[quantileP99], 0.1, "one stall became usual")
}

func TestLatencyBesideBackfillDoesNotBecomeUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(nil)
		for _, backfillBytes := range []int64{0, mebibyte} {
			for range 5000 {
				time.Sleep(time.Millisecond)
				p.RecordBackfill(backfillBytes, 0)
				p.RecordLatency(Commit, time.Millisecond+time.Duration(backfillBytes))
			}
		}
		require.InEpsilon(t, time.Millisecond, p.controller.meters[Commit].usual[quantileP50], 0.1)
	})
}

func TestRateDoesNotGrowWhileTheProcessIsStopped(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := controller{bytesPerSecond: 100 * mebibyte, overloadCount: len(doublingTimes) - 1, runningCount: 1, updateTime: now}
	c.advance(now.Add(time.Hour))
	require.InEpsilon(t, 100*mebibyte, c.bytesPerSecond, 0.02)
}

// newSlowPacer returns a pacer that stays at its lowest rate for recoveryTimeout.
func newSlowPacer() *Pacer {
	p := New(nil)
	p.controller = controller{bytesPerSecond: minBytesPerSecond, isOverloaded: true, judgeTime: time.Now(), updateTime: time.Now()}
	return p
}

func TestWorkStartsByClassUnlessItIsDueOrCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, startTime := newSlowPacer(), time.Now()
		var delays [5]time.Duration
		var errs [len(delays)]error
		var tasks sync.WaitGroup
		for index, work := range []Work{
			{Class: chunkstore.ClassMove, ByteCount: batchBytes, MaxDelay: MaxDelay},
			{Class: chunkstore.ClassMove, ByteCount: batchBytes, MaxDelay: MaxDelay},
			{Class: chunkstore.ClassUrgentRepair, ByteCount: 128, BodyCount: 128, MaxDelay: MaxDelay},
			{Class: chunkstore.ClassMove, ByteCount: 1, MaxDelay: 100 * time.Millisecond},
			{Class: chunkstore.ClassMove, ByteCount: 1, MaxDelay: MaxDelay},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 1200*time.Millisecond)
			defer cancel()
			tasks.Go(func() {
				errs[index] = p.Run(ctx, work, func() error { return nil })
				delays[index] = time.Since(startTime).Round(time.Millisecond)
			})
			synctest.Wait()
		}
		tasks.Wait()
		require.Equal(t, [...]time.Duration{0, time.Second, 500 * time.Millisecond, 100 * time.Millisecond, 1200 * time.Millisecond}, delays)
		require.Equal(t, [...]error{4: context.DeadlineExceeded}, errs)
		require.Empty(t, p.waiters)
	})
}

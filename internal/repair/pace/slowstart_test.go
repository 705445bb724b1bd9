package pace

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// jobBytes is the size of a stripe.
const jobBytes = 48 * mebibyte

// admitJobs admits one job after the other for duration, and returns their bytes per second.
func admitJobs(t *testing.T, p *Pacer, duration time.Duration, runJob func()) float64 {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	byteCount := 0.0
	for ; p.WaitForAdmission(ctx, NewStripe, jobBytes) == nil; byteCount += jobBytes {
		runJob()
	}
	return byteCount / duration.Seconds()
}

func simulateJob() { time.Sleep(10 * time.Millisecond) }

func TestJobsStartSlowlyOnlyBesideClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Greater(t, admitJobs(t, New(nil), time.Second, simulateJob), 4.0*gibibyte)
		n := startNode(t, 1, 40, 0.3, fastDevice)
		time.Sleep(baselineDuration)
		require.Less(t, admitJobs(t, n.Pacer, 4*time.Second, simulateJob), 40.0*mebibyte)
		require.Less(t, n.transfer(t, 2*gibibyte), 1100*time.Millisecond, "the slow start delayed a rebuild, which needs 1 s")
		admitJobs(t, n.Pacer, 40*time.Second, simulateJob)
		require.Greater(t, admitJobs(t, n.Pacer, time.Second, simulateJob), 2.0*gibibyte)
	})
}

func TestAdmittedRateDoesNotGrowWhileNoJobWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, 1, 40, 0.3, fastDevice)
		time.Sleep(baselineDuration)
		admitJobs(t, n.Pacer, 5*time.Minute, func() { time.Sleep(10 * time.Second) })
		require.EqualValues(t, initialAdmittedBytesPerSecond, n.getAdmittedRate(NewStripe))
	})
}

func TestOverloadHalvesTheAdmittedRateOnlyAfterARecentJob(t *testing.T) {
	for jobAge, expected := range map[time.Duration]float64{0: initialAdmittedBytesPerSecond / 2, time.Minute: initialAdmittedBytesPerSecond} {
		runInBubble(t, fmt.Sprint(jobAge), func(t *testing.T) {
			p := New(nil)
			recordCommits := func(count int, latency time.Duration) {
				for range count {
					time.Sleep(latency)
					p.RecordLatency(Commit, latency)
				}
			}
			recordCommits(200, 10*time.Millisecond)
			assert.NoError(t, p.WaitForAdmission(t.Context(), NewStripe, jobBytes))
			time.Sleep(jobAge)
			assert.NoError(t, p.Run(t.Context(), Work{}, func() error {
				recordCommits(5, 100*time.Millisecond)
				return nil
			}))
			require.Equal(t, expected, p.getAdmittedRate(NewStripe))
		})
	}
}

func TestAdmittedRateGrowsSlowlyAfterAnOverloadAndHasAFloor(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := slowStart{bytesPerSecond: gibibyte, lastClientTime: now, lastAdmissionTime: now}
	for range 20 {
		s.decreaseRate(now)
	}
	require.EqualValues(t, minAdmittedBytesPerSecond, s.bytesPerSecond)
	for range avoidanceDoublingTime / maxSleep {
		s.increaseRate(now, maxSleep, true)
	}
	require.InEpsilon(t, 2*minAdmittedBytesPerSecond, s.bytesPerSecond, 0.01)
}

func TestDecodesHaveTheirOwnRateAndAFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, 1, 40, 0.3, fastDevice)
		time.Sleep(baselineDuration)
		admitJobs(t, n.Pacer, 20*time.Second, simulateJob)
		measureWait := func(byteCount int64) float64 {
			startTime := time.Now()
			require.NoError(t, n.WaitForAdmission(t.Context(), Decode, byteCount))
			return time.Since(startTime).Seconds()
		}
		require.Zero(t, measureWait(4*mebibyte))
		require.InDelta(t, 0.24, measureWait(gibibyte), 0.02)
		require.EqualValues(t, 1, measureWait(4*mebibyte))
	})
}

func TestLeadersThatFindWorkTogetherStartTheirStripesApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderCount, stripeCount = 100, 2
		startTime, delays := time.Now(), make([]time.Duration, leaderCount*stripeCount)
		var leaders sync.WaitGroup
		for leader := range leaderCount {
			leaders.Go(func() {
				p := New(nil)
				for stripe := range stripeCount {
					p.RecordLatency(Commit, time.Millisecond)
					assert.NoError(t, p.WaitForAdmission(t.Context(), NewStripe, jobBytes))
					delays[leader*stripeCount+stripe] = time.Since(startTime)
				}
			})
		}
		leaders.Wait()
		slices.Sort(delays)
		// About five start in any 100 ms.
		for index := range len(delays) - leaderCount/2 {
			require.Greater(t, delays[index+leaderCount/2]-delays[index], 100*time.Millisecond)
		}
	})
}

package s3api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startPauseMeter returns a running meter, and a function that makes it record a pause of duration.
func startPauseMeter(t *testing.T) (meter *pauseMeter, injectPause func(duration time.Duration)) {
	meter = &pauseMeter{}
	go meter.measurePauses(t.Context())
	return meter, func(duration time.Duration) {
		synctest.Wait()
		meter.lastTick.Store(&pauseTick{time.Now().Add(-duration), meter.lastTick.Load().pausedDuration})
	}
}

// estimateArrivalDelay returns by how much a request that starts now is backdated if its client's clock is a minute slow.
func estimateArrivalDelay(meter *pauseMeter, client *clientConnection) time.Duration {
	now := time.Now()
	r := &request{startTime: now, signedTime: now.Add(-time.Minute)}
	r.body.age.initialize(meter, client, now)
	return now.Sub(r.estimateArrivalTime())
}

func TestArrivalPrecedesOnlyARecentPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, injectPause := startPauseMeter(t)
		requireDelay := func(expected time.Duration) {
			t.Helper()
			require.InDelta(t, expected, estimateArrivalDelay(meter, &clientConnection{}), float64(time.Second))
		}
		injectPause(15 * time.Second)
		requireDelay(15 * time.Second)
		time.Sleep(time.Second)
		injectPause(5 * time.Second)
		requireDelay(20 * time.Second)
		time.Sleep(3 * time.Second)
		requireDelay(0)
		injectPause(5 * time.Second)
		requireDelay(5 * time.Second)
	})
}

func TestArrivalPrecedesOnlyARecentWaitInTheListenersQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &clientConnection{acceptTime: time.Now(), startPausedDuration: -15 * time.Second}
		require.Equal(t, 15*time.Second, estimateArrivalDelay(&pauseMeter{}, client))
		time.Sleep(3 * time.Second)
		require.Zero(t, estimateArrivalDelay(&pauseMeter{}, client))
	})
}

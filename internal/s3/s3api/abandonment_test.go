package s3api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseCountsBeforeTheNextTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter pauseMeter
		ctx, cancel := context.WithCancel(t.Context())
		go meter.measurePauses(ctx)
		time.Sleep(time.Minute + pauseTickInterval/2)
		require.Zero(t, meter.getPausedDuration(time.Now()))
		cancel()
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute+pauseTickInterval/2, meter.getPausedDuration(time.Now()))
		go meter.measurePauses(t.Context())
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute+pauseTickInterval/2, meter.getPausedDuration(time.Now()))
	})
}

func TestRequestAgeHasOnlyTheDelaysThatMayHaveHeldItsEndBack(t *testing.T) {
	var meter pauseMeter
	var age requestAge
	now, pausedDuration := time.Now(), time.Duration(0)
	advanceTime := func(running, paused time.Duration) {
		now, pausedDuration = now.Add(running+paused), pausedDuration+paused
		meter.lastTick.Store(&pauseTick{now, pausedDuration})
	}
	readBytes := func(byteCount int, clientDelay, paused time.Duration) {
		age.startRead(now)
		advanceTime(clientDelay, paused)
		age.finishRead(now, byteCount)
	}
	requireAge := func(expected time.Duration) {
		t.Helper()
		actual, _ := age.measureAge(now)
		require.Equal(t, expected, actual)
	}
	age.initialize(&meter, nil, now)
	readBytes(1, time.Minute, 0)
	requireAge(0)
	advanceTime(2*time.Second, 3*time.Second)
	requireAge(5 * time.Second)
	readBytes(1, 0, 20*time.Second)
	requireAge(25 * time.Second)
	readBytes(maxBufferedBytes, 0, 0)
	readBytes(maxBufferedBytes-1, 0, 0)
	requireAge(25 * time.Second)
	readBytes(1, 0, 0)
	requireAge(0)

	// A wait for the client ends a delay, but only if it follows that delay.
	readBytes(1, time.Minute, 20*time.Second)
	advanceTime(time.Minute, 0)
	readBytes(1, maxBacklogWait/2, 0)
	readBytes(1, maxBacklogWait/2-1, 0)
	requireAge(80 * time.Second)
	readBytes(1, 1, 0)
	requireAge(time.Minute)
	readBytes(1, maxBacklogWait, 0)
	requireAge(0)
}

func TestUploadThatTheNodeReadsSlowlyButSteadilyIsUnwatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &request{server: &Server{disconnectTimeout: defaultDisconnectTimeout}, isProxied: true}
		r.body.age.initialize(&r.server.pauses, nil, time.Now())
		readSlowly := func(count int) {
			for range count {
				time.Sleep(time.Second)
				r.body.age.startRead(time.Now())
				r.body.age.finishRead(time.Now(), 1)
			}
		}
		readSlowly(3)
		require.Zero(t, r.measureUnwatched())
		readSlowly(17)
		require.Equal(t, 20*time.Second-overtakeMargin, r.measureUnwatched())
	})
}

func TestArrivalPrecedesOnlyThePartOfAPauseThatFollowsTheSignature(t *testing.T) {
	now := time.Now()
	for signatureAge, expected := range map[time.Duration]time.Duration{-time.Hour: 0, 0: 0, 5 * time.Second: 5 * time.Second, time.Hour: time.Minute} {
		var meter pauseMeter
		meter.lastTick.Store(&pauseTick{now, time.Minute})
		r := &request{startTime: now, signedTime: now.Add(-signatureAge)}
		r.body.age.initialize(&meter, &clientConnection{}, now)
		require.Equal(t, expected, now.Sub(r.estimateArrivalTime()))
	}
}

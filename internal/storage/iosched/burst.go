package iosched

import (
	"math"
	"time"
)

// journal/burst-disks.md has the measurements.
const (
	// A window ends after minWindowDuration of busy time and minWindowCount background requests.
	minWindowDuration, minWindowCount = 20 * time.Millisecond, 4
	// A window measures the disk only if that was busy for minBusyShare of it.
	minBusyShare = 0.8
	// A rate is enforced for trialHold, or for sustainedHold if the disk slows to it again soon after that.
	trialHold, sustainedHold = time.Second, 30 * time.Second
	// maxRetestDuration bounds the time after a hold in which small pieces use up the tokens that it has saved.
	maxRetestDuration = 5 * time.Second
)

// burstMeter finds the sustained rate of a disk that slows down after a burst, without pausing. At that rate every
// request waits for tokens. Just below it the tokens accumulate, and the disk serves clients as it did during the burst.
type burstMeter struct {
	// The peak rates are those of the fastest windows without and with mayBeSlow, in bytes per second of busy time.
	peakRate, smallPiecePeakRate float64
	hold                         time.Duration
	limit                        rateLimit
	window                       busyWindow
}

// busyWindow sums the requests that finished after startTime, when a background request did.
type busyWindow struct {
	startTime                time.Time
	busyTime                 time.Duration
	bytes, backgroundBytes   int64
	backgroundCount          int
	hasLateClient, mayBeSlow bool
}

// recordFinish takes the time for which request alone kept the disk busy. isFast means that the disk does not seek.
func (m *burstMeter) recordFinish(now time.Time, request *Request, serviceTime time.Duration, isFast bool) {
	window := &m.window
	window.busyTime, window.bytes = window.busyTime+serviceTime, window.bytes+request.Size
	if request.Class == Client {
		window.hasLateClient = window.hasLateClient || now.Sub(request.startTime) > 2*minClientWait
		return
	}
	window.backgroundBytes, window.backgroundCount = window.backgroundBytes+request.Size, window.backgroundCount+1
	if window.busyTime < minWindowDuration || window.backgroundCount < minWindowCount {
		return
	}
	defer m.restartWindow(now)
	// Small requests are slow on any disk.
	if window.mayBeSlow != m.mayBeSlow(now) || window.backgroundBytes < max(int64(window.backgroundCount)*minPieceSize/2, window.bytes/4) {
		return
	}
	peakRate, duration := &m.peakRate, now.Sub(window.startTime).Seconds()
	if window.mayBeSlow {
		peakRate = &m.smallPiecePeakRate
	}
	busyRate := float64(window.bytes) / window.busyTime.Seconds()
	if isFast {
		*peakRate = max(*peakRate, busyRate)
	}
	// The window that set the limit may have begun during the burst.
	isSlow := busyRate < *peakRate/2 || m.limit.isEnforced(now) && busyRate < m.limit.rate
	if isSlow && window.hasLateClient && window.busyTime.Seconds() >= minBusyShare*duration {
		m.enforceRate(now, float64(window.bytes)/duration)
	}
}

// mayBeSlow reports whether a rate is enforced, or a hold has ended so recently that the disk may soon slow down again.
// Background work then uses few and small pieces.
func (m *burstMeter) mayBeSlow(now time.Time) bool {
	return now.Before(m.limit.holdEndTime.Add(min(m.hold, maxRetestDuration)))
}

func (m *burstMeter) restartWindow(now time.Time) {
	m.window = busyWindow{startTime: now, mayBeSlow: m.mayBeSlow(now)}
}

// enforceRate does not prolong a running hold for the same rate, since one long slowdown is no evidence of a limit.
func (m *burstMeter) enforceRate(now time.Time, rate float64) {
	if now.After(m.limit.holdEndTime.Add(2*m.hold)) || math.Abs(rate/m.limit.rate-1) >= workTolerance {
		m.hold, m.limit.holdEndTime = trialHold, now.Add(trialHold)
	} else if !m.limit.isEnforced(now) {
		m.hold, m.limit.holdEndTime = sustainedHold, now.Add(sustainedHold)
	}
	m.limit = rateLimit{rate: rate, holdEndTime: m.limit.holdEndTime, isShared: true, restrictsBackground: true, refillTime: now.Add(pauseDeficit)}
}

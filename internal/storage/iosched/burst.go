package iosched

import (
	"math"
	"time"
)

// journal/burst-disks.md and journal/disk-scheduler-on-noisy-hosts.md have the measurements.
const (
	// A window ends after minWindowDuration of busy time and minWindowCount background requests.
	minWindowDuration, minWindowCount = 20 * time.Millisecond, 4
	// A window measures the disk only if that was busy for minBusyShare of it.
	minBusyShare = 0.8
	// A limit needs consecutive slow windows with a weight of minSeriesWeight. A stop of the host makes a window slow
	// through a few requests, which has a weight of one. A limit slows most of them, which has uniformWeight.
	minSeriesWeight, uniformWeight = 24, 8
	// A request is late if it takes minLateTime, and lateFactor times as long as at the peak rate.
	lateFactor, minLateTime = 8, 4 * time.Millisecond
	// The disk is congested after minLateCount late requests without a timely one. If maxLateCount find no limit, it is only slow.
	minLateCount, maxLateCount = 3, 40
	// A rate is enforced for trialHold. Each confirmation multiplies the hold by holdFactor, up to sustainedHold.
	trialHold, sustainedHold, holdFactor = 300 * time.Millisecond, 30 * time.Second, 10
	// A token bucket makes up for the pause with which a hold begins, and has no tokens for more. So a second measurement
	// confirms a limit only if the rate since the first is within maxRateError of it.
	maxRateError = 0.1
	// Each failed trial about triples the weight that the next needs, up to a factor of 1<<maxWeightShift.
	maxWeightShift = 6
	// Stops of the host blur a confirmation, so a series of minLongSeries replaces the first.
	minLongSeries = time.Second
	// maxRetestDuration bounds the time after a hold in which small pieces use up the tokens that it has saved.
	maxRetestDuration = 5 * time.Second
)

// burstMeter finds the sustained rate of a disk that slows down after a burst, without pausing. At that rate every
// request waits for tokens. Just below it the tokens accumulate, and the disk serves clients as it did during the burst.
type burstMeter struct {
	// peakRate is the highest rate of minWindowCount or more consecutive requests, in bytes per second.
	peakRate float64
	// previousRate is that of the previous window, in bytes per second of busy time.
	previousRate float64
	lateCount    int
	hold         time.Duration
	limit        rateLimit
	window       busyWindow
	series       slowSeries
	// measureTime is when limit was measured, and byteCount has the bytes since then.
	measureTime time.Time
	byteCount   int64
	// failedTrialCount has the trials, and the series that ended by themselves, since the last sustained hold began.
	failedTrialCount int
}

// busyWork is the size of requests, and the time for which they kept the disk busy.
type busyWork struct {
	bytes    int64
	duration time.Duration
}

func (w *busyWork) add(size int64, serviceTime time.Duration) {
	w.bytes, w.duration = w.bytes+size, w.duration+serviceTime
}

func (w busyWork) getRate() float64 { return float64(w.bytes) / w.duration.Seconds() }

// busyWindow sums the requests that finished after startTime, when a background request did.
type busyWindow struct {
	// firstStartTime is the earliest start of one of the requests.
	startTime, firstStartTime time.Time
	// step is the part of all that followed the latest background request.
	all, step       busyWork
	backgroundBytes int64
	// uniformCount is the number of steps that were not much faster than the previous window.
	backgroundCount, uniformCount int
	hasLateClient, mayBeSlow      bool
	// longestServiceTime shows a stop of the host.
	longestServiceTime time.Duration
}

// slowSeries describes consecutive slow windows. startTime is the end of the first, which may have begun during the burst.
type slowSeries struct {
	startTime     time.Time
	bytes         int64
	weight        int
	hasLateClient bool
	// hasStop means that one request took over a quarter of the latest window.
	hasStop bool
}

// recordFinish takes the time for which request alone kept the disk busy. isFast means that the disk does not seek in its direction.
func (m *burstMeter) recordFinish(now time.Time, request *Request, serviceTime time.Duration, isFast bool) {
	window, latency := &m.window, now.Sub(request.startTime)
	if lateTime := max(minLateTime, convertSeconds(lateFactor*float64(request.Size)/max(m.peakRate, 1))); latency < lateTime {
		m.lateCount = 0
	} else if request.Class != Client && serviceTime > lateTime {
		m.lateCount++
	}
	if window.firstStartTime.IsZero() || request.startTime.Before(window.firstStartTime) {
		window.firstStartTime = request.startTime
	}
	window.longestServiceTime = max(window.longestServiceTime, serviceTime)
	m.byteCount += request.Size
	window.all.add(request.Size, serviceTime)
	if window.step.add(request.Size, serviceTime); request.Class == Client {
		window.hasLateClient = window.hasLateClient || latency > 2*minClientWait
		return
	}
	if window.step.getRate() < 1.5*m.previousRate {
		window.uniformCount++
	}
	window.backgroundBytes, window.backgroundCount, window.step = window.backgroundBytes+request.Size, window.backgroundCount+1, busyWork{}
	if window.backgroundCount < minWindowCount {
		return
	}
	// A burst may be shorter than a window. A hard disk has no peak, since its seeks would look like a limit.
	if rate := float64(window.all.bytes) / max(now.Sub(window.firstStartTime), time.Microsecond).Seconds(); isFast && rate > maxPlatterBytesPerSecond {
		m.peakRate = max(m.peakRate, rate)
	}
	if window.all.duration >= minWindowDuration {
		m.finishWindow(now)
	}
}

// getSlowRate returns the rate below which a window is slow.
func (m *burstMeter) getSlowRate(now time.Time) float64 {
	switch {
	case m.limit.isEnforced(now):
		return m.limit.rate
	case m.mayBeSlow(now):
		// Small pieces are slower than half of peakRate on many disks.
		return max(m.limit.rate*(1+workTolerance), m.peakRate/lateFactor)
	}
	return m.peakRate / 2
}

// finishWindow enforces the rate of the slow windows once they are evidence of a limit.
func (m *burstMeter) finishWindow(now time.Time) {
	window, series := m.window, &m.series
	defer func() { m.window = busyWindow{startTime: now, mayBeSlow: m.mayBeSlow(now)} }()
	m.previousRate = window.all.getRate()
	isSlow := m.previousRate < m.getSlowRate(now)
	isBusy := window.all.duration.Seconds() >= minBusyShare*now.Sub(window.startTime).Seconds()
	hasBackground := window.backgroundBytes >= window.all.bytes/8
	hasStop := window.longestServiceTime > window.all.duration/4
	if !isSlow || !isBusy || !hasBackground || window.mayBeSlow != m.mayBeSlow(now) {
		// A token bucket does not recover under load, unless the host has stopped that.
		if !isSlow && series.weight >= minSeriesWeight && !series.hasStop && !hasStop {
			m.failedTrialCount++
		}
		*series = slowSeries{}
		return
	}
	if series.hasStop = hasStop; series.weight == 0 {
		series.startTime = now
	} else {
		series.bytes += window.all.bytes
	}
	if 4*window.uniformCount >= 3*window.backgroundCount {
		series.weight += uniformWeight
	} else {
		series.weight++
	}
	if series.hasLateClient = series.hasLateClient || window.hasLateClient; series.bytes > 0 && series.hasLateClient {
		m.judgeSeries(now, float64(series.bytes)/now.Sub(series.startTime).Seconds())
	}
}

// isCongested reports whether the disk has become so slow that clients cannot wait for a measurement with large pieces.
func (m *burstMeter) isCongested() bool {
	return m.lateCount >= minLateCount && m.lateCount < maxLateCount
}

// mayBeSlow reports whether a rate is enforced, or a hold has ended so recently that the disk may soon slow down again.
// Background work then uses few and small pieces.
func (m *burstMeter) mayBeSlow(now time.Time) bool {
	return now.Before(m.limit.holdEndTime.Add(min(2*m.hold, maxRetestDuration)))
}

// judgeSeries enforces rate, which is that of the series, if the evidence suffices.
func (m *burstMeter) judgeSeries(now time.Time, rate float64) {
	elapsed := now.Sub(m.measureTime)
	if elapsed > backgroundHold {
		m.failedTrialCount = 0
	}
	// A series counts a piece too many or too few at either end.
	tolerance := min(maxRateError/2+minPieceSize/float64(m.series.bytes), workTolerance)
	if m.isCongested() {
		// The first measurement had only a few large pieces.
		tolerance = workTolerance
	}
	isRepeated := m.series.weight >= max(1+min(m.failedTrialCount, maxWeightShift), 2)*uniformWeight &&
		m.mayBeSlow(now) && math.Abs(rate/m.limit.rate-1) < tolerance
	switch {
	case isRepeated && m.limit.isEnforced(now):
		// The limit was too high. One long slowdown does not confirm it.
	case isRepeated && (m.hold == sustainedHold || math.Abs(float64(m.byteCount)/elapsed.Seconds()/m.limit.rate-1) < max(maxRateError, tolerance)):
		if m.hold = min(holdFactor*m.hold, sustainedHold); m.hold == sustainedHold {
			m.failedTrialCount = 0
		}
		m.limit.holdEndTime, rate = now.Add(m.hold), (rate+m.limit.rate)/2
	case m.series.weight >= minSeriesWeight<<min(m.failedTrialCount*3/2, maxWeightShift):
		if m.hold = trialHold; now.Sub(m.series.startTime) > minLongSeries {
			m.hold *= holdFactor
		}
		m.limit.holdEndTime = now.Add(m.hold)
		m.failedTrialCount++
	default:
		return
	}
	m.measureTime, m.byteCount, m.series = now, 0, slowSeries{}
	m.limit = rateLimit{rate: rate, holdEndTime: m.limit.holdEndTime, isShared: true, restrictsBackground: true, refillTime: now.Add(pauseDeficit)}
}

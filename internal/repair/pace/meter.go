package pace

import (
	"math"
	"slices"
	"time"
)

const (
	// A window ends once it has both minWindowDuration and minWindowSampleCount.
	minWindowDuration    = time.Second
	minWindowSampleCount = 100
	// usualWindowCount is the number of windows that the usual latency is taken from.
	usualWindowCount = 8
	// toleratedSlowdown is the factor by which background work may raise a quantile. P4 allows 2.
	toleratedSlowdown = 1.5
	// loadDropFactor is how far p50 must fall to show that the clients' load has fallen.
	loadDropFactor = 1.25
	// debtDuration is the time whose allowance of late samples a single stall may use.
	debtDuration = time.Second

	bucketsPerOctave = 8
	// bucketCount covers a microsecond to a minute.
	bucketCount = 26 * bucketsPerOctave
)

// The quantiles that P4 bounds.
const (
	quantileP50 = iota
	quantileP99
	quantileCount
)

// bounds defines a violation for each quantile.
var bounds = [quantileCount]struct {
	rank float64
	// slack stands for the parts of a client's request that the operation does not include.
	slack time.Duration
	// lateShare is the share of samples that may exceed the limit, and minDebt the excess count that is evidence.
	lateShare, minDebt float64
}{
	quantileP50: {rank: 0.5, slack: 500 * time.Microsecond, lateShare: 0.5, minDebt: 16},
	quantileP99: {rank: 0.99, slack: 1500 * time.Microsecond, lateShare: 0.0075, minDebt: 4},
}

type quantiles [quantileCount]time.Duration

// window is a histogram of consecutive latencies.
type window struct {
	startTime time.Time
	// startCostBytes is the node's total of background work at startTime.
	startCostBytes int64
	sampleCount    int
	counts         [bucketCount]int32
}

func (w *window) addSample(latency time.Duration) {
	bucket := int(bucketsPerOctave * math.Log2(max(float64(latency)/float64(time.Microsecond), 1)))
	w.counts[min(bucket, bucketCount-1)]++
	w.sampleCount++
}

func (w *window) getQuantiles() (result quantiles) {
	for index, bound := range bounds {
		bucket := 0
		for count := w.counts[0]; float64(count) < bound.rank*float64(w.sampleCount); count += w.counts[bucket] {
			bucket++
		}
		result[index] = time.Duration(float64(time.Microsecond) * math.Exp2((float64(bucket)+0.5)/bucketsPerOctave))
	}
	return result
}

// meter compares the latency of one kind of client operation with that without background work. The zero value is ready.
type meter struct {
	window window
	// hadWork means that the previous window had over quietBytesPerSecond of background work.
	hadWork bool
	// usualWindows are the latest windows without background work, oldest first.
	usualWindows []quantiles
	// usual is the second highest of usualWindows, so that one stall does not raise it and two windows of a higher load do.
	usual            quantiles
	samplesPerSecond float64
	// debts are cumulative sums of the late samples beyond lateShare. They do not fall below zero.
	debts [quantileCount]float64
}

// addSample takes the node's total of background work. It reports whether it has ended a window without such work.
func (m *meter) addSample(now time.Time, latency time.Duration, totalCostBytes int64) (isQuiet bool) {
	w := &m.window
	if w.sampleCount == 0 {
		w.startTime, w.startCostBytes = now, totalCostBytes
	}
	w.addSample(latency)
	duration := now.Sub(w.startTime)
	if w.sampleCount < minWindowSampleCount || duration < minWindowDuration {
		return false
	}
	result := w.getQuantiles()
	hasWork := float64(totalCostBytes-w.startCostBytes) > quietBytesPerSecond*duration.Seconds()
	// The work of one window may still be queued at a slow device during the next.
	isQuiet, m.hadWork = !hasWork && !m.hadWork, hasWork
	// Background work never lowers latency, so a much faster window is usual too.
	if isQuiet || loadDropFactor*float64(result[quantileP50]) < float64(m.usual[quantileP50]) {
		m.addUsualWindow(result)
	}
	m.samplesPerSecond, *w = float64(w.sampleCount)/duration.Seconds(), window{}
	return isQuiet
}

func (m *meter) addUsualWindow(result quantiles) {
	m.usualWindows = append(m.usualWindows[max(len(m.usualWindows)+1-usualWindowCount, 0):], result)
	for index := range m.usual {
		values := make([]time.Duration, len(m.usualWindows))
		for windowIndex, usual := range m.usualWindows {
			values[windowIndex] = usual[index]
		}
		slices.Sort(values)
		m.usual[index] = values[len(values)-1]
		if len(values) > 2 {
			m.usual[index] = values[len(values)-2]
		}
	}
}

// addDebt takes a sample beside background work, and reports whether a quantile is now shown to exceed its limit.
func (m *meter) addDebt(latency time.Duration) (isViolated bool) {
	if len(m.usualWindows) == 0 {
		return false
	}
	for index, bound := range bounds {
		debt := m.debts[index] - bound.lateShare
		if latency > time.Duration(toleratedSlowdown*float64(m.usual[index]))+bound.slack {
			debt++
		}
		m.debts[index] = max(debt, 0)
		maxDebt := bound.minDebt + bounds[quantileP99].lateShare*m.samplesPerSecond*debtDuration.Seconds()
		isViolated = isViolated || debt > maxDebt
	}
	if isViolated {
		clear(m.debts[:])
	}
	return isViolated
}

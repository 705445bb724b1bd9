package pace

import (
	"math"
	"time"
)

const (
	// maxBytesPerSecond is the initial rate, which delays nothing.
	maxBytesPerSecond = 64 << 30
	minBytesPerSecond = 8 << 20
	// Up to quietBytesPerSecond of background work, latency counts as usual. So a node whose clients stay slow at the
	// lowest rate learns that the cause is another, and needs no periodic pause for that.
	quietBytesPerSecond = 2 * minBytesPerSecond
	// The first violation of an overload multiplies the rate by firstDecrease, and each further one by nextDecrease.
	firstDecrease, nextDecrease = 0.8, 0.5
	// settleDuration is the time that a decrease needs to take effect. Operations that start in it are not judged.
	settleDuration = 50 * time.Millisecond
	// An overload ends after recoverySampleCount samples and recoveryDuration without a violation, or after recoveryTimeout.
	recoverySampleCount = 64
	recoveryDuration    = 150 * time.Millisecond
	recoveryTimeout     = 5 * time.Second
	// safeShare is the part of the latest overload's rate that is regained at once.
	safeShare = 0.85
	// overloadLifetime is the time of background work without an overload after which one of them is forgotten.
	overloadLifetime = 30 * time.Second
	// clientTimeout is the time of background work without a client operation after which all overloads are forgotten.
	clientTimeout = 5 * time.Second
	// activityTimeout is how long after its last background work a node counts as idle.
	activityTimeout = 500 * time.Millisecond
	// The delivered rate is averaged over averagingDuration, and over at least averagingCount pieces of work.
	averagingDuration = 100 * time.Millisecond
	averagingCount    = 8
)

// doublingTimes has the growth of the rate beyond its safeShare, by the number of recent overloads.
// One may be a stall with another cause. Three show a sustained limit, which is then approached slowly.
var doublingTimes = [...]time.Duration{150 * time.Millisecond, 150 * time.Millisecond, 2 * time.Second, 30 * time.Second}

// controller sets a node's rate of background work. It does no I/O and reads no clock.
// Its own time stands still while the node is idle, so the next work starts at the rate of the last.
type controller struct {
	bytesPerSecond float64
	updateTime     time.Time
	meters         [operationCount]meter

	runningCount   int
	totalCostBytes int64
	// deliveredBytes and deliverySeconds are decaying sums up to deliveryTime, the latest start after idleness or end of work.
	deliveredBytes, deliverySeconds float64
	deliveryTime                    time.Time

	// judgeTime is the earliest start of an operation that the current rate can have delayed.
	judgeTime time.Time
	// isOverloaded means that violated was found late, and has had only timelyCount samples since.
	isOverloaded bool
	violated     Operation
	timelyCount  int
	// overloadCount indexes doublingTimes. overloadAge and limitBytesPerSecond describe the latest overload.
	overloadCount       int
	overloadAge         time.Duration
	limitBytesPerSecond float64
	// clientIdleDuration is the time of background work since the latest client operation.
	clientIdleDuration time.Duration
}

func (c *controller) isActive(now time.Time) bool {
	return c.runningCount > 0 || now.Sub(c.deliveryTime) < activityTimeout
}

// advance lets the rate grow. It precedes every other event.
func (c *controller) advance(now time.Time) {
	// A stopped process has shown nothing about the rate.
	elapsed := min(now.Sub(c.updateTime), activityTimeout)
	c.updateTime = now
	if sinceDecrease := now.Sub(c.judgeTime); sinceDecrease > recoveryTimeout || sinceDecrease > recoveryDuration && c.timelyCount >= recoverySampleCount {
		c.isOverloaded = false
	}
	if c.isOverloaded || !c.isActive(now) {
		return
	}
	if c.overloadAge += elapsed; c.overloadAge > overloadLifetime {
		c.forgetOverload()
	}
	if c.clientIdleDuration += elapsed; c.clientIdleDuration > clientTimeout {
		c.overloadCount = 0
	}
	grow := func(doublingTime time.Duration) float64 {
		return c.bytesPerSecond * math.Exp2(float64(elapsed)/float64(doublingTime))
	}
	c.bytesPerSecond = min(max(grow(doublingTimes[c.overloadCount]), min(grow(doublingTimes[0]), safeShare*c.limitBytesPerSecond)), maxBytesPerSecond)
}

func (c *controller) forgetOverload() { c.overloadCount, c.overloadAge = max(c.overloadCount-1, 0), 0 }

func (c *controller) startWork(now time.Time, costBytes int64) {
	if !c.isActive(now) {
		c.deliveredBytes, c.deliverySeconds, c.deliveryTime = 0, 0, now
		if !c.isOverloaded {
			c.judgeTime = now
		}
	}
	c.runningCount, c.totalCostBytes = c.runningCount+1, c.totalCostBytes+costBytes
}

func (c *controller) endWork(now time.Time, costBytes int64) {
	seconds := now.Sub(c.deliveryTime).Seconds()
	decay := max(math.Exp(-seconds/averagingDuration.Seconds()), 1-1.0/averagingCount)
	c.deliveredBytes, c.deliverySeconds = decay*c.deliveredBytes+float64(costBytes), decay*c.deliverySeconds+seconds
	c.runningCount, c.deliveryTime = c.runningCount-1, now
}

// getDeliveredRate returns the recent bytes per second. On a saturated device, that is its sustained limit.
func (c *controller) getDeliveredRate(now time.Time) float64 {
	return c.deliveredBytes / max(c.deliverySeconds+now.Sub(c.deliveryTime).Seconds(), time.Millisecond.Seconds())
}

// addLatency takes a client operation that ends at now, and reports whether it has lowered the rate.
func (c *controller) addLatency(now time.Time, operation Operation, latency time.Duration) (isDecreased bool) {
	m := &c.meters[operation]
	c.clientIdleDuration = 0
	if m.addSample(now, latency, c.totalCostBytes) && c.bytesPerSecond <= quietBytesPerSecond {
		// The overloads were judged by a usual latency that is now being renewed.
		c.forgetOverload()
	}
	if !c.isActive(now) || now.Add(-latency).Before(c.judgeTime) {
		return false
	}
	if operation == c.violated {
		c.timelyCount++
	}
	if !m.addDebt(latency) {
		return false
	}
	deliveredRate, decrease := min(c.getDeliveredRate(now), c.bytesPerSecond), nextDecrease
	if !c.isOverloaded {
		c.overloadCount, c.overloadAge = min(c.overloadCount+1, len(doublingTimes)-1), 0
		c.limitBytesPerSecond, decrease = deliveredRate, firstDecrease
	}
	c.bytesPerSecond = max(decrease*deliveredRate, minBytesPerSecond)
	c.isOverloaded, c.violated, c.timelyCount, c.judgeTime = true, operation, 0, now.Add(settleDuration)
	for index := range c.meters {
		clear(c.meters[index].debts[:])
	}
	return true
}

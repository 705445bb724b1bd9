package admission

import "time"

const (
	// A round lasts until it has both minRoundGrantCount grants and minRoundDuration.
	minRoundGrantCount = 8
	minRoundDuration   = 500 * time.Millisecond
	// minOverloadLength exceeds the concurrency of one client.
	minOverloadLength = 64
	// minGrowthDuration exceeds the time in which a client starts its threads.
	minGrowthDuration = 3 * time.Second
)

// queueMeter estimates the wait in a queue from the rate at which it is served. It starts again with each first waiter.
type queueMeter struct {
	length int
	// growthDuration is that of the latest rounds in each of which length grew by over a quarter of the grants.
	growthDuration time.Duration
	refusalTime    time.Time

	roundStartTime               time.Time
	roundStartLength, grantCount int
	// Of the heldDuration of the reservations that ended in the round, clientDuration was spent waiting for clients.
	heldDuration, clientDuration time.Duration
	// grantInterval is a moving average over the rounds. It is zero before the first has ended,
	// and after one in which memory mostly waited for clients.
	grantInterval time.Duration
}

func (m *queueMeter) addWaiter() {
	if m.length == 0 {
		*m = queueMeter{roundStartTime: time.Now()}
	}
	m.length++
}

func (m *queueMeter) removeWaiter(isGranted bool) {
	if m.length--; !isGranted {
		return
	}
	m.grantCount++
	duration := time.Since(m.roundStartTime)
	if m.grantCount < minRoundGrantCount || duration < minRoundDuration {
		return
	}
	switch interval := duration / time.Duration(m.grantCount); {
	case 2*m.clientDuration > m.heldDuration:
		m.grantInterval = 0
	case m.grantInterval == 0:
		m.grantInterval = interval
	default:
		m.grantInterval = (m.grantInterval + interval) / 2
	}
	if m.growthDuration += duration; 4*(m.length-m.roundStartLength) <= m.grantCount {
		m.growthDuration = 0
	}
	m.roundStartTime, m.roundStartLength, m.grantCount = time.Now(), m.length, 0
	m.heldDuration, m.clientDuration = 0, 0
}

// estimateWait returns how long a new waiter would wait, or zero if that is unknown.
func (m *queueMeter) estimateWait() time.Duration { return time.Duration(m.length) * m.grantInterval }

// checkOverload reports whether a new waiter must be refused, given otherWait in a later queue. A fixed number of clients
// makes a queue long, but stops its growth, and their few retries would not outlast it. So the refusals start only
// in a queue that keeps growing or outlasts maxWait. They then keep it short.
func (m *queueMeter) checkOverload(otherWait time.Duration) bool {
	wait := m.estimateWait() + otherWait
	isStarting := m.length > minOverloadLength && (m.growthDuration >= minGrowthDuration || wait > maxWait)
	if wait <= maxExpectedWait || !isStarting && time.Since(m.refusalTime) > limitRetention {
		return false
	}
	m.refusalTime = time.Now()
	return true
}

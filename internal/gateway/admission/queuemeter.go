package admission

import "time"

const (
	// A round lasts until it has both minRoundGrantCount grants and minRoundDuration.
	minRoundGrantCount = 8
	minRoundDuration   = 500 * time.Millisecond
	// burstDuration is the age of a queue until which its waiters count as one burst.
	burstDuration = time.Second
	// maxBurstWait bounds the expected wait behind a burst.
	maxBurstWait = maxWait * 4 / 5
)

// queueMeter estimates the wait in a queue from the rate at which it is served. It starts again with each first waiter.
type queueMeter struct {
	length    int
	startTime time.Time
	// burstLength is the greatest length within burstDuration of startTime.
	burstLength int

	roundStartTime            time.Time
	grantCount, evictionCount int
	// grantInterval is a moving average over the rounds. It is zero before the first has ended,
	// and after one whose grants mostly went to clients that turned out to be slow.
	grantInterval time.Duration
}

func (m *queueMeter) addWaiter() {
	now := time.Now()
	if m.length == 0 {
		*m = queueMeter{startTime: now, roundStartTime: now}
	}
	if m.length++; now.Sub(m.startTime) < burstDuration {
		m.burstLength = max(m.burstLength, m.length)
	}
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
	case 2*m.evictionCount > m.grantCount:
		m.grantInterval = 0
	case m.grantInterval == 0:
		m.grantInterval = interval
	default:
		m.grantInterval = (m.grantInterval + interval) / 2
	}
	m.roundStartTime, m.grantCount, m.evictionCount = time.Now(), 0, 0
}

// estimateWait returns how long a new waiter would wait, or zero if that is unknown.
func (m *queueMeter) estimateWait() time.Duration { return time.Duration(m.length) * m.grantInterval }

// isOverloaded reports whether a new waiter would wait too long, given otherWait in a later queue. Closed-loop clients
// arrive in one burst and then only replace each other, so a queue that has not outgrown its burst may be longer.
func (m *queueMeter) isOverloaded(otherWait time.Duration) bool {
	wait := m.estimateWait() + otherWait
	return wait > maxBurstWait || wait > maxExpectedWait && m.length > m.burstLength+m.burstLength/4
}

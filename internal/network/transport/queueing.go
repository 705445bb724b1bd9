package transport

import "time"

const (
	// A probe has queued if its round trip exceeds the node's shortest by more than minQueueingDelay plus slowFactor
	// times the median of the reference nodes. A node's distance therefore does not count.
	minQueueingDelay = 5 * time.Millisecond
	// queueingSampleInterval spreads a verdict over at least 4 s, which is longer than the queues of a saturated
	// cluster stay on one of several equal nodes.
	queueingSampleInterval = 200 * time.Millisecond
)

// queueingVerdict finds a node that is overloaded by its share of the load: most of its probes queue, but too few are
// late. journal/tail-latency.md has the measurements.
type queueingVerdict struct {
	verdict
	nextSampleTime time.Time
}

// recordRound reports whether the round was sampled and its probe has queued.
func (q *queueingVerdict) recordRound(queueingDelay, usualRoundTrip time.Duration) bool {
	if time.Now().Before(q.nextSampleTime) {
		return false
	}
	q.recordProbe(queueingDelay > minQueueingDelay+slowFactor*usualRoundTrip, 1)
	q.nextSampleTime = time.Now().Add(queueingSampleInterval)
	if q.isSlow {
		q.nextSampleTime = time.Now().Add(drawRecheckInterval())
	}
	return q.isLate
}

// updateMinRoundTrip returns the shortest round trip to the node so far, including sample unless that is zero.
func (r *remoteNode) updateMinRoundTrip(sample time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sample > 0 && (r.minRoundTrip == 0 || sample < r.minRoundTrip) {
		r.minRoundTrip = sample
	}
	return r.minRoundTrip
}

package clustertime

import (
	"sync/atomic"
	"time"
)

const (
	// sampleLifetime bounds the use of a sample, because its clock may have been set since.
	sampleLifetime = 2*sampleInterval + sampleTimeout
	// maxClockStep is how far the wall clock may gain on the monotonic one before a suspend is suspected.
	maxClockStep = time.Second
	// answerTimeout is how long a domain without a sample still counts towards the size of the majority.
	answerTimeout = 250 * time.Millisecond
)

// sample is a reading of a peer's wall clock, taken between two readings of this node's monotonic clock.
type sample struct {
	// reading is zero if the request failed.
	reading, sendTime, receiveTime time.Time
	// localReading is this node's wall clock at sendTime.
	localReading time.Time
}

// isUsable reports whether the monotonic clock can advance the reading. It omits a suspend, which the wall clock may show.
func (s *sample) isUsable(since, localTime, now time.Time) bool {
	age := now.Sub(s.sendTime)
	return !s.reading.IsZero() && !s.sendTime.Before(since) && age <= sampleLifetime && localTime.Sub(s.localReading)-age <= maxClockStep
}

// getBounds returns the interval that contains the peer's clock at the monotonic time now.
func (s *sample) getBounds(localTime, now time.Time) (lower, upper time.Time) {
	lower, upper = s.reading.Add(now.Sub(s.receiveTime)), s.reading.Add(now.Sub(s.sendTime))
	if !localTime.Before(lower) && localTime.Before(upper) {
		// The clocks agree as far as the sample can tell, so its round trip must not postdate a version.
		upper = localTime
	}
	return lower, upper
}

type peerState struct {
	// wasCounted means that the node has been needed as a voter since the last periodic round.
	wasCounted atomic.Bool
	// sample and hasFailed belong to the last request that has ended.
	sample    sample
	hasFailed bool
	// requestTime is the start of the last request.
	requestTime time.Time
	isPending   bool
}

func (p *peerState) isSilent(now time.Time) bool {
	return p.hasFailedSince(time.Time{}, now)
}

// hasFailedSince reports whether a request has failed at or after startTime, or is overdue.
func (p *peerState) hasFailedSince(startTime, now time.Time) bool {
	return p.hasFailed && !p.sample.receiveTime.Before(startTime) || p.isPending && now.Sub(p.requestTime) >= answerTimeout
}

package replica

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// clockSampleLifetime is how long a sample proves that its node has reached a time. The clock may have been set since.
const clockSampleLifetime = 30 * time.Second

const (
	// maxClockDisagreement is by how much the later of two clocks may be wrong if no third one decides between them.
	maxClockDisagreement = time.Minute
	// maxClockStep is how far the wall clock may gain on the monotonic one before a suspend is suspected.
	maxClockStep = time.Second
	// maxClockRate bounds the speed of a monotonic clock that does not jump. A time daemon can raise it to about 1.1.
	maxClockRate = 1.5
)

// clockSample is a reading of a peer's wall clock, taken between two readings of this node's monotonic clock.
type clockSample struct {
	// reading is zero if the peer has never answered, or if its answer was discarded.
	reading, sendTime, receiveTime time.Time
	// localReading is this node's wall clock at sendTime.
	localReading time.Time
	// monotonicGain is how far the monotonic clock has gained on the peer's clock since that last discarded old samples.
	monotonicGain time.Duration
	// excludedRelays are the peers whose lag discarded reading. Their own samples may have the same lag.
	excludedRelays []cluster.NodeID
	// isAbsent means that the latest request failed, and isRelayed that reading is from another node's sample.
	isAbsent, isRelayed bool
	// isUnsupported means that the peer's release does not report its clock, which then counts as equal to this node's.
	isUnsupported bool
}

// getBounds returns the interval that contains the peer's clock at the monotonic time now.
func (s *clockSample) getBounds(localTime, now time.Time) (lower, upper time.Time) {
	if s.isUnsupported {
		return localTime, localTime
	}
	lower, upper = s.reading.Add(now.Sub(s.receiveTime)), s.reading.Add(now.Sub(s.sendTime))
	if !localTime.Before(lower) && localTime.Before(upper) {
		// The clocks agree as far as the sample can tell, so its round trip must not postdate a version.
		upper = localTime
	}
	return lower, upper
}

// mayPrecedeSuspend reports whether the monotonic clock may have stood still since the sample. It omits a suspend, during
// which either the wall clock continues, or else the node loses the leadership that it has had since leaderChangeTime.
func (s *clockSample) mayPrecedeSuspend(localTime, leaderChangeTime, now time.Time) bool {
	return s.sendTime.Before(leaderChangeTime) || localTime.Sub(s.localReading)-now.Sub(s.sendTime) > maxClockStep
}

// isRecent reports whether this node has read the peer's clock within clockSampleLifetime of the monotonic time now.
func (s *clockSample) isRecent(now time.Time) bool {
	return !s.isRelayed && now.Sub(s.sendTime) <= clockSampleLifetime
}

// sumMonotonicGain returns the monotonicGain of s, whose predecessor is previous. A reading that has decreased shows a
// step of the peer's clock instead. So does a large gain beyond maxClockRate if the monotonic clock, which has not jumped
// since continuityStart, cannot have caused it. The round trips of successive samples cancel out.
func (s *clockSample) sumMonotonicGain(previous *clockSample, continuityStart time.Time) time.Duration {
	localElapsed, peerElapsed := s.sendTime.Sub(previous.sendTime), s.reading.Sub(previous.reading)
	isStep := localElapsed-peerElapsed > clockSampleLifetime && localElapsed.Seconds() > maxClockRate*peerElapsed.Seconds()
	if previous.reading.IsZero() || peerElapsed < 0 || isStep && !previous.sendTime.Before(continuityStart) {
		return previous.monotonicGain
	}
	return max(0, previous.monotonicGain+localElapsed-peerElapsed)
}

// shardTime is an interval that contains the true time while only a minority of a shard's voters has a wrong clock.
// With a recent sample of each of three voters, both ends are the median clock.
type shardTime struct {
	// earliest is the last time that a quorum's clocks have reached. It decides whether a deadline has passed.
	earliest time.Time
	// latest is the first time that a quorum's clocks have not passed. It is the start of a new period.
	latest time.Time
	// isAmbiguous means that latest may be the time of one clock that is far ahead.
	isAmbiguous bool
}

type voterTime struct {
	voter cluster.ReplicaID
	time  time.Time
}

// computeShardTime combines localTime, the wall clock of the voter self, with samples as of the monotonic time now.
// isKnown is false unless self and the voters with a sample within clockSampleLifetime are a quorum.
func computeShardTime(
	membership cluster.Membership, self cluster.ReplicaID, localTime time.Time, samples map[cluster.NodeID]clockSample, leaderChangeTime, now time.Time,
) (result shardTime, isKnown bool) {
	localTime = localTime.Round(0)
	lowerBounds := append(make([]voterTime, 0, 8), voterTime{self, localTime})
	upperBounds := append(make([]voterTime, 0, 8), voterTime{self, localTime})
	for _, voters := range [...][]cluster.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		for _, voter := range voters {
			sample := samples[voter.Node()]
			isOutdated := sample.mayPrecedeSuspend(localTime, leaderChangeTime, now)
			if sample.reading.IsZero() || isOutdated && !sample.isAbsent {
				continue
			}
			lower, upper := sample.getBounds(localTime, now)
			if !isOutdated && sample.isRecent(now) {
				lowerBounds = append(lowerBounds, voterTime{voter, lower})
			}
			// An absent voter's old sample still counts here. Otherwise one fast clock would postdate every version
			// during that absence, and extend its retention irrevocably.
			upperBounds = append(upperBounds, voterTime{voter, upper})
		}
	}
	slices.SortFunc(lowerBounds, func(a, b voterTime) int { return b.time.Compare(a.time) })
	slices.SortFunc(upperBounds, func(a, b voterTime) int { return a.time.Compare(b.time) })
	result.earliest, isKnown = findQuorumTime(membership, lowerBounds)
	result.latest, _ = findQuorumTime(membership, upperBounds)
	slices.Reverse(upperBounds)
	reached, _ := findQuorumTime(membership, upperBounds)
	result.isAmbiguous = result.latest.Sub(reached) > maxClockDisagreement
	return result, isKnown
}

// findQuorumTime returns the last time of the shortest prefix of times whose voters are a quorum.
func findQuorumTime(membership cluster.Membership, times []voterTime) (quorumTime time.Time, isFound bool) {
	voters := make([]cluster.ReplicaID, 0, 8)
	for _, next := range times {
		if voters = append(voters, next.voter); membership.HasQuorum(voters) {
			return next.time, true
		}
	}
	return time.Time{}, false
}

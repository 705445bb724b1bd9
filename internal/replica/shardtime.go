package replica

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
)

// clockSampleLifetime is how long a sample proves that its node has reached a time. The clock may have been set since.
const clockSampleLifetime = 30 * time.Second

// clockSample is a reading of a peer's wall clock, taken between two readings of this node's monotonic clock.
type clockSample struct{ reading, sendTime, receiveTime time.Time }

// shardTime is an interval that contains the true time while only a minority of a shard's voters has a wrong clock.
// With a recent sample of each of three voters, both ends are the median clock.
type shardTime struct {
	// earliest is the last time that a quorum's clocks have reached. It decides whether a deadline has passed.
	earliest time.Time
	// latest is the first time that a quorum's clocks have not passed. It is the start of a new period.
	latest time.Time
}

type voterTime struct {
	voter cluster.ReplicaID
	time  time.Time
}

// computeShardTime combines localTime, the wall clock of the voter self, with samples as of the monotonic time now.
// isKnown is false unless self and the voters with a sample within clockSampleLifetime are a quorum.
func computeShardTime(
	membership cluster.Membership, self cluster.ReplicaID, localTime time.Time, samples map[cluster.NodeID]clockSample, now time.Time,
) (result shardTime, isKnown bool) {
	localTime = localTime.Round(0)
	lowerBounds := append(make([]voterTime, 0, 8), voterTime{self, localTime})
	upperBounds := append(make([]voterTime, 0, 8), voterTime{self, localTime})
	for _, voters := range [...][]cluster.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		for _, voter := range voters {
			sample, isSampled := samples[voter.Node()]
			if !isSampled {
				continue
			}
			lower, upper := sample.reading.Add(now.Sub(sample.receiveTime)), sample.reading.Add(now.Sub(sample.sendTime))
			if now.Sub(sample.sendTime) <= clockSampleLifetime {
				lowerBounds = append(lowerBounds, voterTime{voter, lower})
			}
			if !localTime.Before(lower) && localTime.Before(upper) {
				// The clocks agree as far as the sample can tell, so its round trip must not postdate a version.
				upper = localTime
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

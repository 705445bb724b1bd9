package clustertime

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxPartialWidth is the widest interval that a quorum of voters decides while another voter may still answer.
const maxPartialWidth = time.Second

// vote says that a voter, or some clock of a domain, has reached one time, and that some clock of it has not passed another.
// Both are true of the true time unless the domain has a wrong clock.
type vote struct {
	// Either domain or voter is set.
	domain             domain
	voter              cluster.ReplicaID
	reached, notPassed time.Time
}

type tally struct {
	interval cluster.TimeInterval
	// hasQuorum means that the clocks that count include one that is right, and isPartial that others which may answer
	// could correct the interval.
	hasQuorum, isPartial bool
}

func (t tally) isDecided() bool { return t.hasQuorum && !t.isPartial && !t.interval.IsAmbiguous() }

// countVoters combines localTime, the wall clock of the node self, with the voters' samples as of the monotonic time now.
func countVoters(membership cluster.Membership, self cluster.NodeID, peers map[cluster.NodeID]*peerState, since, localTime, now time.Time) (result tally) {
	votes, isVoterAwaited := make([]vote, 0, 8), false
	for _, voters := range [...][]cluster.ReplicaID{membership.Voters, membership.OutgoingVoters} {
		for _, voter := range voters {
			if state := peers[voter.Node()]; voter.Node() == self {
				votes = append(votes, vote{voter: voter, reached: localTime, notPassed: localTime})
			} else if state == nil {
				isVoterAwaited = true
			} else if state.wasCounted.Store(true); state.sample.isUsable(since, localTime, now) {
				lower, upper := state.sample.getBounds(localTime, now)
				votes = append(votes, vote{voter: voter, reached: lower, notPassed: upper})
			} else if !state.isSilent(now) {
				isVoterAwaited = true
			}
		}
	}
	result.interval, result.hasQuorum = findInterval(votes, func(count int) bool {
		voters := make([]cluster.ReplicaID, 0, 8)
		for index := range count {
			voters = append(voters, votes[index].voter)
		}
		return membership.HasQuorum(voters)
	})
	result.isPartial = isVoterAwaited && result.interval.Latest.Sub(result.interval.Earliest) > maxPartialWidth
	return result
}

// countDomains is countVoters for the domains of the selected nodes.
func countDomains(selected *selection, peers map[cluster.NodeID]*peerState, since, localTime, now time.Time) (result tally) {
	votes := append(make([]vote, 0, 8), vote{domain: selected.ownDomain, reached: localTime, notPassed: localTime})
	expectedDomains := append(make([]domain, 0, 8), selected.ownDomain)
	for index, id := range selected.nodes {
		state, peerDomain := peers[id], selected.domains[index]
		if state.sample.isUsable(since, localTime, now) {
			lower, upper := state.sample.getBounds(localTime, now)
			votes = addVote(votes, vote{domain: peerDomain, reached: lower, notPassed: upper})
		} else if state.isSilent(now) {
			continue
		}
		if !slices.Contains(expectedDomains, peerDomain) {
			expectedDomains = append(expectedDomains, peerDomain)
		}
	}
	requiredCount := len(expectedDomains)/2 + 1
	result.hasQuorum, result.isPartial = len(votes) > 1, len(votes) < requiredCount
	result.interval, _ = findInterval(votes, func(count int) bool { return count >= min(requiredCount, len(votes)) })
	return result
}

// findInterval returns the last time that a quorum of votes has reached, and the first that one has not passed.
// It reorders votes, and isQuorum decides on the first count of them.
func findInterval(votes []vote, isQuorum func(count int) bool) (interval cluster.TimeInterval, isFound bool) {
	findQuorumEnd := func() (index int) {
		for !isQuorum(index + 1) {
			index++
		}
		return index
	}
	if !isQuorum(len(votes)) {
		return interval, false
	}
	slices.SortFunc(votes, func(a, b vote) int { return b.reached.Compare(a.reached) })
	interval.Earliest = votes[findQuorumEnd()].reached
	slices.SortFunc(votes, func(a, b vote) int { return a.notPassed.Compare(b.notPassed) })
	interval.Latest = votes[findQuorumEnd()].notPassed
	// The ends cross if the clocks within the domains differ.
	if interval.Latest.Before(interval.Earliest) {
		interval.Earliest, interval.Latest = interval.Latest, interval.Earliest
	}
	return interval, true
}

func addVote(votes []vote, next vote) []vote {
	index := slices.IndexFunc(votes, func(other vote) bool { return other.domain == next.domain })
	if index < 0 {
		return append(votes, next)
	}
	if next.reached.After(votes[index].reached) {
		votes[index].reached = next.reached
	}
	if next.notPassed.Before(votes[index].notPassed) {
		votes[index].notPassed = next.notPassed
	}
	return votes
}

package clustertime

import (
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// vote says that some clock of a domain has reached one time, and that some clock of it has not passed another.
// Both are true of the true time unless the domain has a wrong clock.
type vote struct {
	domain             domain
	reached, notPassed time.Time
}

type tally struct {
	interval cluster.TimeInterval
	// domainCount is the number of domains that have voted, and requiredCount a majority of those that may answer.
	domainCount, requiredCount int
}

func (t tally) isDecided() bool {
	return t.domainCount >= max(t.requiredCount, 2) && !t.interval.IsAmbiguous()
}

// countVotes requires c.mutex.
func (c *Clock) countVotes(since time.Time) tally {
	return countVotes(c.selection.ownDomain, c.peers, since, c.local.Now().Round(0), time.Now())
}

// countVotes combines localTime, this node's wall clock, with the samples of peers as of the monotonic time now.
func countVotes(ownDomain domain, peers map[cluster.NodeID]*peerState, since, localTime, now time.Time) (result tally) {
	votes := append(make([]vote, 0, 8), vote{ownDomain, localTime, localTime})
	expectedDomains := append(make([]domain, 0, 8), ownDomain)
	for _, state := range peers {
		if state.sample.isUsable(since, localTime, now) {
			lower, upper := state.sample.getBounds(localTime, now)
			votes = addVote(votes, vote{state.domain, lower, upper})
		} else if state.isSilent(now) {
			continue
		}
		if !slices.Contains(expectedDomains, state.domain) {
			expectedDomains = append(expectedDomains, state.domain)
		}
	}
	result.domainCount, result.requiredCount = len(votes), len(expectedDomains)/2+1
	majorityIndex := min(result.requiredCount, len(votes)) - 1
	slices.SortFunc(votes, func(a, b vote) int { return b.reached.Compare(a.reached) })
	earliest := votes[majorityIndex].reached
	slices.SortFunc(votes, func(a, b vote) int { return a.notPassed.Compare(b.notPassed) })
	latest := votes[majorityIndex].notPassed
	// The ends cross if the clocks within the domains differ.
	if latest.Before(earliest) {
		earliest, latest = latest, earliest
	}
	result.interval = cluster.TimeInterval{Earliest: earliest, Latest: latest}
	return result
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

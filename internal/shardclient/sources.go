package shardclient

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// roundTripResolution is the difference in round-trip time below which sources count as equally near.
const roundTripResolution = 5 * time.Millisecond

// RankSources orders the hosts: this node, voters by distance, other hosts, avoided nodes. preferredSource
// wins a tie, and other ties are random.
func (s *Router) RankSources(holders []cluster.ReplicaID, preferredSource cluster.NodeID) []cluster.NodeID {
	c, membership := s.client, s.GetLikelyMembership()
	getRank := func(node cluster.NodeID) time.Duration {
		switch member := membership.FindMember(node); {
		case member != 0 && node == c.endpoint.Node():
			return -1
		case c.IsAvoided(node):
			return 2 * RetryTimeout
		case !membership.IsVoter(member):
			return RetryTimeout
		}
		return c.endpoint.GetRoundTripTime(node).Truncate(roundTripResolution)
	}
	sources := s.listHosts(holders)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	if index := slices.Index(sources, preferredSource); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	slices.SortStableFunc(sources, func(a, b cluster.NodeID) int { return cmp.Compare(getRank(a), getRank(b)) })
	return sources
}

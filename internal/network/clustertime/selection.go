package clustertime

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// peerCount leaves three clocks to compare while two of those peers are down.
	peerCount = 4
	// minZoneCount is the number of zones among which one is a minority.
	minZoneCount = 3
)

// domain is a zone or, in a cluster of fewer than minZoneCount zones, a node. Its clocks may share a wrong time
// source, so they have one vote.
type domain struct {
	zone string
	node cluster.NodeID
}

// selection is the set of nodes whose clocks a node samples.
type selection struct {
	clusterMap     *cluster.Map
	isVotingByZone bool
	ownDomain      domain
	// domains has the domain of each element of nodes.
	nodes   []cluster.NodeID
	domains []domain
	// areOtherDomainsDown means that the map has no storage node outside ownDomain that is up.
	areOtherDomainsDown bool
}

func (s *selection) getDomain(id cluster.NodeID) domain {
	if s.isVotingByZone && s.clusterMap.Nodes[id] != nil {
		return domain{zone: s.clusterMap.Nodes[id].Zone}
	}
	return domain{node: id}
}

// selectPeers returns peerCount storage nodes that may answer, in as many domains as possible, from those that follow
// self in the order of IDs. It adds the silent nodes that it has passed, and at most peerCount that are down.
func selectPeers(clusterMap *cluster.Map, self cluster.NodeID, isSilent func(cluster.NodeID) bool) selection {
	var ids []cluster.NodeID
	zones := map[string]bool{}
	for id, node := range clusterMap.Nodes {
		if !node.IsGatewayOnly && node.State != cluster.NodeGone {
			if zones[node.Zone] = true; id != self {
				ids = append(ids, id)
			}
		}
	}
	// The subtraction wraps around for the IDs below self.
	slices.SortFunc(ids, func(a, b cluster.NodeID) int { return cmp.Compare(a-self, b-self) })
	result := selection{clusterMap: clusterMap, isVotingByZone: len(zones) >= minZoneCount, areOtherDomainsDown: true}
	result.ownDomain = result.getDomain(self)
	// The rank of a node is the number of earlier nodes of its domain that may answer.
	ranks, answeringCounts := map[cluster.NodeID]int{}, map[domain]int{result.ownDomain: 1}
	for _, id := range ids {
		nodeDomain, isDown := result.getDomain(id), clusterMap.Nodes[id].IsDown
		if ranks[id] = answeringCounts[nodeDomain]; !isDown && !isSilent(id) {
			answeringCounts[nodeDomain]++
		}
		result.areOtherDomainsDown = result.areOtherDomainsDown && (isDown || nodeDomain == result.ownDomain)
	}
	slices.SortStableFunc(ids, func(a, b cluster.NodeID) int { return cmp.Compare(ranks[a], ranks[b]) })
	var answeringCount, downCount int
	for _, id := range ids {
		switch isDown := clusterMap.Nodes[id].IsDown; {
		case answeringCount == peerCount, isDown && downCount == peerCount:
			continue
		case isDown:
			downCount++
		case !isSilent(id):
			answeringCount++
		}
		result.nodes, result.domains = append(result.nodes, id), append(result.domains, result.getDomain(id))
	}
	return result
}

package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// minRetargetSpeedup is how many times sooner another node must finish a running rebuild to take it over.
// Rates are noisy, and the new target starts from zero (journal/rebuild-on-90-machines.md).
const minRetargetSpeedup = 4

// assignRates gives a node that has not been measured the median rate of the others. A wiped node gets the highest,
// because it is no source and leads no shard.
func (p *planner) assignRates() {
	median, highest := 1.0, 1.0
	if rates := slices.Sorted(maps.Values(p.options.ReceiveRates)); len(rates) > 0 {
		median, highest = rates[len(rates)/2], rates[len(rates)-1]
	}
	p.medianReceiveRate = median
	for id, node := range p.nodes {
		if node.receiveRate = cmp.Or(p.options.ReceiveRates[id], median); node.isSuccessor {
			node.receiveRate = highest
		}
	}
}

func isRebuildTarget(placement *cluster.Placement, node cluster.NodeID) bool {
	return placement != nil && placement.Reason == cluster.MoveRebuild && slices.Contains(placement.Nodes, node) && !slices.Contains(placement.SourceNodes, node)
}

// HasRebuildBacklog reports whether node lacks bodies of a shard that it rebuilds. u may be nil.
func (u *Usage) HasRebuildBacklog(m *cluster.Map, node cluster.NodeID) bool {
	if u == nil {
		return false
	}
	for group, replica := range u.Replicas {
		if replica.MissingBytes > 0 && isRebuildTarget(m.GetPlacement(group), node) {
			return true
		}
	}
	return false
}

func (p *planner) listRebuilds(node *nodeLoad) []cluster.GroupID {
	return filter(node.groups, func(group cluster.GroupID) bool { return isRebuildTarget(p.m.Shards[group], node.ID) })
}

func (p *planner) getMissingBytes(node *nodeLoad, group cluster.GroupID) int64 {
	if node.usage == nil {
		return p.shardBytes[group]
	}
	if replica, isKnown := node.usage.Replicas[group]; isKnown {
		return replica.MissingBytes
	}
	return p.shardBytes[group]
}

// retargetRebuilds gives running rebuilds to other nodes where their targets are filling or have proved slow.
func (p *planner) retargetRebuilds() {
	p.replaceFillingTargets()
	reporting := filter(p.eligible, func(node *nodeLoad) bool { return node.usage != nil })
	for _, node := range reporting {
		for _, group := range p.listRebuilds(node) {
			node.backlogBytes += p.getMissingBytes(node, group)
		}
	}
	for _, node := range reporting {
		groups := p.listRebuilds(node)
		slices.SortStableFunc(groups, func(a, b cluster.GroupID) int {
			return cmp.Compare(p.getMissingBytes(node, b), p.getMissingBytes(node, a))
		})
		for _, group := range groups {
			if p.movedGroups[group] || p.getMissingBytes(node, group) == 0 || p.areSourcesLate(p.m.Shards[group]) {
				continue
			}
			if !slices.ContainsFunc(reporting, func(candidate *nodeLoad) bool { return p.isBetterTarget(group, node, candidate, minRetargetSpeedup) }) {
				continue
			}
			// An idle node has only the median rate, and still precedes a faster one that would rebuild two shards.
			candidates := filter(reporting, func(candidate *nodeLoad) bool {
				return p.isBetterTarget(group, node, candidate, minRetargetSpeedup) ||
					candidate.receiveWeight == 0 && p.isBetterTarget(group, node, candidate, timelyStragglerFactor)
			})
			if target := p.replaceTarget(group, node, candidates); target != nil {
				node.backlogBytes -= p.getMissingBytes(node, group)
				target.backlogBytes += p.shardBytes[group]
			}
		}
	}
	p.replaceStragglers()
}

// replaceTarget gives the rebuild of group on current to the best of candidates. It returns that node, or nil.
func (p *planner) replaceTarget(group cluster.GroupID, current *nodeLoad, candidates []*nodeLoad) *nodeLoad {
	voters := p.m.Shards[group].Nodes
	peers := subtract(voters, []cluster.NodeID{current.ID})
	target := p.chooseTarget(group, peers, candidates, cluster.MoveRebuild)
	if target != nil {
		p.addMove(group, keepSlots(voters, append(peers, target.ID)), cluster.MoveRebuild)
	}
	return target
}

// canTakeOver excludes the earlier targets of group, so that its rebuild cannot alternate between nodes.
func (p *planner) canTakeOver(group cluster.GroupID, candidate *nodeLoad) bool {
	return candidate.canComplete(p.shardBytes[group]) && p.keepsHeadroom(candidate, group) && !candidate.isLate && !slices.Contains(p.m.Shards[group].PreviousNodes, candidate.ID)
}

// isBetterTarget compares recent rates. It replaces only the first target, because the sources may be what is slow.
func (p *planner) isBetterTarget(group cluster.GroupID, current, candidate *nodeLoad, minSpeedup float64) bool {
	seconds := float64(current.backlogBytes) / current.receiveRate
	candidateSeconds := float64(candidate.backlogBytes+p.shardBytes[group]) / candidate.receiveRate
	return minSpeedup*candidateSeconds < seconds && countTargetChanges(p.m.Shards[group]) == 0 &&
		p.options.ReceiveRates[current.ID] > 0 && p.canTakeOver(group, candidate)
}

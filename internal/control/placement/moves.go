package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func (p *planner) hasMoveSlot(node *nodeLoad) bool { return node.moveCount < p.moveLimit }

func (p *planner) areAllUp(voters []cluster.NodeID) bool {
	return !slices.ContainsFunc(voters, func(id cluster.NodeID) bool { return !p.nodes[id].isUp() })
}

// adjustGroup starts at most one planned move that drains a voter, replaces an isolated one, corrects the voter count or separates zones.
func (p *planner) adjustGroup(group cluster.GroupID, placement *cluster.Placement) {
	if !placement.IsSettled() {
		return
	}
	voters := placement.Nodes
	for _, id := range voters {
		if node := p.nodes[id]; node.State == cluster.NodeDraining && p.moveVoter(group, node, cluster.MoveDrain, p.eligible) {
			return
		}
	}
	if !p.areAllUp(voters) || p.replaceIsolatedVoter(group, voters) {
		return
	}
	if len(voters) < p.getVoterCount(group) {
		p.addVoter(group, voters, cluster.MoveRedundancy)
		return
	}
	// Of the voters whose zone has most voters, this is the one with the highest load.
	surplus := p.nodes[slices.MaxFunc(voters, func(a, b cluster.NodeID) int {
		return cmp.Or(
			cmp.Compare(p.countZonePeers(p.nodes[a], voters), p.countZonePeers(p.nodes[b], voters)),
			cmp.Compare(p.nodes[a].getLoad(), p.nodes[b].getLoad()))
	})]
	if len(voters) > max(p.getVoterCount(group), ShardVoterCount) {
		p.addMove(group, subtract(voters, []cluster.NodeID{surplus.ID}), cluster.MoveRedundancy)
	} else if p.zoneCount > 1 && p.countZonePeers(surplus, voters) > 0 {
		p.moveVoter(group, surplus, cluster.MoveRedundancy, p.eligible)
	}
}

func (p *planner) addVoter(group cluster.GroupID, voters []cluster.NodeID, reason cluster.MoveReason) {
	if target := p.chooseTarget(group, voters, p.eligible, reason); target != nil && (reason == cluster.MoveRebuild || p.hasMoveSlot(target)) {
		p.addMove(group, append(slices.Clip(voters), target.ID), reason)
	}
}

// moveVoter plans to replace source by the best of candidates and reports whether it did. It waits for a
// best target that is busy, because a worse one would cost a second move later.
func (p *planner) moveVoter(group cluster.GroupID, source *nodeLoad, reason cluster.MoveReason, candidates []*nodeLoad) bool {
	placement := p.m.GetPlacement(group)
	isSplitting := reason == cluster.MoveRebalance && group != cluster.ControlGroup && p.m.IsSplitting(group)
	if !placement.IsSettled() || isSplitting || p.movedGroups[group] || !p.hasMoveSlot(source) {
		return false
	}
	peers := subtract(placement.Nodes, []cluster.NodeID{source.ID})
	if !p.areAllUp(peers) {
		return false
	}
	if reason != cluster.MoveDrain && len(p.options.ReplicaLimits) > 0 {
		candidates = filter(candidates, p.isBelowReplicaLimit)
	}
	target := p.chooseTarget(group, peers, candidates, reason)
	if target == nil || target == source || !p.hasMoveSlot(target) ||
		group != cluster.ControlGroup && !p.hasSpaceForMove(target, source, p.shardBytes[group], reason) {
		return false
	}
	zoneGain := p.countZonePeers(source, peers) - p.countZonePeers(target, peers)
	if reason == cluster.MoveRedundancy && zoneGain <= 0 || reason == cluster.MoveRebalance && zoneGain < 0 {
		return false
	}
	p.addMove(group, keepSlots(placement.Nodes, append(peers, target.ID)), reason)
	return true
}

// revertNeedlessMoves ends each move for balance that balanceReplicas would undo, as it would once a failed disk returns.
func (p *planner) revertNeedlessMoves() {
	for index, placement := range p.m.Shards {
		if placement.Reason != cluster.MoveRebalance {
			continue
		}
		group := cluster.GroupID(index)
		outgoing, incoming := subtract(placement.SourceNodes, placement.Nodes), subtract(placement.Nodes, placement.SourceNodes)
		if len(outgoing) != 1 || len(incoming) != 1 {
			continue
		}
		if source := p.nodes[outgoing[0]]; source.isEligible() && isLessLoaded(source, p.nodes[incoming[0]], p.getShardWeight(group)) &&
			!p.lacksReport(source) && source.getSpaceLevel(p.shardBytes[group]) == spaceSufficient {
			p.addMove(group, placement.SourceNodes, cluster.MoveRevert)
		}
	}
}

// balanceReplicas moves replicas from the nodes with the widest ranges per byte of capacity to nodes with narrower ones.
func (p *planner) balanceReplicas() {
	// No target reaches a lower load than lowestLoad, so a balanced cluster needs no comparison of each pair of nodes.
	sources, lowestLoad := slices.Clone(p.eligible), math.Inf(1)
	minWeight, hasBusySource := 1.0, false
	for group := range p.m.IterateShards {
		minWeight = min(minWeight, p.getShardWeight(group))
	}
	for _, node := range p.eligible {
		lowestLoad = min(lowestLoad, (node.shardWeight+minWeight)/node.weight)
	}
	for len(sources) > 0 {
		source := slices.MaxFunc(sources, func(a, b *nodeLoad) int { return cmp.Compare(a.getLoad(), b.getLoad()) })
		// A node below the mean would later get back what it gives away, from the nodes that are busy now.
		if source.getLoad() <= lowestLoad || hasBusySource && source.getLoad() < p.meanLoad {
			return
		}
		candidates := filter(p.eligible, func(node *nodeLoad) bool { return isLessLoaded(node, source, minWeight) })
		isMoved := p.hasMoveSlot(source) && slices.ContainsFunc(candidates, p.hasMoveSlot) && slices.ContainsFunc(p.sortByOverlap(source), func(group cluster.GroupID) bool {
			if weight := p.getShardWeight(group); weight > minWeight {
				return p.moveVoter(group, source, cluster.MoveRebalance, filter(candidates, func(node *nodeLoad) bool { return isLessLoaded(node, source, weight) }))
			}
			return p.moveVoter(group, source, cluster.MoveRebalance, candidates)
		})
		if !isMoved {
			hasBusySource = hasBusySource || !p.hasMoveSlot(source)
			sources = slices.DeleteFunc(sources, func(node *nodeLoad) bool { return node == source })
		}
	}
}

// sortByOverlap returns the shards of node, first those whose other voters share most shards with it. The children of
// splits have equal voters, and a node that kept those would have few sources for its rebuild.
func (p *planner) sortByOverlap(node *nodeLoad) []cluster.GroupID {
	p.buildSharedCounts()
	overlaps := make(map[cluster.GroupID]int, len(node.groups))
	for _, group := range node.groups {
		for _, id := range p.m.Shards[group].Nodes {
			overlaps[group] += int(p.sharedCounts[node.index*len(p.nodes)+p.nodes[id].index])
		}
	}
	return slices.SortedStableFunc(slices.Values(node.groups), func(a, b cluster.GroupID) int { return overlaps[b] - overlaps[a] })
}

package placement

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// headroomRatio is the part of its space that a rebuild leaves free on a target, for the writes until planned moves relieve it.
	headroomRatio = 0.03
	// minHeadroomRatio is the part below which a running rebuild leaves its target. The gap prevents repeated changes.
	minHeadroomRatio = headroomRatio / 2
)

// getFreeRatio returns the part of its space that the node has left after all that it lacks and addedBytes, without the space
// that the end of a move would free. It may be negative. The node must have a report.
func (n *nodeLoad) getFreeRatio(addedBytes int64) float64 {
	freeBytes := n.usage.AvailableBytes - n.missingBytes - addedBytes
	for _, slot := range n.usage.Slots {
		freeBytes -= slot.MissingBytes
	}
	return n.usage.getFillRatio(freeBytes)
}

// getSpaceShortage returns the part of its space that the node lacks for addedBytes and headroomRatio. Without a report, that is none.
func (n *nodeLoad) getSpaceShortage(addedBytes int64) float64 {
	if n.usage == nil {
		return 0
	}
	return max(headroomRatio-n.getFreeRatio(addedBytes), 0)
}

// findTypicalUsage returns the report with the median free space among those of the eligible nodes, or nil if all or none have one.
func (p *planner) findTypicalUsage() *Usage {
	reporting := filter(p.eligible, func(node *nodeLoad) bool { return node.usage != nil })
	if len(reporting) == 0 || len(reporting) == len(p.eligible) {
		return nil
	}
	slices.SortStableFunc(reporting, func(a, b *nodeLoad) int { return cmp.Compare(a.usage.AvailableBytes, b.usage.AvailableBytes) })
	return reporting[len(reporting)/2].usage
}

// estimateSpaceShortage is getSpaceShortage for a rebuild of group. A node without a report has typicalUsage, unless it was just wiped.
func (p *planner) estimateSpaceShortage(node *nodeLoad, group cluster.GroupID) float64 {
	if node.usage != nil || node.isSuccessor || p.typicalUsage == nil {
		return node.getSpaceShortage(p.shardBytes[group])
	}
	typical := nodeLoad{usage: p.typicalUsage, missingBytes: int64(node.receiveWeight / p.getShardWeight(group) * float64(p.shardBytes[group]))}
	return typical.getSpaceShortage(p.shardBytes[group])
}

// keepsHeadroom reports whether node, which has a report, would keep headroomRatio after group and the typical writes during its rebuild.
func (p *planner) keepsHeadroom(node *nodeLoad, group cluster.GroupID) bool {
	writeBytes := min(p.typicalWriteRatio*float64(p.shardBytes[group]), float64(node.usage.AvailableBytes))
	return node.getSpaceShortage(p.shardBytes[group]+int64(writeBytes)) == 0
}

// replaceFillingTargets gives a rebuild another target if it would nearly fill the first, together with the writes that
// are expected until its end, and if the other would keep its headroom despite as many writes.
func (p *planner) replaceFillingTargets() {
	reporting := filter(p.eligible, func(node *nodeLoad) bool { return node.usage != nil })
	for _, node := range reporting {
		writeBytes := p.options.Progress.predictWriteBytes(node.ID)
		for _, group := range p.listRebuilds(node) {
			if p.movedGroups[group] || p.getMissingBytes(node, group) == 0 || node.getFreeRatio(writeBytes) >= minHeadroomRatio {
				continue
			}
			p.replaceTarget(group, node, filter(reporting, func(candidate *nodeLoad) bool {
				return candidate.getSpaceShortage(p.shardBytes[group]+writeBytes) == 0 && !slices.Contains(p.m.Shards[group].PreviousNodes, candidate.ID)
			}))
		}
	}
}

// relieveOverfullNodes moves shards, the largest first, off each node that cannot store all their bodies, until it has its headroom.
// These moves restore redundancy, so cluster.Settings.IsRebalancePaused does not stop them.
func (p *planner) relieveOverfullNodes() {
	for _, source := range filter(p.eligible, func(node *nodeLoad) bool { return node.getSpaceLevel(0) == spaceExceeded }) {
		groups := filter(source.groups, func(group cluster.GroupID) bool { return p.shardBytes[group] > 0 })
		slices.SortStableFunc(groups, func(a, b cluster.GroupID) int { return cmp.Compare(p.shardBytes[b], p.shardBytes[a]) })
		for _, group := range groups {
			placement := p.m.Shards[group]
			peers := subtract(placement.Nodes, []cluster.NodeID{source.ID})
			if source.getFillRatio(0) <= 1-headroomRatio || !p.hasMoveSlot(source) || !placement.IsSettled() || p.movedGroups[group] || !p.areAllUp(peers) {
				continue
			}
			target := p.chooseTarget(group, peers, filter(p.eligible, func(node *nodeLoad) bool {
				return node.usage != nil && node.getSpaceShortage(p.shardBytes[group]) == 0 && p.hasMoveSlot(node) && p.isBelowReplicaLimit(node) &&
					node != source && p.countZonePeers(node, peers) <= p.countZonePeers(source, peers)
			}), cluster.MoveRedundancy)
			if target != nil {
				p.addMove(group, keepSlots(placement.Nodes, append(peers, target.ID)), cluster.MoveRedundancy)
			}
		}
	}
}

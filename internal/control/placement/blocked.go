package placement

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// canComplete reports whether the node is known to have space for all that it lacks and for addedBytes,
// without the space that the end of a move would free.
func (n *nodeLoad) canComplete(addedBytes int64) bool {
	return n.usage != nil && !n.usage.IsMetadataFull && n.missingBytes+addedBytes <= n.usage.AvailableBytes
}

func (n *nodeLoad) hasCriticalMetadata() bool { return n.usage != nil && n.usage.IsMetadataCritical }

// isBlockingMove reports whether failed links or a lack of space may keep the replica of group on node incomplete.
func (p *planner) isBlockingMove(node *nodeLoad, group cluster.GroupID) bool {
	return node.hasFullMetadata() || node.usage != nil && !node.canComplete(0) && p.getMissingBytes(node, group) > 0 ||
		p.hasFailedLinks && p.isIsolated(node, subtract(p.m.GetPlacement(group).Nodes, []cluster.NodeID{node.ID}))
}

// replaceBlockingVoters gives each moving group another node for a voter that lacks space or is isolated. A move frees the space of
// its outgoing replica only once every voter is complete, so moves that waited for space could wait for each other.
// A voter that refuses log entries for lack of space leaves settled groups too, because it cannot apply later deletes.
func (p *planner) replaceBlockingVoters() {
	for group, placement := range p.m.IteratePlacements {
		for _, id := range placement.Nodes {
			node := p.nodes[id]
			isEvacuated := node.hasCriticalMetadata() && p.hasMoveSlot(node)
			if (!placement.IsSettled() || isEvacuated) && !p.movedGroups[group] && p.isBlockingMove(node, group) {
				p.replaceBlockingVoter(group, node)
			}
		}
	}
}

func (p *planner) replaceBlockingVoter(group cluster.GroupID, voter *nodeLoad) {
	placement := p.m.GetPlacement(group)
	peers, reason := subtract(placement.Nodes, []cluster.NodeID{voter.ID}), placement.Reason
	if slices.Contains(placement.GetSettledNodes(), voter.ID) {
		isRebuilding := slices.ContainsFunc(peers, func(id cluster.NodeID) bool {
			return isRebuildTarget(placement, id) && p.getMissingBytes(p.nodes[id], group) > 0
		})
		isPaused := reason == cluster.MoveRevert && p.m.Settings.IsRebalancePaused && !voter.hasCriticalMetadata()
		if isRebuilding || !p.areAllUp(peers) || isPaused {
			return
		}
		// With another reason, an active outgoing voter would make the move obsolete.
		reason = cluster.MoveRedundancy
	}
	isRequired := placement.Reason == cluster.MoveRebuild || placement.Reason == cluster.MoveDrain
	hasSpace := func(node *nodeLoad) bool {
		// Neither exemption lets a replica alternate between two metadata volumes that are too small for it.
		isExempt := !voter.hasFullMetadata() || isRequired && !slices.Contains(placement.PreviousNodes, node.ID)
		return node.canComplete(p.shardBytes[group]) && (isExempt || p.isBelowReplicaLimit(node))
	}
	target := p.chooseTarget(group, peers, filter(p.eligible, hasSpace), reason)
	if target == nil && reason == cluster.MoveRebuild {
		target = p.chooseTarget(group, peers, filter(p.draining, hasSpace), reason)
	}
	if target == nil && voter.hasCriticalMetadata() {
		target = p.chooseTarget(group, peers, filter(p.eligible, func(node *nodeLoad) bool {
			return node.canComplete(p.shardBytes[group]) && p.options.ReplicaLimits[node.ID].hasBackoffEnded
		}), reason)
	}
	if target != nil {
		p.addMove(group, keepSlots(placement.Nodes, append(peers, target.ID)), reason)
	} else if !isRequired && p.isStalledTarget(voter, group) {
		// The partial copy holds the space with which voter could finish another move, or its own replicas.
		p.addMove(group, placement.SourceNodes, cluster.MoveRevert)
	}
}

// isStalledTarget reports whether node has run out of space as the successor of a voter of group, whose sources are all up.
func (p *planner) isStalledTarget(node *nodeLoad, group cluster.GroupID) bool {
	placement := p.m.GetPlacement(group)
	return len(placement.SourceNodes) == len(placement.Nodes) && !slices.Contains(placement.SourceNodes, node.ID) && p.areAllUp(placement.SourceNodes) &&
		node.usage != nil && node.usage.Replicas[group].IsStalled && p.getMissingBytes(node, group) > node.usage.AvailableBytes
}

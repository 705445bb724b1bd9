package placement

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func (n *nodeLoad) hasFailedLinkTo(other *nodeLoad) bool {
	return n.usage != nil && slices.Contains(n.usage.UnreachableNodes, other.ID)
}

// isIsolated reports whether node has a failed link to each of at least two peers, so that no leader could reach all of them.
func (p *planner) isIsolated(node *nodeLoad, peers []cluster.NodeID) bool {
	return p.hasFailedLinks && len(peers) >= 2 && !slices.ContainsFunc(peers, func(id cluster.NodeID) bool {
		return !node.hasFailedLinkTo(p.nodes[id]) && !p.nodes[id].hasFailedLinkTo(node)
	})
}

// replaceIsolatedVoter plans to replace a voter of the settled group that reaches no other, and reports whether it did.
func (p *planner) replaceIsolatedVoter(group cluster.GroupID, voters []cluster.NodeID) bool {
	if !p.hasFailedLinks {
		return false
	}
	for _, id := range voters {
		voter, peers := p.nodes[id], subtract(voters, []cluster.NodeID{id})
		if !p.isIsolated(voter, peers) || !p.hasMoveSlot(voter) {
			continue
		}
		target := p.chooseTarget(group, peers, filter(p.eligible, func(node *nodeLoad) bool {
			return p.hasMoveSlot(node) && (group == cluster.ControlGroup || p.hasSpaceForMove(node, voter, p.shardBytes[group], cluster.MoveRedundancy))
		}), cluster.MoveRedundancy)
		if target != nil {
			p.addMove(group, keepSlots(voters, append(peers, target.ID)), cluster.MoveRedundancy)
			return true
		}
	}
	return false
}

package placement

import (
	"slices"

	"github.com/kavrel/kavrel/internal/cluster"
)

// isFailed reports whether a voter of the group with the given sources must be replaced.
func (p *planner) isFailed(id cluster.NodeID, sources []cluster.NodeID) bool {
	return p.nodes[id].isLost() || p.options.StalledNodes[id] && !slices.Contains(sources, id)
}

// isMoveObsolete reports whether the cause of an unsettled move has ended.
func (p *planner) isMoveObsolete(placement *cluster.Placement) bool {
	return slices.ContainsFunc(subtract(placement.SourceNodes, placement.Nodes), func(id cluster.NodeID) bool {
		outgoing := p.nodes[id]
		switch placement.Reason {
		case cluster.MoveRebuild:
			return outgoing.State == cluster.NodeActive && !outgoing.IsDown
		case cluster.MoveDrain:
			return outgoing.State == cluster.NodeActive
		case cluster.MoveRebalance:
			return outgoing.State == cluster.NodeActive && p.m.Settings.IsRebalancePaused
		default:
			return false
		}
	})
}

// repairGroup replaces failed voters and reverts obsolete moves. It starts from every source that is not lost,
// so it never drops a node that holds the data, even one that a planned move was about to retire.
func (p *planner) repairGroup(group cluster.GroupID, placement *cluster.Placement) {
	sources := placement.GetSettledNodes()
	failed := filter(placement.Nodes, func(id cluster.NodeID) bool { return p.isFailed(id, sources) })
	if len(failed) == 0 && !p.isMoveObsolete(placement) {
		return
	}
	voters := filter(sources, func(id cluster.NodeID) bool { return !p.nodes[id].isLost() })
	reason := cluster.MoveRevert
	if len(voters) < len(sources) {
		reason = cluster.MoveRebuild
	}
	voterCount := max(len(sources), len(placement.Nodes)-len(failed))
	voterCount = min(voterCount, max(ShardVoterCount, p.stayingCount))
	addVoter := func(node *nodeLoad) {
		if node != nil && len(voters) < voterCount && p.canJoin(group, node, voters) {
			voters = append(voters, node.ID)
		}
	}
	for _, id := range subtract(placement.Nodes, failed) {
		addVoter(p.nodes[id])
	}
	for _, id := range failed {
		if successor := p.nodes[p.options.Successors[id]]; successor != nil && successor.isEligible() {
			addVoter(successor)
		}
	}
	for range voterCount - len(voters) {
		addVoter(p.chooseTarget(group, voters, p.eligible, cluster.MoveRebuild))
	}
	if p.stayingCount < ShardVoterCount {
		// Too few nodes remain for a drain to finish, so a draining node is better than a missing voter.
		addVoter(p.chooseTarget(group, voters, p.draining, cluster.MoveRebuild))
	}
	// Without a target, a failed voter keeps its slot: a smaller group would tolerate no more failures.
	// One that may return has precedence.
	gone := filter(failed, p.m.IsGone)
	for _, id := range append(subtract(failed, gone), gone...) {
		addVoter(p.nodes[id])
	}
	if len(voters) >= voterCount {
		if voters = keepSlots(placement.Nodes, voters); !slices.Equal(voters, placement.Nodes) {
			p.preferSurvivingLeader(group, voters)
			p.addMove(group, voters, reason)
		}
	}
}

// preferSurvivingLeader gives the first slot of voters to a source instead of a new target. Gateways can then predict
// the leader from the map, and it does not change again when the target is complete.
func (p *planner) preferSurvivingLeader(group cluster.GroupID, voters []cluster.NodeID) {
	sources := p.m.GetPlacement(group).GetSettledNodes()
	survivors := filter(voters, func(id cluster.NodeID) bool { return slices.Contains(sources, id) && p.nodes[id].isUp() })
	if group == cluster.ControlGroup || len(survivors) == 0 || survivors[0] == voters[0] {
		return
	}
	leader := slices.MinFunc(survivors, func(a, b cluster.NodeID) int { return p.nodes[a].leaderCount - p.nodes[b].leaderCount })
	voters[slices.Index(voters, leader)], voters[0] = voters[0], leader
	p.nodes[leader].leaderCount++
}

// growShortGroups adds a voter to each group that a recovery has left with too few. It does not wait for rebuilds,
// because that of a survivor which lacks a body lasts until the operator writes the object off.
func (p *planner) growShortGroups() {
	for group, placement := range p.m.IteratePlacements {
		isShort := len(placement.Nodes) < min(ShardVoterCount, p.stayingCount)
		if isShort && (placement.IsSettled() || placement.Reason == cluster.MoveRebuild) && p.areAllUp(placement.Nodes) {
			p.addVoter(group, placement.Nodes, cluster.MoveRebuild)
		}
	}
}

// isRebuildRunning ignores rebuilds that wait for a target or for the operator, since those may never end.
func (p *planner) isRebuildRunning() bool {
	isLost := func(id cluster.NodeID) bool { return p.nodes[id].isLost() }
	for _, placement := range p.m.IteratePlacements {
		if placement.Reason != cluster.MoveRebuild || slices.ContainsFunc(placement.Nodes, isLost) {
			continue
		}
		if 2*len(filter(placement.SourceNodes, isLost)) < len(placement.SourceNodes) {
			return true
		}
	}
	return false
}

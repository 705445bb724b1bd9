package placement

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// isFailed reports whether a voter of the group with the given sources must be replaced.
func (p *planner) isFailed(id cluster.NodeID, sources []cluster.NodeID) bool {
	return p.nodes[id].isLost() || p.options.StalledNodes[id] && !slices.Contains(sources, id)
}

// isMoveObsolete reports whether the cause of an unsettled move has ended, or it would swap a voter that is up for a draining node.
func (p *planner) isMoveObsolete(placement *cluster.Placement) bool {
	isDraining := func(id cluster.NodeID) bool { return p.nodes[id].State == cluster.NodeDraining }
	if len(placement.Nodes) == len(placement.SourceNodes) && p.areAllUp(placement.SourceNodes) &&
		slices.ContainsFunc(subtract(placement.Nodes, placement.SourceNodes), isDraining) {
		return true
	}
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
		addVoter(p.chooseRebuildTarget(group, voters))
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

// chooseRebuildTarget returns the node to join peers in group, or nil. A draining node is better than a missing voter.
func (p *planner) chooseRebuildTarget(group cluster.GroupID, peers []cluster.NodeID) *nodeLoad {
	// The first nodes to return from the outage of a zone may be the only targets for all of its shards.
	isAccepted := func(node *nodeLoad) bool {
		maxLevel := spaceLow
		if p.lostSurpluses[node.Zone] > 0 {
			maxLevel = spaceSufficient
		} else if p.downCounts[node.Zone] < 2 || p.computeExcessLoad(node, group) == 0 {
			return true
		}
		return group == cluster.ControlGroup || !p.isAwaitingUsages && !p.lacksReport(node) && node.getSpaceLevel(p.shardBytes[group]) <= maxLevel
	}
	if target := p.chooseTarget(group, peers, filter(p.eligible, isAccepted), cluster.MoveRebuild); target != nil || p.isAwaitingUsages {
		return target
	}
	return p.chooseTarget(group, peers, filter(p.draining, isAccepted), cluster.MoveRebuild)
}

// preferSurvivingLeader gives the first slot of voters to a source instead of a new target. Gateways can then predict
// the leader from the map, and it does not change again when the target is complete.
func (p *planner) preferSurvivingLeader(group cluster.GroupID, voters []cluster.NodeID) {
	sources := p.m.GetPlacement(group).GetSettledNodes()
	survivors := filter(voters, func(id cluster.NodeID) bool { return slices.Contains(sources, id) && p.nodes[id].isUp() })
	if group == cluster.ControlGroup || len(survivors) == 0 || survivors[0] == voters[0] {
		return
	}
	if timely := filter(survivors, func(id cluster.NodeID) bool { return !p.nodes[id].isLate }); len(timely) > 0 {
		survivors = timely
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

package replica

import (
	"slices"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// transition decides the next step from a group's membership towards its placement. It performs no I/O.
//
// No step reduces the copies of a chunk: a voter that still has its data is swapped only for a complete learner,
// and every outgoing member retires, and so keeps serving its bodies, until canReleaseSources holds.
type transition struct {
	current    cluster.Membership
	placement  *cluster.Placement
	clusterMap *cluster.Map
	// caughtUp are the members that are receiving the log.
	caughtUp []cluster.ReplicaID
	leader   cluster.ReplicaID
	// quarantined are replicas that will never take part again.
	quarantined []cluster.ReplicaID
	// hasMismatch means that the leader's state differs from another voter's, and that no majority has decided which is right.
	hasMismatch bool
	// areComplete asks replicas whether each has every body, in the current membership.
	areComplete func(replicas ...cluster.ReplicaID) bool
	// lacksSpace asks voter whether its backfill is stalled by full disks. Nil means no.
	lacksSpace func(voter cluster.ReplicaID) bool
	// canConfirm asks learner whether it can confirm the start of each of voters. Nil means yes.
	canConfirm func(learner cluster.ReplicaID, voters []cluster.ReplicaID) bool
}

func (t transition) isTarget(replica cluster.ReplicaID) bool {
	return slices.Contains(t.placement.Nodes, replica.Node())
}

func (t transition) isGone(replica cluster.ReplicaID) bool {
	return t.clusterMap.IsGone(replica.Node())
}

func (t transition) isLost(replica cluster.ReplicaID) bool {
	node := t.clusterMap.Nodes[replica.Node()]
	return node != nil && (node.State == cluster.NodeLost || node.State == cluster.NodeGone)
}

// isAbandonedTarget reports whether an outgoing voter joined in the running rebuild and has not finished it.
// It would go on fetching until it retires, at the expense of its node's other rebuilds.
func (t transition) isAbandonedTarget(voter cluster.ReplicaID) bool {
	return t.placement.Reason == cluster.MoveRebuild && slices.Contains(t.placement.PreviousNodes, voter.Node()) &&
		!slices.Contains(t.placement.SourceNodes, voter.Node()) && !t.areComplete(voter)
}

// hasTargetVoters reports whether the voters are exactly the placement's nodes.
func (t transition) hasTargetVoters() bool {
	return !t.current.IsJoint() && len(t.current.Voters) == len(t.placement.Nodes) && len(t.listOutgoingVoters()) == 0
}

// isFinished reports whether the membership needs no further step.
func (t transition) isFinished() bool {
	return t.hasTargetVoters() && len(t.current.Learners)+len(t.current.Retiring) == 0 && !t.hasQuarantinedMember()
}

func (t transition) listOutgoingVoters() []cluster.ReplicaID {
	return removeMatching(t.current.Voters, t.isTarget)
}

// planStep returns the next membership, or false if no step is possible yet.
func (t transition) planStep() (next cluster.Membership, hasStep bool) {
	if t.placement.Version < t.current.PlacementVersion {
		// An earlier leader acted on a newer map.
		return next, false
	}
	next = t.current
	next.Generation, next.PlacementVersion, next.OutgoingVoters = next.Generation+1, t.placement.Version, nil
	if t.current.IsJoint() {
		// Gone members leave with the joint configuration, which saves a rebuild one of its four changes.
		next.Retiring = removeMatching(t.current.Retiring, t.isGone)
		return next, true
	}
	return next, t.removeQuarantined(&next) || t.adjustLearners(&next) || t.swapVoters(&next) || t.removeRetiring(&next)
}

// adjustLearners makes the learners those target nodes that have no voter. It reports whether that is a change.
func (t transition) adjustLearners(next *cluster.Membership) bool {
	if t.hasMismatch && len(t.current.Voters) >= len(t.placement.Nodes) && !slices.ContainsFunc(t.current.Voters, t.isGone) {
		// A learner would copy a doubtful state, and could replace no voter.
		return false
	}
	var learners []cluster.ReplicaID
	for _, node := range t.placement.Nodes {
		member := t.current.FindMember(node)
		if member == 0 {
			member = cluster.NewReplicaID(node, next.Generation)
		}
		if !t.current.IsVoter(member) && !t.isGone(member) {
			learners = append(learners, member)
		}
	}
	if len(learners) == len(t.current.Learners) && len(subtract(learners, t.current.Learners)) == 0 {
		return false
	}
	next.Learners, next.Retiring = learners, subtract(slices.Concat(t.current.Retiring, t.current.Learners), learners)
	return true
}

// hasZoneConflict reports whether voter is in the zone of learner, which the placement gives no second voter.
func (t transition) hasZoneConflict(learner, voter cluster.ReplicaID) bool {
	sharesZone := func(id cluster.NodeID) bool {
		first, second := t.clusterMap.Nodes[learner.Node()], t.clusterMap.Nodes[id]
		return first != nil && second != nil && first != second && second.State != cluster.NodeGone && first.Zone == second.Zone
	}
	return sharesZone(voter.Node()) && !slices.ContainsFunc(t.placement.Nodes, sharesZone)
}

// canReplace reports whether learner is ready to vote instead of voter.
func (t transition) canReplace(learner, voter cluster.ReplicaID) bool {
	if t.hasMismatch && !t.isGone(voter) {
		// The voter may have the only right state, and the remaining ones would confirm the leader's.
		return false
	}
	replacesHealthyVoter := !t.isLost(voter) && !t.isAbandonedTarget(voter)
	return slices.Contains(t.caughtUp, learner) && (!replacesHealthyVoter || t.areComplete(learner) && !t.isAwaitingLineages(learner))
}

// isAwaitingLineages reports whether a drain or rebalance waits for learner to record the lineage of a remaining voter.
// After a crash, that voter could not form a majority with learner. Other moves restore redundancy, and do not wait.
func (t transition) isAwaitingLineages(learner cluster.ReplicaID) bool {
	if t.canConfirm == nil || t.placement.Reason != cluster.MoveDrain && t.placement.Reason != cluster.MoveRebalance {
		return false
	}
	remaining := subtract(t.current.Voters, slices.Concat(t.listOutgoingVoters(), t.quarantined))
	return !t.canConfirm(learner, removeMatching(remaining, t.isLost))
}

// swapVoters enters a joint configuration that promotes the learners which are ready.
func (t transition) swapVoters(next *cluster.Membership) bool {
	outgoing := t.listOutgoingVoters()
	// Gone voters go first, even one that is still a target: a voter that may return can still complete a quorum. Lost ones follow.
	present, healthy := removeMatching(t.current.Voters, t.isGone), removeMatching(outgoing, t.isLost)
	outgoing = slices.Concat(subtract(t.current.Voters, present), subtract(removeMatching(outgoing, t.isGone), healthy), healthy)
	// A learner replaces the outgoing voter of its zone or none, so that the two never vote together.
	var promoted, replaced, unpaired []cluster.ReplicaID
	for _, learner := range t.current.Learners {
		if index := slices.IndexFunc(outgoing, func(voter cluster.ReplicaID) bool { return t.hasZoneConflict(learner, voter) }); index < 0 {
			unpaired = append(unpaired, learner)
		} else if t.canReplace(learner, outgoing[index]) {
			promoted, replaced = append(promoted, learner), append(replaced, outgoing[index])
		}
	}
	outgoing = slices.Concat(replaced, subtract(outgoing, replaced))
	for _, learner := range unpaired {
		if len(promoted) < len(outgoing) && t.canReplace(learner, outgoing[len(promoted)]) ||
			len(promoted) >= len(outgoing) && slices.Contains(t.caughtUp, learner) {
			promoted = append(promoted, learner)
		}
	}
	// The voter count falls only to the placement's, once every target votes.
	if len(t.current.Voters)-len(outgoing)+len(promoted) < len(t.placement.Nodes) {
		// A learner first fills the vacancy of a quarantined voter, because a group of two tolerates no failure.
		vacancyCount := max(min(len(t.placement.Nodes), placement.ShardVoterCount)-len(t.current.Voters), 0)
		outgoing = outgoing[:min(len(outgoing), max(len(promoted)-vacancyCount, len(replaced)))]
	}
	if len(promoted)+len(outgoing) == 0 {
		return false
	}
	next.OutgoingVoters = t.current.Voters
	next.Voters = append(subtract(t.current.Voters, outgoing), promoted...)
	next.Learners, next.Retiring = subtract(t.current.Learners, promoted), slices.Concat(t.current.Retiring, outgoing)
	return true
}

// canReleaseSources reports whether every voter is complete. Except in a drain or a rebuild, a minority of earlier voters that have
// no space for their bodies is not awaited, since they may get it only by the end of another move. Each outgoing voter has a
// complete successor then, so no chunk has fewer copies than before the move.
func (t transition) canReleaseSources() bool {
	if t.areComplete(t.current.Voters...) {
		return true
	}
	isSourceLeaving := t.placement.Reason == cluster.MoveDrain || t.placement.Reason == cluster.MoveRebuild
	if isSourceLeaving || len(t.current.Voters) < len(t.placement.SourceNodes) || t.lacksSpace == nil {
		return false
	}
	required := removeMatching(t.current.Voters, func(voter cluster.ReplicaID) bool {
		return slices.Contains(t.placement.SourceNodes, voter.Node()) && t.lacksSpace(voter)
	})
	return len(required) < len(t.current.Voters) && 2*len(required) > len(t.current.Voters) && t.areComplete(required...)
}

// removeRetiring drops the retiring members that are gone, and all of them once canReleaseSources holds.
func (t transition) removeRetiring(next *cluster.Membership) bool {
	next.Retiring = removeMatching(t.current.Retiring, t.isGone)
	if len(next.Retiring) > 0 && t.hasTargetVoters() && t.canReleaseSources() {
		next.Retiring = nil
	}
	return len(next.Retiring) < len(t.current.Retiring)
}

// removeMatching returns a copy of replicas without those that match.
func removeMatching(replicas []cluster.ReplicaID, matches func(cluster.ReplicaID) bool) []cluster.ReplicaID {
	return slices.DeleteFunc(slices.Clone(replicas), matches)
}

func subtract(replicas, removed []cluster.ReplicaID) []cluster.ReplicaID {
	return removeMatching(replicas, func(replica cluster.ReplicaID) bool { return slices.Contains(removed, replica) })
}

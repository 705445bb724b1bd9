package health

import (
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
)

// hasAppliedEntries reports whether the log of holder has every entry that other has applied.
func hasAppliedEntries(holder, other *replica.Report) bool {
	if len(holder.LogOutline) == 0 || len(other.LogOutline) == 0 {
		// A replica that did not read its log in time reports no terms.
		return holder.LastEntry.Index >= other.AppliedIndex
	}
	return holder.LogOutline.ContainsCommitted(other.LogOutline.GetApplied())
}

// chooseSurvivor returns the most advanced of the survivors that have every entry which any of them has applied.
// The log with the highest term may lack one, because a leader also commits the entries of earlier terms.
// No survivor has them all only if the group's history has diverged, and then each is a candidate.
func (g *Group) chooseSurvivor(survivors []cluster.ReplicaID, history *historySelection) *replica.Report {
	if g.isDiverged() {
		return g.GetReport(history.chooseSurvivor(g, survivors))
	}
	candidates := slices.DeleteFunc(slices.Clone(survivors), func(candidate cluster.ReplicaID) bool {
		return slices.ContainsFunc(survivors, func(other cluster.ReplicaID) bool {
			return !hasAppliedEntries(g.GetReport(candidate), g.GetReport(other))
		})
	})
	if len(candidates) == 0 {
		candidates = survivors
	}
	return g.GetReport(slices.MaxFunc(candidates, g.compareSurvivors))
}

// hasReplacedEntries reports whether source ends with entries that a later leader replaced, even if their term is
// higher than that of best: it lacks an entry that a survivor has applied, and has applied nothing that best lacks.
func (g *Group) hasReplacedEntries(source *multiraft.QuarantinedReplica, survivors []cluster.ReplicaID, best *replica.Report) bool {
	if source.Membership.Generation == 0 || source.Membership.Generation > best.Membership.Generation {
		// Its applied index is unknown, or it continues a later recovery.
		return false
	}
	log := &replica.Report{LastEntry: source.Last, AppliedIndex: source.AppliedIndex, LogOutline: source.Outline}
	return hasAppliedEntries(best, log) &&
		slices.ContainsFunc(survivors, func(survivor cluster.ReplicaID) bool { return !hasAppliedEntries(log, g.GetReport(survivor)) })
}

// listKeptMembers returns the survivors that can follow the log of best. With replacesUnapplied, a quarantined log
// takes the place of the entries that best has not applied.
func (g *Group) listKeptMembers(survivors []cluster.ReplicaID, best *replica.Report, replacesUnapplied bool) []cluster.ReplicaID {
	if g.isDiverged() {
		// Equal terms and indexes do not prove equal entries, and best may not know yet that the group has stopped.
		return []cluster.ReplicaID{best.ID}
	}
	return slices.DeleteFunc(slices.Clone(survivors), func(member cluster.ReplicaID) bool {
		report := g.GetReport(member)
		return member != best.ID && (!hasAppliedEntries(best, report) || replacesUnapplied && report.AppliedIndex > best.AppliedIndex)
	})
}

// listUnreportedVoterNodes returns the nodes that became voters after the newest membership that a survivor knows.
func (g *Group) listUnreportedVoterNodes() []cluster.NodeID {
	if g.Placement.Version <= g.Membership.PlacementVersion {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.Placement.GetSettledNodes()), func(node cluster.NodeID) bool { return g.Membership.FindMember(node) != 0 })
}

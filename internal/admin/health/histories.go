package health

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/cluster"
)

// A diverged group has two histories: that of a majority which lost writes and continued, and that of a minority which
// kept them. Objects depend on the buckets of the control group, so a recovery selects the same side in every group.

// splitHistories returns the answering members on each side, or nil twice if their logs do not identify both sides.
func (g *Group) splitHistories() (majority, minority []cluster.ReplicaID) {
	survivors := g.listMembers(isInitialized)
	for _, member := range survivors {
		matching := slices.DeleteFunc(slices.Clone(survivors), func(other cluster.ReplicaID) bool {
			return !g.hasEntriesOf(member, other) || !g.hasEntriesOf(other, member)
		})
		if g.Membership.HasQuorum(matching) {
			majority = append(majority, member)
		} else {
			minority = append(minority, member)
		}
	}
	if len(majority) == 0 || len(minority) == 0 {
		return nil, nil
	}
	isPrefix := func(member cluster.ReplicaID) bool { return g.hasEntriesOf(g.findMostApplied(majority), member) }
	if conflicting := slices.DeleteFunc(slices.Clone(minority), isPrefix); len(conflicting) > 0 {
		return majority, conflicting
	}
	// Both histories can have the same terms. An apparent prefix is the other history only if no absent member can be.
	if len(survivors) < len(g.Membership.ListMembers()) {
		return nil, nil
	}
	return majority, minority
}

func (g *Group) hasEntriesOf(holder, other cluster.ReplicaID) bool {
	return hasAppliedEntries(g.GetReport(holder), g.GetReport(other))
}

func (g *Group) findMostApplied(members []cluster.ReplicaID) cluster.ReplicaID {
	return slices.MaxFunc(members, func(a, b cluster.ReplicaID) int {
		return cmp.Or(cmp.Compare(g.GetReport(a).AppliedIndex, g.GetReport(b).AppliedIndex), g.compareSurvivors(a, b))
	})
}

// subtractAppliedIndexes returns the applied index of a minus that of b.
func (g *Group) subtractAppliedIndexes(a, b cluster.ReplicaID) int64 {
	return int64(g.GetReport(a).AppliedIndex) - int64(g.GetReport(b).AppliedIndex)
}

// historySelection is the history that has the most applied entries in all diverged groups together.
// Terms do not rank two histories.
type historySelection struct {
	// sign is 1 if the majorities are selected, and -1 if the minorities are.
	sign int
	// majorityCounts has the number of groups in which a node is in the majority, minus those with it in the minority.
	majorityCounts map[cluster.NodeID]int
	// entryDeficits has the sum of the distances of a node's applied indexes from the highest ones of their groups.
	entryDeficits map[cluster.NodeID]int64
}

func selectHistory(groups []*Group) *historySelection {
	selection := &historySelection{sign: 1, majorityCounts: map[cluster.NodeID]int{}, entryDeficits: map[cluster.NodeID]int64{}}
	var majorityLead int64
	for _, group := range groups {
		survivors := group.listMembers(isInitialized)
		if !group.isDiverged() || len(survivors) == 0 {
			continue
		}
		for _, member := range survivors {
			selection.entryDeficits[member.Node()] += group.subtractAppliedIndexes(group.findMostApplied(survivors), member)
		}
		majority, minority := group.splitHistories()
		for _, member := range majority {
			selection.majorityCounts[member.Node()]++
		}
		for _, member := range minority {
			selection.majorityCounts[member.Node()]--
		}
		if majority != nil {
			majorityLead += group.subtractAppliedIndexes(group.findMostApplied(majority), group.findMostApplied(minority))
		}
	}
	if majorityLead < 0 {
		selection.sign = -1
	}
	return selection
}

// chooseSurvivor returns the member from which the diverged group continues. survivors is not empty.
func (s *historySelection) chooseSurvivor(group *Group, survivors []cluster.ReplicaID) cluster.ReplicaID {
	if majority, minority := group.splitHistories(); majority != nil && s.sign > 0 {
		return group.findMostApplied(majority)
	} else if minority != nil {
		return group.findMostApplied(minority)
	}
	// The sides of the nodes in other groups decide, but never for a member that may only lag.
	candidates := slices.DeleteFunc(slices.Clone(survivors), func(member cluster.ReplicaID) bool {
		mostApplied := group.findMostApplied(survivors)
		return group.hasEntriesOf(mostApplied, member) && !group.hasEntriesOf(member, mostApplied)
	})
	return slices.MaxFunc(candidates, func(a, b cluster.ReplicaID) int {
		return cmp.Or(s.sign*cmp.Compare(s.majorityCounts[a.Node()], s.majorityCounts[b.Node()]),
			cmp.Compare(s.entryDeficits[b.Node()], s.entryDeficits[a.Node()]), cmp.Compare(a.Node(), b.Node()))
	})
}

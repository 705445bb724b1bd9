package health

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// A diverged group has two histories: that of the nodes which lost writes and continued, and that of those which kept
// them. Objects depend on the buckets of the control group, so a recovery selects the same side in every group.
// After a move, either side can be the majority of a group's newest membership.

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
	holderReport, otherReport := g.GetReport(holder), g.GetReport(other)
	// Two histories with equal terms can still differ in their membership changes.
	if indexOrder := cmp.Compare(holderReport.AppliedIndex, otherReport.AppliedIndex); g.ID != cluster.ControlGroup &&
		(indexOrder >= 0 && holderReport.Membership.Generation < otherReport.Membership.Generation ||
			indexOrder <= 0 && holderReport.Membership.Generation > otherReport.Membership.Generation) {
		return false
	}
	return hasAppliedEntries(holderReport, otherReport)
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

// historySelection is the history that the operator or an interrupted recovery has selected, or else the one that has the
// most applied entries in all diverged groups together. Terms do not rank two histories. The sides are named 1 and -1.
type historySelection struct {
	// namedNodes have the selected history according to the operator.
	namedNodes []cluster.NodeID
	// sign is the selected side.
	sign int
	// majoritySides has the side of the majority of each group whose logs identify both, unless no node relates it to the others.
	majoritySides map[cluster.GroupID]int
	// nodeSides has the sum of a node's sides in those groups.
	nodeSides map[cluster.NodeID]int
	// entryDeficits has the sum of the distances of a node's applied indexes from the highest ones of their groups.
	entryDeficits map[cluster.NodeID]int64
}

// namedNodeWeight exceeds any sum of the sides that the groups of a cluster give to their nodes.
const namedNodeWeight = 1 << 24

func isRecoverySource(report *replica.Report) bool { return report.IsRecoverySource }

func selectHistory(groups []*Group, namedNodes []cluster.NodeID) *historySelection {
	selection := &historySelection{
		namedNodes: namedNodes, sign: 1,
		majoritySides: map[cluster.GroupID]int{}, nodeSides: map[cluster.NodeID]int{}, entryDeficits: map[cluster.NodeID]int64{},
	}
	var splitGroups []splitGroup
	longestLogCounts := map[cluster.NodeID]int{}
	for _, node := range namedNodes {
		selection.nodeSides[node] = namedNodeWeight
	}
	for _, group := range groups {
		survivors := group.listMembers(isInitialized)
		if !group.isDiverged() || len(survivors) == 0 {
			continue
		}
		for _, member := range survivors {
			selection.entryDeficits[member.Node()] += group.subtractAppliedIndexes(group.findMostApplied(survivors), member)
		}
		if group.isOutdated() {
			// Its survivor does not supply its history.
			continue
		}
		for _, source := range group.listMembers(isRecoverySource) {
			selection.nodeSides[source.Node()]++
		}
		for _, member := range group.listLongestLogs(survivors) {
			longestLogCounts[member.Node()]++
		}
		if majority, minority := group.splitHistories(); majority != nil {
			splitGroups = append(splitGroups, splitGroup{group, majority, minority})
		}
	}
	isSelected := len(selection.nodeSides) > 0
	if entryLead := selection.assignSides(splitGroups); !isSelected && entryLead < 0 {
		selection.sign = -1
	}
	if len(selection.nodeSides) == 0 && len(longestLogCounts) > 0 {
		// No logs identify a side, so the node that can continue the most groups defines the history.
		selection.nodeSides[slices.MaxFunc(slices.Collect(maps.Keys(longestLogCounts)), func(a, b cluster.NodeID) int {
			return cmp.Or(cmp.Compare(longestLogCounts[a], longestLogCounts[b]), selection.compareEntryDeficits(a, b))
		})] = selection.sign
	}
	return selection
}

// splitGroup is a group with its result of splitHistories.
type splitGroup struct {
	*Group
	majority, minority []cluster.ReplicaID
}

// assignSides joins the sides of groups by their common nodes, and returns the applied entries of side 1 minus those
// of side -1. If no node has a side yet, the majority of the first group is on side 1.
func (s *historySelection) assignSides(groups []splitGroup) (entryLead int64) {
	getKnownSide := func(group splitGroup) int { return cmp.Compare(s.sumSides(group.majority), s.sumSides(group.minority)) }
	for len(groups) > 0 {
		index := slices.IndexFunc(groups, func(group splitGroup) bool { return getKnownSide(group) != 0 || len(s.nodeSides) == 0 })
		if index < 0 {
			break
		}
		group, side := groups[index], cmp.Or(getKnownSide(groups[index]), 1)
		s.majoritySides[group.ID] = side
		for _, member := range group.majority {
			s.nodeSides[member.Node()] += side
		}
		for _, member := range group.minority {
			s.nodeSides[member.Node()] -= side
		}
		entryLead += int64(side) * group.subtractAppliedIndexes(group.findMostApplied(group.majority), group.findMostApplied(group.minority))
		groups = slices.Delete(groups, index, index+1)
	}
	return entryLead
}

func (s *historySelection) sumSides(members []cluster.ReplicaID) (sum int) {
	for _, member := range members {
		sum += s.nodeSides[member.Node()]
	}
	return sum
}

// getSide is positive if the node of member has the selected history, negative if it has the other, and otherwise zero.
func (s *historySelection) getSide(member cluster.ReplicaID) int {
	return s.sign * s.nodeSides[member.Node()]
}

func (s *historySelection) listNamedMembers(group *Group) []cluster.ReplicaID {
	return group.listMembers(func(report *replica.Report) bool {
		return isInitialized(report) && slices.Contains(s.namedNodes, report.ID.Node())
	})
}

// listLongestLogs returns survivors without those that may only lag.
func (g *Group) listLongestLogs(survivors []cluster.ReplicaID) []cluster.ReplicaID {
	return slices.DeleteFunc(slices.Clone(survivors), func(member cluster.ReplicaID) bool {
		mostApplied := g.findMostApplied(survivors)
		return g.hasEntriesOf(mostApplied, member) && !g.hasEntriesOf(member, mostApplied)
	})
}

// chooseSurvivor returns the member from which the diverged group continues. survivors is not empty.
func (s *historySelection) chooseSurvivor(group *Group, survivors []cluster.ReplicaID) cluster.ReplicaID {
	if sources := group.listMembers(isRecoverySource); len(sources) == 1 {
		return sources[0]
	}
	// Equal indexes and terms can hide a difference, so the operator's choice overrides the sides.
	if named := s.listNamedMembers(group); len(named) > 0 && !group.isOutdated() {
		return group.findMostApplied(named)
	}
	if majority, minority := group.splitHistories(); s.majoritySides[group.ID] == s.sign {
		return group.findMostApplied(majority)
	} else if minority != nil {
		return group.findMostApplied(minority)
	}
	// The sides of the nodes in other groups decide, but never for a member that may only lag.
	return slices.MaxFunc(group.listLongestLogs(survivors), func(a, b cluster.ReplicaID) int {
		return cmp.Or(cmp.Compare(s.getSide(a), s.getSide(b)), s.compareEntryDeficits(a.Node(), b.Node()))
	})
}

// compareEntryDeficits ranks the node with the smaller deficit higher, and is zero only for equal nodes.
func (s *historySelection) compareEntryDeficits(a, b cluster.NodeID) int {
	return cmp.Or(cmp.Compare(s.entryDeficits[b], s.entryDeficits[a]), cmp.Compare(a, b))
}

package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// addRollbackProblem names the groups that cannot elect a leader because their rolled-back voters grant no vote.
func (o *Observation) addRollbackProblem(list *problemList, groups []*Group) {
	var groupNames, nodeNames []string
	for _, group := range groups {
		if group.GetNewestReport().IsCurrent || group.hasAnsweringMajority() {
			continue
		}
		if group.isDiverged() {
			addDivergenceProblem(list, group)
			continue
		}
		for _, report := range group.reports {
			if report.IsRolledBack && group.Membership.IsVoter(report.ID) {
				groupNames, nodeNames = append(groupNames, group.ID.String()), append(nodeNames, o.getName(report.ID.Node()))
			}
		}
	}
	if groupNames = slices.Compact(groupNames); len(groupNames) == 0 {
		return
	}
	slices.Sort(nodeNames)
	list.add(adminapi.SeverityCritical, "rolled_back",
		fmt.Sprintf("The metadata of %s has lost writes, which leaves too few voters to elect a leader in %s (%s).",
			summarizeNames(slices.Compact(nodeNames)), english.Plural(len(groupNames), "group", ""), summarizeNames(groupNames)),
		"Start any absent nodes. To continue with the data that is left instead, run `kavrel cluster recover --dry-run`.")
}

// addDivergedReplicas makes the replicas of a shard's other history members, so that status names them and a recovery
// can select them. It omits a replica that a recovery has discarded, since no member has stopped then.
func (g *Group) addDivergedReplicas() {
	if g.ID == cluster.ControlGroup || !g.isDiverged() {
		return
	}
	for _, report := range g.reports {
		if report.IsDiverged && isInitialized(report) && !slices.Contains(g.Membership.ListMembers(), report.ID) {
			g.Membership.Retiring = append(slices.Clip(g.Membership.Retiring), report.ID)
			// That replica prevents the creation of a learner on its node.
			g.Membership.Learners = slices.DeleteFunc(slices.Clone(g.Membership.Learners), func(learner cluster.ReplicaID) bool { return learner.Node() == report.ID.Node() })
		}
	}
}

// describeDiscardedMembership names the replicas of a diverged shard that have another membership than survivor, or returns "".
func (g *Group) describeDiscardedMembership(survivor *replica.Report) string {
	discarded := g.listMembers(func(report *replica.Report) bool {
		return isInitialized(report) && !slices.Equal(report.Membership.Voters, survivor.Membership.Voters)
	})
	if g.ID == cluster.ControlGroup || !g.isDiverged() || len(discarded) == 0 {
		return ""
	}
	var names []string
	for _, member := range discarded {
		names = append(names, g.observation.getName(member.Node()))
	}
	slices.SortFunc(names, CompareNodeNames)
	report := g.GetReport(g.findMostApplied(discarded))
	return fmt.Sprintf("Shard %s has other voters and %s at applied index %d on %s. The writes that only that history has are lost; --keep-history-of selects it instead.",
		g.ID, english.Plural(int(report.ObjectCount), "object", ""), report.AppliedIndex, summarizeNames(names))
}

func (g *Group) isDiverged() bool {
	return len(g.listMembers(func(report *replica.Report) bool { return report.IsDiverged })) > 0
}

// isOutdated reports whether the control group has stopped for a history that only the nodes' maps have.
func (g *Group) isOutdated() bool {
	majority, _ := g.splitHistories()
	return majority == nil && len(g.listMembers(func(report *replica.Report) bool { return report.IsOutdated })) > 0
}

// ListSplitShards returns the shards that have a leader with other voters than their newest membership.
func (o *Observation) ListSplitShards() (names []string) {
	for _, group := range o.ListGroups()[1:] {
		if slices.ContainsFunc(group.reports, func(report *replica.Report) bool {
			return report.IsCurrent && !slices.Equal(report.Membership.Voters, group.Membership.Voters)
		}) {
			names = append(names, group.ID.String())
		}
	}
	return names
}

func addDivergenceProblem(list *problemList, group *Group) {
	if group.isOutdated() {
		list.add(adminapi.SeverityCritical, "diverged", "The control group has stopped, because it has lost changes that a node's cluster map has, as after a restore.",
			"Start any absent nodes, and run `kavrel cluster recover --dry-run`. It lists how the maps of the answering nodes differ.")
		return
	}
	var indexes []string
	for _, member := range group.listMembers(isInitialized) {
		indexes = append(indexes, fmt.Sprintf("%d on %s", group.GetReport(member).AppliedIndex, group.observation.getName(member.Node())))
	}
	list.add(adminapi.SeverityCritical, "diverged",
		fmt.Sprintf("Group %s has stopped, because a member has entries that its leader lacked. The applied index is %s.", group.ID, strings.Join(indexes, ", ")),
		"A majority has lost writes, as after a restore. Start any absent nodes, and run `kavrel cluster recover --dry-run`.")
}

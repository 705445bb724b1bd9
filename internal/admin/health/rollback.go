package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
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
			"Start any absent nodes, and run `kavrel cluster recover --dry-run`. The recovery merges the maps of the nodes that answer.")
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

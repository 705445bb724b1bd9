package health

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

// addRollbackProblem names the groups that cannot elect a leader because their rolled-back voters grant no vote.
func (o *Observation) addRollbackProblem(list *problemList, groups []*Group) {
	var groupNames, nodeNames []string
	for _, group := range groups {
		if group.GetNewestReport().IsCurrent || group.hasAnsweringMajority() {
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

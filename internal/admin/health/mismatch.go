package health

import (
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// lacksIntactVoter reports whether a member's rows differ from their digest, and no voter can supply intact ones.
// Only a recovery ends that. A silent voter may be intact.
func (g *Group) lacksIntactVoter() bool {
	wrong := g.listMembers(func(report *replica.Report) bool { return report.HasWrongRows })
	return len(wrong) > 0 && !slices.ContainsFunc(g.Membership.Voters, func(voter cluster.ReplicaID) bool {
		report := g.GetReport(voter)
		if report == nil {
			return g.isSilent(voter)
		}
		// A wrong replica supplies its log, but no snapshot. LastEntry is zero if the voter did not report it in time.
		canCatchUp := report.LastEntry.Index == 0 || slices.ContainsFunc(wrong, func(source cluster.ReplicaID) bool {
			return report.LastEntry.Index >= g.GetReport(source).TruncatedIndex
		})
		return isInitialized(report) && !report.HasWrongRows && canCatchUp
	})
}

func (o *Observation) addMismatchProblems(list *problemList, groups []*Group) {
	for _, group := range groups {
		var names []string
		for _, member := range group.listMembers(func(report *replica.Report) bool { return report.HasMismatch }) {
			names = append(names, o.getName(member.Node()))
		}
		if len(names) == 0 {
			continue
		}
		action := "Start any absent voter. A replica that differs from its digest or from a majority is rebuilt by itself once a majority of other voters answers. Otherwise nothing is discarded, and such a replica serves no request"
		if group.lacksIntactVoter() {
			action = "No voter can supply intact rows. Run `kavrel cluster recover --dry-run`"
		}
		list.add(adminapi.SeverityCritical, "state_mismatch",
			fmt.Sprintf("The state of group %s on %s differs from its digest or from that of another voter.", group.ID, summarizeNames(names)),
			action+"; see Replicas that differ in docs/operations.md.")
	}
}

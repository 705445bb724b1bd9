package health

import (
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// hasOnlyWrongVoters reports whether every voter has found its rows to differ from their digest. Only a recovery ends that.
func (g *Group) hasOnlyWrongVoters() bool {
	wrong := g.listMembers(func(report *replica.Report) bool { return report.HasWrongRows })
	return len(wrong) > 0 && !slices.ContainsFunc(g.Membership.Voters, func(voter cluster.ReplicaID) bool { return !slices.Contains(wrong, voter) })
}

func (o *Observation) addMismatchProblems(list *problemList, groups []*Group) {
	for _, group := range groups {
		var names []string
		for _, member := range group.listMembers(func(report *replica.Report) bool { return report.HasMismatch }) {
			names = append(names, o.getName(member.Node()))
		}
		if len(names) > 0 {
			list.add(adminapi.SeverityCritical, "state_mismatch",
				fmt.Sprintf("The state of group %s on %s differs from its digest or from that of another voter.", group.ID, summarizeNames(names)),
				"Start any absent voter. A replica that differs from its digest or from a majority is rebuilt by itself once a majority of other voters answers. Otherwise nothing is discarded, and such a replica serves no request; see Replicas that differ in docs/operations.md.")
		}
	}
}

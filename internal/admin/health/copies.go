package health

import (
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// BuildCheckedStatus is BuildStatus with the damage that a check of copies has found, which the reports may not show yet.
// The states are by chunk, and then in the order of ListNodes.
func (g *Group) BuildCheckedStatus(states [][]adminapi.CopyState) adminapi.GroupStatus {
	status := g.BuildStatus()
	for _, copies := range states {
		if health, reason := g.getChunkHealth(copies); health.Compare(status.Health) > 0 {
			status.Health, status.Reason, status.IsWaiting = health, "a chunk of this object "+reason, false
		}
	}
	return status
}

func (g *Group) getChunkHealth(copies []adminapi.CopyState) (health adminapi.Health, reason string) {
	nodes := g.ListNodes()
	lacksCopy := func(member cluster.ReplicaID) bool {
		return copies[slices.Index(nodes, member.Node())] != adminapi.CopyGood
	}
	switch {
	case !slices.ContainsFunc(g.Membership.Voters, lacksCopy):
		return adminapi.HealthHealed, ""
	case g.Membership.HasQuorum(slices.DeleteFunc(g.Membership.ListMembers(), lacksCopy)):
		return adminapi.HealthHealing, "lacks a good copy on a voter"
	case slices.Contains(copies, adminapi.CopyGood):
		return adminapi.HealthAtRisk, "has good copies on fewer than a majority of the voters"
	case slices.Contains(copies, adminapi.CopyUnknown) || slices.Contains(copies, adminapi.CopyUnreadable):
		return adminapi.HealthUnavailable, "has no copy that can be read"
	}
	return adminapi.HealthLost, "has no good copy on any replica"
}

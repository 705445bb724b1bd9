package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
)

// CheckStop says whether every group with a member on nodes keeps a majority of complete voters without them.
func (o *Observation) CheckStop(nodes []cluster.NodeID) *adminapi.StopVerdict {
	isStopping := func(member cluster.ReplicaID) bool { return slices.Contains(nodes, member.Node()) }
	verdict := &adminapi.StopVerdict{BlockingGroups: []adminapi.GroupStatus{}}
	for _, group := range o.ListGroups() {
		remaining := slices.DeleteFunc(group.listMembers(isComplete), isStopping)
		if slices.ContainsFunc(group.Membership.ListMembers(), isStopping) && !group.Membership.HasQuorum(remaining) {
			verdict.BlockingGroups = append(verdict.BlockingGroups, group.BuildStatus())
		}
	}
	verdict.IsSafe = len(verdict.BlockingGroups) == 0
	return verdict
}

// Recovery is the plan for the groups that have lost their majority.
type Recovery struct {
	adminapi.RecoveryPlan
	// LostNodeIDs are the IDs of LostNodes.
	LostNodeIDs []cluster.NodeID
	// Survivors has the new only voter of each group that has an answering member.
	Survivors map[cluster.GroupID]cluster.ReplicaID
}

// PlanRecovery leaves out a group whose answering voters form a majority, even if it has no leader right now.
func (o *Observation) PlanRecovery() (*Recovery, error) {
	recovery := &Recovery{
		RecoveryPlan: adminapi.RecoveryPlan{LostNodes: []string{}, Groups: []adminapi.GroupRecovery{}},
		Survivors:    map[cluster.GroupID]cluster.ReplicaID{},
	}
	for _, group := range o.ListGroups() {
		if group.GetNewestReport().IsCurrent || group.hasAnsweringMajority() {
			continue
		}
		survivors := group.listMembers(isInitialized)
		for _, survivor := range survivors {
			if report := group.GetReport(survivor); report.LastEntry.Index == 0 {
				return nil, fmt.Errorf("%s did not report the end of its log of group %s in time, so the survivors cannot be ranked; repeat the command",
					o.getName(survivor.Node()), group.ID)
			}
		}
		row := adminapi.GroupRecovery{Group: group.ID.String()}
		if len(survivors) > 0 {
			best := group.GetReport(slices.MaxFunc(survivors, group.compareSurvivors))
			row.Survivor, row.LastIndex = o.getName(best.ID.Node()), best.LastEntry.Index
			row.ObjectCount, row.MissingBodies = best.ObjectCount, best.Backlog.BodyCount
			recovery.Survivors[group.ID] = best.ID
		}
		recovery.Groups = append(recovery.Groups, row)
		for _, voter := range slices.Concat(group.Membership.Voters, group.Membership.OutgoingVoters) {
			if node := voter.Node(); o.Reports[node] == nil && !o.IsGone(node) && !slices.Contains(recovery.LostNodeIDs, node) {
				recovery.LostNodeIDs = append(recovery.LostNodeIDs, node)
				recovery.LostNodes = append(recovery.LostNodes, o.getName(node))
			}
		}
	}
	slices.Sort(recovery.LostNodes)
	return recovery, nil
}

// compareSurvivors ranks by the log as an election does, and then by the number of bodies present.
func (g *Group) compareSurvivors(a, b cluster.ReplicaID) int {
	first, second := g.GetReport(a), g.GetReport(b)
	return cmp.Or(first.LastEntry.Compare(second.LastEntry), cmp.Compare(second.Backlog.BodyCount, first.Backlog.BodyCount))
}

package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/cluster"
)

// CheckStop says whether every group with a member on nodes keeps a majority of complete voters without them.
func (o *Observation) CheckStop(nodes []cluster.NodeID) *adminapi.StopResult {
	isStopping := func(member cluster.ReplicaID) bool { return slices.Contains(nodes, member.Node()) }
	result := &adminapi.StopResult{BlockingGroups: []adminapi.GroupStatus{}}
	for _, group := range o.ListGroups() {
		remaining := slices.DeleteFunc(group.listMembers(isComplete), isStopping)
		if slices.ContainsFunc(group.Membership.ListMembers(), isStopping) && !group.Membership.HasQuorum(remaining) {
			result.BlockingGroups = append(result.BlockingGroups, group.BuildStatus())
		}
	}
	result.IsSafe = len(result.BlockingGroups) == 0
	return result
}

// Recovery is the plan for the groups that have lost their majority.
type Recovery struct {
	adminapi.RecoveryPlan
	// LostNodeIDs are the IDs of LostNodes.
	LostNodeIDs []cluster.NodeID
	// Survivors has the new only voter of each group that has an answering member.
	Survivors map[cluster.GroupID]cluster.ReplicaID
	// AnsweringMembers has the members that each of Survivors was chosen from.
	AnsweringMembers map[cluster.GroupID][]cluster.ReplicaID
	// NewVoters has the only voter of each other group, which does not exist yet.
	NewVoters map[cluster.GroupID]cluster.ReplicaID
}

// PlanRecovery omits a group whose answering voters form a majority, even if it has no leader right now.
func (o *Observation) PlanRecovery() (*Recovery, error) {
	recovery := &Recovery{
		RecoveryPlan:     adminapi.RecoveryPlan{LostNodes: []string{}, Groups: []adminapi.GroupRecovery{}},
		Survivors:        map[cluster.GroupID]cluster.ReplicaID{},
		AnsweringMembers: map[cluster.GroupID][]cluster.ReplicaID{},
		NewVoters:        map[cluster.GroupID]cluster.ReplicaID{},
	}
	newHosts := o.listNewHosts()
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
		var voterNodes []cluster.NodeID
		for _, voter := range slices.Concat(group.Membership.Voters, group.Membership.OutgoingVoters) {
			voterNodes = append(voterNodes, voter.Node())
		}
		if len(survivors) == 0 {
			voter, err := group.chooseNewVoter(newHosts)
			if err != nil {
				return nil, err
			}
			row.RecreatedOn, recovery.NewVoters[group.ID] = o.getName(voter.Node()), voter
			// Without a report, any host of the placement may have become a voter.
			voterNodes = append(voterNodes, group.Placement.ListHosts()...)
		} else {
			best := group.GetReport(slices.MaxFunc(survivors, group.compareSurvivors))
			row.Survivor, row.LastIndex = o.getName(best.ID.Node()), best.LastEntry.Index
			row.ObjectCount, row.MissingBodies = best.ObjectCount, best.Backlog.BodyCount
			recovery.Survivors[group.ID], recovery.AnsweringMembers[group.ID] = best.ID, survivors
		}
		recovery.Groups = append(recovery.Groups, row)
		for _, node := range voterNodes {
			if o.Reports[node] == nil && !o.IsGone(node) && !slices.Contains(recovery.LostNodeIDs, node) {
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

// listNewHosts returns the answering storage nodes, those with the newest map first.
func (o *Observation) listNewHosts() (nodes []cluster.NodeID) {
	for id := range o.Reports {
		if node := o.Map.Nodes[id]; node != nil && !node.IsGatewayOnly && !o.IsGone(id) {
			nodes = append(nodes, id)
		}
	}
	slices.SortFunc(nodes, func(a, b cluster.NodeID) int {
		return cmp.Or(cmp.Compare(o.Reports[b].MapVersion, o.Reports[a].MapVersion), cmp.Compare(a, b))
	})
	return nodes
}

// chooseNewVoter returns the replica with which a group without a survivor starts again. Its generation exceeds
// all that the group has had, so gateways adopt its membership and any former member that returns is destroyed.
func (g *Group) chooseNewVoter(hosts []cluster.NodeID) (cluster.ReplicaID, error) {
	// One placement version causes far fewer membership changes than this, forced ones included.
	const generationsPerPlacement = 256
	if len(hosts) == 0 {
		return 0, fmt.Errorf("no storage node answers, so group %s cannot be recreated; create a new cluster and import an export", g.ID)
	}
	// Recovery of the control group adds to the upper half of a placement version only.
	generation := max(uint64(uint32(g.Placement.Version)), uint64(g.Membership.Generation/generationsPerPlacement)) + 1
	if generation *= generationsPerPlacement; generation > cluster.MaxGeneration/2 {
		return 0, fmt.Errorf("group %s would need generation %d, expected at most %d", g.ID, generation, cluster.MaxGeneration/2)
	}
	host := hosts[0]
	if g.ID != cluster.ControlGroup {
		host = hosts[int(g.ID)%len(hosts)]
	}
	return cluster.NewReplicaID(host, uint32(generation)), nil
}

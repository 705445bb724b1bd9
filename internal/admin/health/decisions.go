package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
)

// CheckStop says whether every group with a member on nodes keeps a majority of complete voters that take uploads without them,
// one of which reaches the others, and every stripe a spare holder.
func (o *Observation) CheckStop(nodes []cluster.NodeID) *adminapi.StopResult {
	result := &adminapi.StopResult{BlockingGroups: []adminapi.GroupStatus{}}
	for _, group := range o.ListGroups() {
		if cause := cmp.Or(group.explainMissingQuorum(nodes, group.findStopDefect), group.explainFailedLinks(nodes), group.explainTooFewHolders(nodes)); cause != "" {
			status := group.BuildStatus()
			status.Reason = cause
			result.BlockingGroups = append(result.BlockingGroups, status)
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
	// Survivors has the new only voter of each group that continues from the state of an answering member.
	Survivors map[cluster.GroupID]cluster.ReplicaID
	// AnsweringMembers has the members of each group that have state, except those that cannot follow the log of its survivor.
	AnsweringMembers map[cluster.GroupID][]cluster.ReplicaID
	// NewVoters has the only voter of each other group, which does not exist yet. The control group always has one,
	// which replaces its survivor, if any.
	NewVoters map[cluster.GroupID]cluster.ReplicaID
	// Sources has the quarantined replicas that supply the log of one of Survivors, or all rows of one of NewVoters.
	Sources map[cluster.GroupID]*multiraft.QuarantinedReplica
	// Floors has the floor of each group in Survivors.
	Floors map[cluster.GroupID]multiraft.RecoveryFloor
	// WrongShards are the shards whose survivor may have lost rows, by its digest.
	WrongShards []cluster.GroupID
	// CodedShards may have fragments, and continue from rows that may lack their stripes: a survivor's, or the parent's in a recreated child.
	CodedShards []cluster.GroupID
	// RunningControlMembers can still change the map, so they must be stopped before the plan holds.
	RunningControlMembers []cluster.ReplicaID
	// Preference selects the history of the map.
	Preference control.HeadPreference

	history *historySelection
}

// PlanRecovery omits a group whose answering voters form a majority, even if it has no leader right now.
func (o *Observation) PlanRecovery(quarantined ...multiraft.QuarantinedReplica) (*Recovery, error) {
	return o.PlanRecoveryOfHistory(nil, quarantined)
}

// PlanRecoveryOfHistory is PlanRecovery in which the diverged groups continue the history of historyNodes, if any.
func (o *Observation) PlanRecoveryOfHistory(historyNodes []cluster.NodeID, quarantined []multiraft.QuarantinedReplica) (*Recovery, error) {
	recovery := &Recovery{
		RecoveryPlan:     adminapi.RecoveryPlan{LostNodes: []string{}, Groups: []adminapi.GroupRecovery{}},
		Survivors:        map[cluster.GroupID]cluster.ReplicaID{},
		AnsweringMembers: map[cluster.GroupID][]cluster.ReplicaID{},
		NewVoters:        map[cluster.GroupID]cluster.ReplicaID{},
		Sources:          map[cluster.GroupID]*multiraft.QuarantinedReplica{},
		Floors:           map[cluster.GroupID]multiraft.RecoveryFloor{},
	}
	newHosts, groups := o.listNewHosts(), o.ListGroups()
	recovery.history = selectHistory(groups, historyNodes)
	for _, group := range groups {
		// An excluded node serves again only in a history with a recovery of its own.
		isExcluded := group.ID == cluster.ControlGroup && (o.Exclusion != nil || o.IsHistoryExcluded)
		if !isExcluded && (group.GetNewestReport().IsCurrent || group.hasAnsweringMajority()) && !group.lacksIntactVoter() {
			continue
		}
		survivors := group.listMembers(isInitialized)
		if isExcluded && group.hasAnsweringMajority() && !group.isDiverged() {
			recovery.RunningControlMembers = survivors
		}
		for _, survivor := range survivors {
			if report := group.GetReport(survivor); report.LastEntry.Index == 0 {
				return nil, fmt.Errorf("%s did not report the end of its log of group %s in time, so the survivors cannot be ranked; repeat the command",
					o.getName(survivor.Node()), group.ID)
			}
		}
		if err := recovery.addGroup(group, survivors, newHosts, quarantined); err != nil {
			return nil, err
		}
		voterNodes := group.listUnreportedVoterNodes()
		for _, voter := range slices.Concat(group.Membership.Voters, group.Membership.OutgoingVoters) {
			voterNodes = append(voterNodes, voter.Node())
		}
		if len(survivors) == 0 {
			// Without a report, any host of the placement may have become a voter.
			voterNodes = append(voterNodes, group.Placement.ListHosts()...)
		}
		for _, node := range voterNodes {
			if o.Reports[node] == nil && !o.IsGone(node) && !slices.Contains(recovery.LostNodeIDs, node) {
				recovery.LostNodeIDs = append(recovery.LostNodeIDs, node)
				recovery.LostNodes = append(recovery.LostNodes, o.getName(node))
			}
		}
	}
	if err := recovery.history.checkSurvivors(groups, recovery.Survivors); err != nil {
		return nil, err
	}
	slices.Sort(recovery.LostNodes)
	recovery.CodedShards = recovery.listCodedShards(groups)
	if loss := o.describeAbsentHolders(groups); loss != "" && len(recovery.Groups) > 0 {
		recovery.Conflicts = append(recovery.Conflicts, loss)
	}
	recovery.Preference.NamedNodes, recovery.Preference.ControlSurvivor = historyNodes, recovery.Survivors[cluster.ControlGroup].Node()
	return recovery, recovery.describeMap(o)
}

// describeMap sets the fields that describe the map from which the recovery starts.
func (r *Recovery) describeMap(o *Observation) error {
	_, recoversControl := r.NewVoters[cluster.ControlGroup]
	r.MapVersion = o.Map.Version
	for id, node := range o.Map.Nodes {
		switch report := o.Reports[id]; {
		case node.IsRemoved:
			r.RemovedNodes = append(r.RemovedNodes, node.Name)
		case !recoversControl || o.IsGone(id):
		case report == nil && !slices.Contains(r.LostNodeIDs, id):
			r.AbsentNodes = append(r.AbsentNodes, node.Name)
		case report != nil && report.MapVersion > o.Map.Version:
			return fmt.Errorf("%s has map version %d, and this node could fetch only version %d; repeat the command", node.Name, report.MapVersion, o.Map.Version)
		}
	}
	slices.Sort(r.RemovedNodes)
	slices.Sort(r.AbsentNodes)
	return nil
}

// addGroup chooses the only voter of group. The most advanced log wins, and a survivor's state is preferred to a
// quarantined one if that log continues it.
func (r *Recovery) addGroup(group *Group, survivors []cluster.ReplicaID, newHosts []cluster.NodeID, quarantined []multiraft.QuarantinedReplica) error {
	o, row := group.observation, adminapi.GroupRecovery{Group: group.ID.String()}
	var best *replica.Report
	if len(survivors) > 0 {
		best, row.IsDiverged = group.chooseSurvivor(survivors, r.history), group.isDiverged() && !group.isOutdated()
		row.Survivor, row.LastIndex = o.getName(best.ID.Node()), best.LastEntry.Index
		if row.IsDiverged {
			r.Preference.DivergedSurvivors = append(r.Preference.DivergedSurvivors, best.ID.Node())
		}
		row.ObjectCount, row.MissingBodies = best.ObjectCount, best.Backlog.BodyCount
		r.AnsweringMembers[group.ID] = survivors
		if conflict := group.describeDiscardedMembership(best); conflict != "" {
			r.Conflicts = append(r.Conflicts, conflict)
		}
		if best.HasWrongRows {
			r.Conflicts = append(r.Conflicts, fmt.Sprintf("Unknown rows of group %s: those on %s differ from their digest, and are accepted as they are.", group.ID, row.Survivor))
		}
		// In a diverged group, any log may belong to the other history.
		quarantined = slices.DeleteFunc(slices.Clone(quarantined), func(source multiraft.QuarantinedReplica) bool {
			return group.isDiverged() || group.hasReplacedEntries(&source, survivors, best)
		})
	}
	if source := group.chooseQuarantinedReplica(quarantined, best); source != nil {
		r.Sources[group.ID] = source
		row.Quarantined = &adminapi.QuarantinedSource{Node: GetSourceNodeName(o.Map, source), FileName: source.FileName, LastIndex: source.Last.Index}
		if !continuesLog(source, best) {
			row.Quarantined.IsStateUsed, row.Quarantined.UnreadableRanges = true, o.describeUnreadableRanges(source)
			row.Quarantined.Cause, best, newHosts = source.Cause, nil, []cluster.NodeID{source.Node}
		}
	}
	if best != nil {
		r.Survivors[group.ID], newHosts = best.ID, []cluster.NodeID{best.ID.Node()}
		if best.HasWrongRows && group.ID != cluster.ControlGroup {
			r.WrongShards = append(r.WrongShards, group.ID)
		}
		r.Floors[group.ID] = group.computeRecoveryFloor()
		r.AnsweringMembers[group.ID] = group.listKeptMembers(survivors, best, r.Sources[group.ID] != nil)
	}
	if best == nil || group.ID == cluster.ControlGroup {
		voter, err := group.chooseNewVoter(newHosts, r.Sources[group.ID])
		if err != nil {
			return err
		}
		if r.NewVoters[group.ID] = voter; best == nil && row.Quarantined != nil {
			row.RecreatedOn = row.Quarantined.Node
		} else if best == nil {
			row.RecreatedOn = o.getName(voter.Node())
		}
	}
	r.Groups = append(r.Groups, row)
	return nil
}

// One placement version causes far fewer membership changes than generationsPerPlacement, forced ones included.
const generationsPerPlacement = 256

// computeRecoveryFloor also covers the generations of absent former members, which status and the gateways would otherwise prefer.
func (g *Group) computeRecoveryFloor() multiraft.RecoveryFloor {
	placedGeneration := min(uint64(uint32(g.Placement.Version))*generationsPerPlacement, cluster.MaxGeneration/2)
	floor := multiraft.RecoveryFloor{Generation: max(g.Membership.Generation, uint32(placedGeneration))}
	for _, report := range g.reports {
		floor.Term = max(floor.Term, report.LastEntry.Term)
	}
	return floor
}

// compareSurvivors ranks by the log as an election does, and then by the number of bodies present.
func (g *Group) compareSurvivors(a, b cluster.ReplicaID) int {
	first, second := g.GetReport(a), g.GetReport(b)
	if first.LastEntry == second.LastEntry && first.HasWrongRows != second.HasWrongRows {
		if first.HasWrongRows {
			return -1
		}
		return 1
	}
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
func (g *Group) chooseNewVoter(hosts []cluster.NodeID, source *multiraft.QuarantinedReplica) (cluster.ReplicaID, error) {
	if len(hosts) == 0 {
		return 0, fmt.Errorf("no storage node answers, so group %s cannot be recreated; create a new cluster and import an export", g.ID)
	}
	knownGeneration := g.Membership.Generation
	if source != nil {
		knownGeneration = max(knownGeneration, source.Membership.Generation)
	}
	// Recovery of the control group adds to the upper half of a placement version only.
	generation := max(uint64(uint32(g.Placement.Version)), uint64(knownGeneration/generationsPerPlacement)) + 1
	if generation *= generationsPerPlacement; generation > cluster.MaxGeneration/2 {
		return 0, fmt.Errorf("group %s would need generation %d, expected at most %d", g.ID, generation, cluster.MaxGeneration/2)
	}
	host := hosts[0]
	if g.ID != cluster.ControlGroup {
		host = hosts[int(g.ID)%len(hosts)]
	}
	return cluster.NewReplicaID(host, uint32(generation)), nil
}

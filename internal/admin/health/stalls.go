package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// groupsByCause lists the groups that share the text of a cause.
type groupsByCause map[string][]string

// add ignores an empty cause.
func (c groupsByCause) add(cause string, group cluster.GroupID) {
	if cause != "" {
		c[cause] = append(c[cause], group.String())
	}
}

// addStallProblems names the snapshots and moves that have made no progress for a minute.
func (o *Observation) addStallProblems(list *problemList, groups []*Group) {
	snapshots, moves := groupsByCause{}, groupsByCause{}
	for _, group := range groups {
		leader := group.GetReport(group.GetLeader())
		if leader == nil {
			continue
		}
		if target := group.GetReport(leader.Stall.SnapshotTarget); target != nil && !target.IsCurrent {
			snapshots.add(o.getName(target.ID.Node())+": "+leader.Stall.SnapshotError, group.ID)
		} else if leader.Stall.IsMoveStalled && !group.Placement.IsSettled() && !slices.ContainsFunc(group.reports, group.isCatchingUp) {
			moves.add(group.findMoveObstacle(), group.ID)
		}
	}
	for _, cause := range slices.Sorted(maps.Keys(snapshots)) {
		list.add(adminapi.SeverityWarning, "snapshot_failing",
			fmt.Sprintf("For over a minute, each snapshot of %s has failed to reach %s.", describeShards(snapshots[cause]), cause), "")
	}
	for _, cause := range slices.Sorted(maps.Keys(moves)) {
		list.add(adminapi.SeverityWarning, "move_stalled",
			fmt.Sprintf("The rebuild or move of %s has made no progress for over a minute: %s.", describeShards(moves[cause]), cause), "")
	}
}

// isCatchingUp reports whether the replica of report is a target that works on its bodies, or whose node does on those of other shards.
func (g *Group) isCatchingUp(report *replica.Report) bool {
	backlog := &report.Backlog
	isFetching := backlog.BodyCount > 0 && backlog.StallReason == "" && g.observation.Reports[report.ID.Node()].Repair.BytesPerSecond > 0
	return slices.Contains(g.Placement.Nodes, report.ID.Node()) && report.IsCurrent && !report.IsComplete &&
		(isFetching || backlog.IsScanRequired || backlog.HasUnverifiedBodies)
}

// findMoveObstacle returns what the unsettled placement waits for, or "" if that is a replacement, which addPlacementProblems explains.
func (g *Group) findMoveObstacle() string {
	o := g.observation
	if g.findLostTarget() != 0 {
		return ""
	}
	for _, node := range g.Placement.Nodes {
		if o.Reports[node] == nil {
			return o.getName(node) + " does not answer"
		}
	}
	if leader := g.GetReport(g.GetLeader()); leader.HasMismatch {
		return o.getName(leader.ID.Node()) + " " + findServiceDefect(leader)
	}
	for _, node := range g.Placement.Nodes {
		member := g.Membership.FindMember(node)
		switch report := g.GetReport(member); {
		case slices.Contains(o.Reports[g.GetLeader().Node()].FailedLinks, node):
			return fmt.Sprintf("the leader %s cannot reach %s", o.getName(g.GetLeader().Node()), o.getName(node))
		case report == nil || !isInitialized(report):
			return o.getName(node) + " has received no snapshot"
		case report.IsCurrent && !report.IsComplete && report.Backlog.StallReason != "":
			return o.getName(node) + " obtains no body (" + report.Backlog.StallReason + ")"
		case !report.IsComplete:
			return o.getName(node) + " " + g.findVoterDefect(member)
		}
	}
	switch {
	case len(g.Membership.Learners) > 0:
		return o.getName(g.Membership.Learners[0].Node()) + " has the data, but cannot confirm a restart of the other voters yet"
	case !o.IsMapCurrent:
		return "the control group does not answer"
	}
	return "the leader " + o.getName(g.GetLeader().Node()) + " has not finished the change of the members"
}

// findLostTarget returns a node of the placement that is lost or gone, or zero.
func (g *Group) findLostTarget() cluster.NodeID {
	for _, id := range g.Placement.Nodes {
		if node := g.observation.Map.Nodes[id]; node == nil || node.State == cluster.NodeGone || node.State == cluster.NodeLost {
			return id
		}
	}
	return 0
}

// describeObstacles returns why no node can replace voter in group, or "" if one can.
func describeObstacles(m *cluster.Map, explainer placement.Explainer, group cluster.GroupID, voter cluster.NodeID) string {
	nodes, hasTarget := explainer.FindObstacles(group, voter)
	if hasTarget {
		return ""
	}
	var parts []string
	for _, obstacle := range slices.Sorted(maps.Keys(nodes)) {
		if obstacle == placement.ObstacleZone {
			continue
		}
		var names []string
		for _, id := range nodes[obstacle] {
			names = append(names, GetNodeName(m, id))
		}
		slices.SortFunc(names, CompareNodeNames)
		parts = append(parts, fmt.Sprintf("%s %s %s", summarizeNames(names), english.PluralWord(len(names), "is", "are"), obstacle))
	}
	// These nodes are not named, because they differ for each shard.
	if len(nodes[placement.ObstacleZone]) > 0 {
		parts = append(parts, "each other node is "+string(placement.ObstacleZone))
	} else if len(parts) == 0 {
		return "there is no other storage node"
	}
	return strings.Join(parts, "; ")
}

// ExplainDrain returns why the drain of node has replicas left and no move, or "" if it has one or can start one.
func ExplainDrain(m *cluster.Map, options placement.Options, node *cluster.Node) (cause string) {
	if node.State != cluster.NodeDraining || placement.GetDrainProgress(m, node.ID).MovingCount > 0 {
		return ""
	}
	explainer := placement.NewExplainer(m, options)
	for group, current := range m.IteratePlacements {
		if !slices.Contains(current.Nodes, node.ID) {
			continue
		}
		downIndex := slices.IndexFunc(current.Nodes, func(id cluster.NodeID) bool { return id != node.ID && (m.IsGone(id) || m.Nodes[id].IsDown) })
		var groupCause string
		switch {
		case downIndex >= 0:
			groupCause = fmt.Sprintf("%s, another voter of group %s, is down", GetNodeName(m, current.Nodes[downIndex]), group)
		case !current.IsSettled():
			groupCause = fmt.Sprintf("group %s has another rebuild or move", group)
		default:
			if groupCause = describeObstacles(m, explainer, group, node.ID); groupCause != "" {
				groupCause = fmt.Sprintf("no node can take group %s: %s", group, groupCause)
			} else if explainer.IsRebuildRunning() {
				return "it waits for the end of a rebuild"
			} else {
				return ""
			}
		}
		cause = cmp.Or(cause, groupCause)
	}
	return cause
}

func (o *Observation) addDrainProblems(list *problemList) {
	for _, id := range slices.Sorted(maps.Keys(o.Map.Nodes)) {
		if o.Map.Nodes[id].State != cluster.NodeDraining {
			continue
		}
		if cause := ExplainDrain(o.Map, o.getPlanOptions(), o.Map.Nodes[id]); cause != "" {
			list.add(adminapi.SeverityWarning, "drain_waits", fmt.Sprintf("The drain of %s moves nothing, because %s.", o.getName(id), cause),
				"If this lasts, start that node, free space on it, run `kavrel node maintenance NAME off`, or add a node.")
		}
	}
}

// addReplacementProblems takes shards that have a lost target.
func (o *Observation) addReplacementProblems(list *problemList, shards []*Group) {
	explainer, causes := placement.NewExplainer(o.Map, o.getPlanOptions()), groupsByCause{}
	for _, shard := range shards {
		cause := "."
		if o.Map.Nodes[shard.findLostTarget()] != nil {
			if obstacles := describeObstacles(o.Map, explainer, shard.ID, shard.findLostTarget()); obstacles != "" {
				cause = ": " + obstacles + "."
			}
		}
		causes.add(cause, shard.ID)
	}
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		action := "If this lasts, add a node in a zone that those shards do not use."
		if strings.Contains(cause, string(placement.ObstacleZone)) {
			action += " Or run `kavrel node remove` for each node of a lost zone; with under three zones, a shard then has two voters in one."
		}
		list.add(adminapi.SeverityWarning, "no_replacement", "No node is assigned yet to replace a lost voter of "+describeShards(causes[cause])+cause, action)
	}
}

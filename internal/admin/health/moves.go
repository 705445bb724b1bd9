package health

import (
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

func isPlannedMove(p *cluster.Placement) bool {
	return p != nil && !p.IsSettled() && p.Reason != cluster.MoveRebuild
}

// isMoveTarget reports whether the backlog of report is that of an additional copy.
func (o *Observation) isMoveTarget(report *replica.Report) bool {
	return isPlannedMove(o.Map.GetPlacement(report.Group)) && !report.Membership.IsVoter(report.ID)
}

func (o *Observation) summarizeMoves(groups []*Group, isHealed bool) (summary adminapi.MoveSummary) {
	for _, group := range groups {
		for _, id := range group.Placement.Nodes {
			if node := o.Map.Nodes[id]; node != nil && node.State == cluster.NodeDraining {
				summary.WaitingCount++
			}
		}
		if isPlannedMove(group.Placement) || !group.Placement.IsSettled() && group.FindDefect() == "" {
			summary.RunningCount++
			group.addMoveProgress(&summary)
		}
	}
	// The control leader starts further moves after those in progress, and not soon after a rebuild.
	if isHealed && summary.IsIdle() {
		for _, move := range placement.Plan(o.addReportedCapacities(), o.getPlanOptions()) {
			if move.Reason != cluster.MoveNone {
				summary.WaitingCount++
			}
		}
	}
	return summary
}

// addReportedCapacities returns the map with the capacities that the control leader has yet to record.
// Until it has, it plans no move to a new node.
func (o *Observation) addReportedCapacities() *cluster.Map {
	m := *o.Map
	m.Nodes = maps.Clone(m.Nodes)
	for id, report := range o.Reports {
		if record := m.Nodes[id]; record != nil && report.Usage != nil && report.Usage.IsCapacityOutdated(record) {
			m.Nodes[id] = new(*record)
			m.Nodes[id].CapacityBytes = report.Usage.CapacityBytes
		}
	}
	return &m
}

// getPlanOptions gives placement.Plan the reports that the control leader gives it.
func (o *Observation) getPlanOptions() placement.Options {
	options := placement.Options{Usages: map[cluster.NodeID]*placement.Usage{}}
	for id, report := range o.Reports {
		if report.Usage != nil {
			options.Usages[id] = report.Usage
		}
	}
	return options
}

func (g *Group) addMoveProgress(summary *adminapi.MoveSummary) {
	size := g.GetNewestReport().ByteCount
	for _, target := range g.Placement.Nodes {
		if slices.Contains(g.Placement.SourceNodes, target) {
			continue
		}
		summary.TotalBytes += size
		switch report := g.GetReport(g.Membership.FindMember(target)); {
		case report == nil || !report.IsCurrent || report.Backlog.IsScanRequired:
			summary.RemainingBytes += size
		case !report.IsComplete:
			summary.RemainingBytes += min(report.Backlog.ByteCount, size)
		}
	}
}

// ChooseReadSource returns the report of a current replica that no move is about to remove, or else GetNewestReport.
func (g *Group) ChooseReadSource() *replica.Report {
	for _, node := range g.Placement.Nodes {
		if report := g.GetReport(g.Membership.FindMember(node)); report != nil && report.IsCurrent {
			return report
		}
	}
	return g.GetNewestReport()
}

// ListWithheldTargets returns the sorted names of the nodes that maintenance keeps from taking the replicas of node,
// if node is up and its drain has replicas left but no move.
func ListWithheldTargets(m *cluster.Map, node *cluster.Node) (names []string) {
	if node.State != cluster.NodeDraining || node.IsDown {
		return nil
	}
	if progress := placement.GetDrainProgress(m, node.ID); progress.WaitingCount == 0 || progress.MovingCount > 0 {
		return nil
	}
	for _, other := range m.Nodes {
		if other.IsInMaintenance && other.State == cluster.NodeActive && !other.IsGatewayOnly {
			names = append(names, other.Name)
		}
	}
	slices.SortFunc(names, CompareNodeNames)
	return names
}

package health

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// findServiceDefect returns why the replica of report cannot help its group to commit, or "" if it can.
func findServiceDefect(report *replica.Report) string {
	switch {
	case report.IsStopping:
		return "is stopping"
	case len(report.AwaitedNodes) > 0:
		return "waits in the start-up check"
	case report.HasMismatch:
		return "has a state that differs from another voter's"
	case !report.IsCurrent || report.IsRolledBack:
		return "has not caught up with a leader"
	case report.IsLogStalled:
		return "has a stalled metadata disk"
	}
	return ""
}

// findQuorumDefect returns why a quorum cannot depend on member for reads and uploads, or "" if it can.
func (g *Group) findQuorumDefect(member cluster.ReplicaID) string {
	switch report := g.GetReport(member); {
	case report == nil:
		return "does not answer"
	case findServiceDefect(report) != "":
		return findServiceDefect(report)
	case g.ID != cluster.ControlGroup:
		return g.observation.findDiskDefect(g.observation.Reports[member.Node()])
	}
	return ""
}

func (r *NodeReport) hasStalledDisk() bool {
	return slices.ContainsFunc(r.Disks, func(disk adminapi.DiskStatus) bool {
		return disk.IsInService && (disk.IsStalled || chunkstore.DiskState(disk.State) == chunkstore.DiskStalled)
	})
}

// findDiskDefect returns why the node of report may not serve its bodies or store new ones, or "" if it can.
func (o *Observation) findDiskDefect(report *NodeReport) string {
	isInService := func(disk adminapi.DiskStatus) bool { return disk.IsInService }
	switch {
	case report.hasStalledDisk():
		return "has a stalled body disk"
	case len(report.Disks) > 0 && !slices.ContainsFunc(report.Disks, isInService):
		return "has no body disk in service"
	case o.isFull(report):
		return "has no space for uploads"
	}
	return ""
}

// findStopDefect is findQuorumDefect for a member that must also have every body.
func (g *Group) findStopDefect(member cluster.ReplicaID) string {
	if defect := g.findQuorumDefect(member); defect != "" || g.GetReport(member).IsComplete {
		return defect
	}
	return g.findVoterDefect(member)
}

// explainMissingQuorum returns "" if the group has no member on nodes, or if its voters on other nodes that pass
// findDefect are a majority. Otherwise it returns the cause.
func (g *Group) explainMissingQuorum(nodes []cluster.NodeID, findDefect func(cluster.ReplicaID) string) string {
	isLeaving := func(member cluster.ReplicaID) bool { return slices.Contains(nodes, member.Node()) }
	members, cause := g.Membership.ListMembers(), "too few voters would remain"
	var remaining []cluster.ReplicaID
	for _, member := range members {
		if isLeaving(member) || !g.Membership.IsVoter(member) {
			continue
		}
		if defect := findDefect(member); defect != "" {
			cause = g.observation.getName(member.Node()) + " " + defect
		} else {
			remaining = append(remaining, member)
		}
	}
	if !slices.ContainsFunc(members, isLeaving) || g.Membership.HasQuorum(remaining) {
		return ""
	}
	return cause
}

// HasQuorumsWithout reports whether nothing but missing bodies or failed links can make CheckStop refuse nodes.
func (o *Observation) HasQuorumsWithout(nodes []cluster.NodeID) bool {
	return !slices.ContainsFunc(o.ListGroups(), func(group *Group) bool { return group.explainMissingQuorum(nodes, group.findQuorumDefect) != "" })
}

// StartupWaitError means that a replica of Group waits for an absent node, which time alone does not end.
type StartupWaitError struct {
	Group    cluster.GroupID
	NodeName string
}

func (e *StartupWaitError) Error() string {
	return fmt.Sprintf("group %s would lack a majority: a replica's start-up check waits for %[2]s; start it or, if it cannot return, first run `kavrel node skip %[2]s`", e.Group, e.NodeName)
}

// findAbsentAwaitedNode returns a node that does not answer and that a start-up check waits for, or zero.
func (g *Group) findAbsentAwaitedNode() cluster.NodeID {
	for _, report := range g.reports {
		for _, node := range report.AwaitedNodes {
			if g.observation.Reports[node] == nil {
				return node
			}
		}
	}
	return 0
}

// GetAwaitedNodeName returns the name of findAbsentAwaitedNode, or "".
func (g *Group) GetAwaitedNodeName() string {
	if node := g.findAbsentAwaitedNode(); node != 0 {
		return g.observation.getName(node)
	}
	return ""
}

// CheckRemoval returns an error if a group needs node for its majority, or if node may have the last copy of a body.
// It uses the voters that the replicas report, because the map does not say when the target of a move begins to vote.
func (o *Observation) CheckRemoval(node cluster.NodeID) error {
	for _, group := range o.ListGroups() {
		if cause := group.explainMissingQuorum([]cluster.NodeID{node}, group.findQuorumDefect); cause != "" {
			if awaited := group.findAbsentAwaitedNode(); awaited != 0 {
				return &StartupWaitError{Group: group.ID, NodeName: o.getName(awaited)}
			}
			return fmt.Errorf("group %s would lack a majority: %s", group.ID, cause)
		}
	}
	return o.CheckLastCopies(node)
}

// ErrUnprovenWrites is the result of CheckLastCopies that only an operator can end.
var ErrUnprovenWrites = errors.New("the node keeps writes that their shards may lack; see `kavrel unproven list`, and then run `kavrel unproven discard`")

// CheckLastCopies returns an error if node, as a member or a former one, may have bodies of a shard whose other voters all lack some,
// fragments that its stripes cannot spare, or unproven writes.
func (o *Observation) CheckLastCopies(node cluster.NodeID) error {
	if report := o.Reports[node]; report != nil && len(report.UnprovenLogs) > 0 {
		return ErrUnprovenWrites
	}
	lacksNoBody := func(report *replica.Report) bool {
		return report.ID.Node() != node && isInitialized(report) && report.HasAllKnownBodies()
	}
	for _, group := range o.ListGroups() {
		if cause := group.explainTooFewHolders([]cluster.NodeID{node}); cause != "" {
			return fmt.Errorf("shard %s may need the node's fragments: %s", group.ID, cause)
		}
		if report := o.Reports[node]; report != nil && slices.Contains(report.BodyShards, chunkstore.GetFragmentSpace(group.ID).GetShard()) {
			if cause := group.ExplainNeededOrphans(); cause != "" {
				return fmt.Errorf("shard %s may need the node's fragments without a stripe: %s", group.ID, cause)
			}
		}
		isHolder := group.Membership.FindMember(node) != 0 || group.ID != cluster.ControlGroup && o.mayHaveBodies(node, group.ID)
		if isHolder && !slices.ContainsFunc(group.listMembers(lacksNoBody), group.Membership.IsVoter) {
			return fmt.Errorf("every other voter of shard %s lacks bodies, so the node may have their last copies", group.ID)
		}
	}
	return nil
}

// mayHaveBodies is false only if node is no candidate, or has reported an index that covers all its disks and lacks shard.
func (o *Observation) mayHaveBodies(node cluster.NodeID, shard cluster.GroupID) bool {
	report := o.Reports[node]
	if report == nil {
		return holders.IsCandidate(o.Map, node) && !o.IsGone(node)
	}
	// A disk that is out of service may never have been indexed. BodyShards is also empty if the index could not be read.
	return slices.Contains(report.BodyShards, shard) || slices.ContainsFunc(report.Disks, func(disk adminapi.DiskStatus) bool {
		return !disk.IsInService || disk.BodyCount > 0 && len(report.BodyShards) == 0
	})
}

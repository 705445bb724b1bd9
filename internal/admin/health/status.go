package health

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const goneNodeError = "wiped or removed"

// BuildUninitializedStatus returns the status of a node that has no map, and has quarantined its metadata in quarantinedPaths, if any.
func BuildUninitializedStatus(askedNode string, quarantinedPaths []string) *adminapi.Status {
	problem := adminapi.Problem{
		Severity: adminapi.SeverityWarning, Code: "uninitialized", Message: askedNode + " has not joined a cluster.",
		Action: "For a new cluster, run `kavrel cluster init`. Otherwise check this node's --join, cluster secret and log, or ask another node.",
	}
	if len(quarantinedPaths) > 0 {
		problem = adminapi.Problem{
			Severity: adminapi.SeverityCritical, Code: "not_rejoined",
			Message: askedNode + " has quarantined its metadata in " + strings.Join(quarantinedPaths, ", ") + ", and has not joined its cluster again.",
			Action:  "Keep that data, and ask another node. If all say this, start every node and run `kavrel cluster recover --dry-run`.",
		}
	}
	return &adminapi.Status{
		Summary: adminapi.Summary{
			Health: adminapi.HealthUninitialized, AskedNode: askedNode, ShardCounts: map[adminapi.Health]int{},
			Problems: []adminapi.Problem{problem},
		},
		Nodes: []adminapi.NodeStatus{}, Shards: []adminapi.GroupStatus{},
	}
}

// BuildStatus describes the cluster. It is healed only if the map is current and no group has a defect.
func (o *Observation) BuildStatus(askedNode string) *adminapi.Status {
	groups := o.ListGroups()
	status := &adminapi.Status{Summary: adminapi.Summary{
		Health: adminapi.HealthHealed, AskedNode: askedNode, ClusterID: FormatClusterID(o.Map.ClusterID),
		MapVersion: o.Map.Version, ClusterVersion: o.Map.ClusterVersion, IsMapCurrent: o.IsMapCurrent, RecoveryID: FormatRecoveryID(o.Map.RecoveryID),
		ShardCount: o.Map.CountShards(), ShardCounts: map[adminapi.Health]int{},
		Scrub: adminapi.ScrubSummary{IsPaused: o.Map.Settings.ScrubBytesPerSecond == 0},
	}}
	if !o.IsMapCurrent {
		status.Health = adminapi.HealthHealing
	}
	for _, group := range groups {
		addGroup(status, group)
	}
	status.IsHealed = status.Health == adminapi.HealthHealed
	o.addNodes(status, groups)
	o.addPublicBuckets(status)
	o.addCoding(status, groups[1:])
	status.Moves = o.summarizeMoves(groups, status.IsHealed)
	o.addHolderMoves(&status.Moves, groups[1:])
	status.Repair.MinimumSeconds = o.computeMinimumRepairTime(groups).Seconds()
	status.Repair.EstimatedSeconds = o.estimateRepairSeconds(groups)
	status.Problems = o.listProblems(status, groups)
	o.markObsoleteVersion(status)
	return status
}

func (o *Observation) addPublicBuckets(status *adminapi.Status) {
	const maxNameCount = 10
	var names []string
	for name, bucket := range o.Map.Buckets {
		if len(bucket.ListPublicAccess()) > 0 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	status.PublicBucketCount, status.PublicBuckets = len(names), names[:min(len(names), maxNameCount)]
}

func addGroup(status *adminapi.Status, group *Group) {
	row := group.BuildStatus()
	if row.Health.Compare(status.Health) > 0 {
		status.Health = row.Health
	}
	if group.ID == cluster.ControlGroup {
		status.Control = &row
		return
	}
	status.Shards = append(status.Shards, row)
	status.ShardCounts[row.Health]++
	if row.IsWaiting {
		status.WaitingShardCount++
	}
	if row.IsMoving {
		status.MovingShardCount++
	}
	newest := group.GetNewestReport()
	status.ObjectCount += newest.ObjectCount
	status.ChunkCount += newest.ChunkCount
	status.LogicalBytes += newest.ByteCount
	if !newest.IsCurrent {
		status.UnconfirmedShardCount++
	}
	if !isInitialized(newest) || !group.canRegainMajority() {
		status.Repair.IsLossUnknown = true
	}
	if group.mayHaveAbsentCopies() {
		status.Repair.UnreachableChunks += group.countUnavailableChunks()
	} else {
		status.Repair.LostChunks += group.countUnavailableChunks()
	}
	status.Repair.UnreadableChunks += group.countUnreadableChunks()
	// The backlog of a healed group is the copies in flight of writes that began after the report did.
	if bodyCount, byteCount := group.GetBacklog(); row.Health == adminapi.HealthHealed {
		status.Repair.NewerMissingBodies += bodyCount
	} else {
		status.Repair.MissingBodies += bodyCount
		status.Repair.MissingBytes += byteCount
	}
}

func (o *Observation) addNodes(status *adminapi.Status, groups []*Group) {
	isReferenced, replicaCounts := map[cluster.NodeID]bool{}, map[cluster.NodeID]int{}
	for _, group := range groups {
		for _, node := range group.Placement.ListHolders() {
			isReferenced[node] = true
		}
		for _, node := range group.ListNodes() {
			isReferenced[node] = true
			if group.ID != cluster.ControlGroup && group.Membership.FindMember(node) != 0 {
				replicaCounts[node]++
			}
		}
	}
	for id, node := range o.Map.Nodes {
		if node.State != cluster.NodeGone {
			status.NodeCount++
		} else if !isReferenced[id] {
			continue
		}
		row := o.buildNodeStatus(node)
		if row.IsAnswering {
			activity := o.Reports[id].Repair
			status.AnsweringNodeCount++
			if row.MetadataEncryption != nil && row.MetadataEncryption.OutdatedFileCount == 0 {
				status.EncryptedNodeCount++
			}
			status.Repair.BytesPerSecond += activity.BytesPerSecond
			status.Repair.BodiesPerSecond += activity.BodiesPerSecond
			status.Scrub.EstimatedPassSeconds = max(status.Scrub.EstimatedPassSeconds, activity.ScrubPassDuration.Seconds())
		} else {
			row.ReplicaCount = replicaCounts[id]
		}
		status.Nodes = append(status.Nodes, row)
	}
	slices.SortFunc(status.Nodes, func(a, b adminapi.NodeStatus) int {
		return cmp.Or(CompareNodeNames(a.Name, b.Name), cmp.Compare(a.State, b.State), cmp.Compare(a.ID, b.ID))
	})
}

// CompareNodeNames puts shorter names first, and so node2 before node10.
func CompareNodeNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

func (o *Observation) buildNodeStatus(node *cluster.Node) adminapi.NodeStatus {
	row := adminapi.NodeStatus{
		ID: node.ID.String(), Name: node.Name, Zone: node.Zone, PeerAddress: node.PeerAddress, State: node.State.String(),
		IsGatewayOnly: node.IsGatewayOnly, IsInMaintenance: node.IsInMaintenance,
	}
	report := o.Reports[node.ID]
	if o.IsGone(node.ID) {
		row.Error = goneNodeError
		return row
	}
	if report == nil {
		if err := o.Errors[node.ID]; err != nil {
			row.Error = err.Error()
		}
		return row
	}
	row.IsAnswering, row.Version, row.Disks = true, report.Release, report.Disks
	row.MetadataVolume, row.IsFull, row.IsMetadataDiskHung = report.MetadataVolume, o.isFull(report), report.IsMetadataDiskHung
	row.MetadataEncryption, row.RecentAuditDropCount = report.MetadataEncryption, report.RecentAuditDropCount
	row.RepairBytesPerSecond, row.LastScrubUnixMilli = report.Repair.BytesPerSecond, report.Repair.LastScrubUnixMilli
	for _, slot := range report.Slots {
		if row.SlotCount++; o.Map.GetSlot(slot.Shard, slot.Code, slot.Slot).GetResponsibleNode() == node.ID {
			row.MissingBodies, row.MissingBytes = row.MissingBodies+slot.Backlog.MissingCount, row.MissingBytes+slot.Backlog.MissingBytes
		} else {
			row.IncomingBodies += slot.Backlog.MissingCount
		}
	}
	for _, shard := range report.Replicas {
		if shard.Group == cluster.ControlGroup {
			continue
		}
		row.ReplicaCount++
		if shard.Leader == shard.ID {
			row.LeaderCount++
		}
		switch {
		case shard.IsComplete || slices.Contains(shard.Membership.Retiring, shard.ID):
		case o.isMoveTarget(&shard):
			row.IncomingBodies += shard.Backlog.BodyCount
		default:
			row.MissingBodies += shard.Backlog.BodyCount
			row.MissingBytes += shard.Backlog.ByteCount
		}
	}
	return row
}

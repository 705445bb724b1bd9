package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

func getAvailableBytes(disk adminapi.DiskStatus) int64 {
	if state := chunkstore.DiskState(disk.State); !disk.IsInService || state == chunkstore.DiskFull || state == chunkstore.DiskDraining {
		return 0
	}
	return max(disk.FreeBytes-disk.ReservedBytes, 0)
}

// selectDiskPerFileSystem returns, for each file system, its disk in service that has the most available bytes.
func selectDiskPerFileSystem(disks []adminapi.DiskStatus) map[string]adminapi.DiskStatus {
	selected := map[string]adminapi.DiskStatus{}
	for _, disk := range disks {
		if id := cmp.Or(disk.FileSystemID, disk.Directory); disk.IsInService && getAvailableBytes(disk) >= getAvailableBytes(selected[id]) {
			selected[id] = disk
		}
	}
	return selected
}

// sumSpace returns the byte counts of a SpaceSummary. Nodes that share a file system get equal parts of it.
func sumSpace(nodes []adminapi.NodeStatus) (space adminapi.SpaceSummary) {
	nodeCounts := map[string]int64{}
	for _, node := range nodes {
		for id, disk := range selectDiskPerFileSystem(node.Disks) {
			if strings.Contains(disk.FileSystemID, ":") {
				nodeCounts[id]++
			}
		}
	}
	bytesByNode, bytesByZone := map[string]int64{}, map[string]int64{}
	for _, node := range nodes {
		var availableBytes int64
		for id, disk := range selectDiskPerFileSystem(node.Disks) {
			nodeCount := max(nodeCounts[id], 1)
			space.CapacityBytes += disk.CapacityBytes / nodeCount
			space.FreeBytes += disk.FreeBytes / nodeCount
			space.UsedBytes += disk.UsedBytes / nodeCount
			availableBytes += getAvailableBytes(disk) / nodeCount
		}
		if space.AvailableBytes += availableBytes; len(node.Disks) > 0 {
			bytesByNode[node.Name] += availableBytes
			bytesByZone[node.Zone] += availableBytes
		}
	}
	domains := bytesByZone
	if len(domains) < placement.ShardVoterCount {
		domains = bytesByNode
	}
	sizes := slices.Sorted(maps.Values(domains))
	space.UploadBytes = computeUploadBytes(sizes, space.AvailableBytes, placement.ShardVoterCount)
	space.TwoCopyUploadBytes = computeUploadBytes(sizes, space.AvailableBytes, 2)
	return space
}

// computeUploadBytes returns the size that fits with copyCount copies into domains of the ascending sizes, whose sum is totalBytes.
func computeUploadBytes(sizes []int64, totalBytes int64, copyCount int) int64 {
	uploadBytes := totalBytes
	// Each domain holds at most one copy, so the others must hold the remaining copies.
	for copyCount = min(copyCount, len(sizes)); copyCount > 0; copyCount-- {
		uploadBytes = min(uploadBytes, totalBytes/int64(copyCount))
		sizes, totalBytes = sizes[:len(sizes)-1], totalBytes-sizes[len(sizes)-1]
	}
	return uploadBytes
}

func lacksMetadataSpace(report *NodeReport) bool {
	return report.MetadataVolume != nil && report.MetadataVolume.Level != freespace.LevelNormal.String()
}

func hasDiskInService(report *NodeReport) bool {
	return slices.ContainsFunc(report.Disks, func(disk adminapi.DiskStatus) bool { return disk.IsInService })
}

// isFull reports whether the node of report would refuse an upload of one whole chunk for lack of space.
func (o *Observation) isFull(report *NodeReport) bool {
	if !hasDiskInService(report) {
		return false
	}
	return lacksMetadataSpace(report) ||
		!slices.ContainsFunc(report.Disks, func(disk adminapi.DiskStatus) bool { return getAvailableBytes(disk) > int64(o.Map.ChunkSize) })
}

// addDisklessShards adds the problem of the shards whose quorum needs a node without a body disk in service.
func (o *Observation) addDisklessShards(list *problemList, status *adminapi.Status, shards []*Group) {
	isDiskless := func(report *NodeReport) bool { return len(report.Disks) > 0 && !hasDiskInService(report) }
	var nodeNames, shardNames []string
	for _, node := range status.Nodes {
		if isDiskless(&NodeReport{Disks: node.Disks}) {
			nodeNames = append(nodeNames, node.Name)
		}
	}
	if len(nodeNames) == 0 {
		return
	}
	hasDisk := func(report *replica.Report) bool { return !isDiskless(o.Reports[report.ID.Node()]) }
	for index, shard := range shards {
		if shard.hasAnsweringMajority() && !shard.Membership.HasQuorum(shard.listMembers(hasDisk)) {
			shardNames, status.Shards[index].IsDiskless = append(shardNames, shard.ID.String()), true
		}
	}
	if status.Space.DisklessShardCount = len(shardNames); len(shardNames) > 0 {
		list.add(adminapi.SeverityCritical, "no_body_disk",
			fmt.Sprintf("Uploads get status 503 in %s, and so can reads, because no body disk is in service on %s.", describeShards(shardNames), summarizeNames(nodeNames)),
			"Mount those disks writable. That needs no restart.")
	}
}

// addSpace sets status.Space and adds the problems of the shards that refuse uploads.
func (o *Observation) addSpace(list *problemList, status *adminapi.Status, shards []*Group) {
	status.Space = sumSpace(status.Nodes)
	o.addDisklessShards(list, status, shards)
	o.addFullShards(list, status, shards)
	acceptsUploads := func(shard adminapi.GroupStatus) bool { return !shard.IsFull && !shard.IsDiskless }
	if space := &status.Space; space.UploadBytes > int64(o.Map.ChunkSize) || space.TwoCopyUploadBytes <= space.UploadBytes || !slices.ContainsFunc(status.Shards, acceptsUploads) {
		space.TwoCopyUploadBytes = 0
	}
}

// addFullShards adds the problem of the shards whose quorum needs a full node.
func (o *Observation) addFullShards(list *problemList, status *adminapi.Status, shards []*Group) {
	var fullNodes, fullShards []string
	space := &status.Space
	for _, node := range status.Nodes {
		space.IsPartial = space.IsPartial || !node.IsAnswering && !node.IsGatewayOnly && node.Error != goneNodeError
		if node.IsFull {
			fullNodes = append(fullNodes, node.Name)
		}
	}
	if len(fullNodes) == 0 {
		return
	}
	hasSpace := func(report *replica.Report) bool { return !o.isFull(o.Reports[report.ID.Node()]) }
	for index, shard := range shards {
		if shard.hasAnsweringMajority() && !shard.Membership.HasQuorum(shard.listMembers(hasSpace)) {
			fullShards, status.Shards[index].IsFull = append(fullShards, shard.ID.String()), true
		}
	}
	hasMetadataSpace := func(report *replica.Report) bool { return !lacksMetadataSpace(o.Reports[report.ID.Node()]) }
	acceptsMetadata := func(shard *Group) bool { return shard.Membership.HasQuorum(shard.listMembers(hasMetadataSpace)) }
	if len(fullShards) > 0 && !slices.ContainsFunc(shards, acceptsMetadata) {
		space.UploadBytes = 0
	}
	if space.FullShardCount = len(fullShards); len(fullShards) > 0 {
		list.add(adminapi.SeverityCritical, "uploads_refused",
			fmt.Sprintf("Uploads are refused with status 507 in %s, for lack of space on %s.", describeShards(fullShards), summarizeNames(fullNodes)),
			"Add disks or nodes, or delete objects. Reads and deletes continue.")
	}
}

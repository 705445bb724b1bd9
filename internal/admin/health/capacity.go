package health

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/chunkstore"
	"github.com/kavrel/kavrel/internal/freespace"
	"github.com/kavrel/kavrel/internal/replica"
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

// isFull reports whether the node of report would refuse an upload of one whole chunk.
func (o *Observation) isFull(report *NodeReport) bool {
	if len(report.Disks) == 0 {
		return false
	}
	return report.MetadataVolume != nil && report.MetadataVolume.Level != freespace.LevelNormal.String() ||
		!slices.ContainsFunc(report.Disks, func(disk adminapi.DiskStatus) bool { return getAvailableBytes(disk) > int64(o.Map.ChunkSize) })
}

// addSpace sets status.Space and adds the problem of the shards whose quorum needs a full node.
func (o *Observation) addSpace(list *problemList, status *adminapi.Status, shards []*Group) {
	var fullNodes, fullShards []string
	space := &status.Space
	for _, node := range status.Nodes {
		space.IsPartial = space.IsPartial || !node.IsAnswering && !node.IsGatewayOnly && node.Error != goneNodeError
		if node.IsFull {
			fullNodes = append(fullNodes, node.Name)
		}
		for _, disk := range selectDiskPerFileSystem(node.Disks) {
			space.CapacityBytes += disk.CapacityBytes
			space.FreeBytes += disk.FreeBytes
			space.AvailableBytes += getAvailableBytes(disk)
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
	if space.FullShardCount = len(fullShards); len(fullShards) > 0 {
		list.add(adminapi.SeverityCritical, "uploads_refused",
			fmt.Sprintf("Uploads are refused with status 507 in %s, for lack of space on %s.", describeShards(fullShards), summarizeNames(fullNodes)),
			"Add disks or nodes, or delete objects. Reads and deletes continue.")
	}
}

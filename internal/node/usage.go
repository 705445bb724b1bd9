package node

import (
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

// getUsage implements control.Services.GetUsage.
func (n *Node) getUsage(includesReplicas bool) *placement.Usage {
	space := n.Bodies.GetSpace()
	usage := &placement.Usage{CapacityBytes: max(space.CapacityBytes, 1), StoredBytes: space.LiveBytes, AvailableBytes: space.AvailableBytes}
	volume := n.Space.GetStatus()
	usage.MetadataCapacityBytes = volume.CapacityBytes
	usage.IsMetadataFull, usage.IsMetadataCritical = volume.Level != freespace.LevelNormal, volume.Level == freespace.LevelCritical
	usage.StealRatio = n.steal.measureRatio(n.environment.ReadProcessorTimes)
	if !includesReplicas {
		return usage
	}
	usage.Replicas = n.Replicas.GetReplicaUsages(space.OverheadBytesPerBody)
	for _, slot := range n.Holder.ListLatestReports() {
		usage.Slots = append(usage.Slots, placement.SlotUsage{
			Shard: slot.Shard, Code: slot.Code, ByteCount: slot.ByteCount, MissingBytes: slot.Backlog.MissingBytes, IsComplete: slot.IsComplete,
		})
	}
	if status := n.Repair.GetStatus(); status.BytesPerSecond > 0 {
		usage.ReceiveBytesPerSecond = status.MeasuredBytesPerSecond
		n.latestReceiveRate.Store(int64(status.MeasuredBytesPerSecond))
	}
	usage.LatestReceiveBytesPerSecond = float64(n.latestReceiveRate.Load())
	return usage
}

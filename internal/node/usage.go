package node

import "github.com/kavrel/kavrel/internal/placement"

// getUsage implements control.Services.GetUsage.
func (n *Node) getUsage(includesReplicas bool) *placement.Usage {
	space := n.Bodies.GetSpace()
	usage := &placement.Usage{CapacityBytes: max(space.CapacityBytes, 1), StoredBytes: space.LiveBytes, AvailableBytes: space.AvailableBytes}
	if !includesReplicas {
		return usage
	}
	usage.Replicas, usage.IsMetadataFull = n.Replicas.GetReplicaUsages(space.OverheadBytesPerBody), !n.Space.HasSpace()
	if status := n.Repair.GetStatus(); status.BytesPerSecond > 0 {
		usage.ReceiveBytesPerSecond = status.MeasuredBytesPerSecond
		n.latestReceiveRate.Store(int64(status.MeasuredBytesPerSecond))
	}
	usage.LatestReceiveBytesPerSecond = float64(n.latestReceiveRate.Load())
	return usage
}

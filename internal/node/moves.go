package node

import (
	"slices"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// startMoveNotifications calls Config.OnMoveStart whenever the node takes part in more moves than before.
func (n *Node) startMoveNotifications() {
	if n.config.OnMoveStart == nil {
		return
	}
	tasks := async.NewTaskGroup()
	n.deferClose(tasks.Close)
	tasks.Go(func() {
		for previousCount := 0; ; {
			clusterMap, mapChanged := n.Control.WatchMap()
			if clusterMap != nil {
				count := countMoves(clusterMap, n.Endpoint.Node())
				if count > previousCount {
					n.config.OnMoveStart()
				}
				previousCount = count
			}
			select {
			case <-tasks.Context().Done():
				return
			case <-mapChanged:
			}
		}
	})
}

// countMoves returns the number of unsettled shards of which node is a host.
func countMoves(clusterMap *cluster.Map, node cluster.NodeID) (count int) {
	for _, placement := range clusterMap.Shards {
		if !placement.IsSettled() && slices.Contains(placement.ListHosts(), node) {
			count++
		}
	}
	return count
}

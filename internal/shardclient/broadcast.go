package shardclient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

// BroadcastCommand proposes an idempotent command in every shard, with one request at a time to each leading node.
// It returns the ranges that are not known to have applied it without a refusal. Each of those needs ProposeCommand.
func (c *Client) BroadcastCommand(ctx context.Context, command object.Command) (targets []Target) {
	var remaining []cluster.GroupID
	clusterMap, shardsByNode := c.maps.GetMap(), map[cluster.NodeID][]cluster.GroupID{}
	for shard := range clusterMap.IterateShards {
		if node, _ := c.getRouter(shard).selectPath(); node == 0 || c.IsAvoided(node) || clusterMap.ClusterVersion < cluster.Version5 {
			remaining = append(remaining, shard)
		} else {
			shardsByNode[node] = append(shardsByNode[node], shard)
		}
	}
	var group errgroup.Group
	group.SetLimit(maxParallelNodeCount)
	var mutex sync.Mutex
	for node, shards := range shardsByNode {
		group.Go(func() error {
			failed := c.proposeOnNode(ctx, clusterMap, node, shards, command)
			mutex.Lock()
			defer mutex.Unlock()
			remaining = append(remaining, failed...)
			return nil
		})
	}
	_ = group.Wait()
	slices.Sort(remaining)
	for _, shard := range remaining {
		targets = append(targets, SelectRange(clusterMap, shard))
	}
	return targets
}

// proposeOnNode returns those of shards that node has not committed command in. It stops at the first failed request.
func (c *Client) proposeOnNode(ctx context.Context, m *cluster.Map, node cluster.NodeID, shards []cluster.GroupID, command object.Command) (failed []cluster.GroupID) {
	for len(shards) > 0 {
		stamped, batch := command, shards[:min(len(shards), MaxParallelShardCount)]
		stamped.UnixMilli, stamped.Version = c.clock.Now().UnixMilli(), c.maps.GetMap().ClusterVersion
		request := &shardrpc.ProposeManyRequest{Shards: batch, Command: &stamped, Positions: map[cluster.GroupID]uint64{}}
		for _, shard := range batch {
			if position := c.getPosition(SelectRange(m, shard), shard); position != 0 {
				request.Positions[shard] = position
			}
		}
		// The calls of single shards follow a new leader, so a late request is abandoned.
		callCtx, cancel := context.WithTimeout(ctx, max(WatchInterval, c.GetLateThreshold()))
		response, err := shardrpc.ProposeMany.Call(callCtx, c.endpoint, node, request)
		if cancel(); err != nil {
			break
		}
		failed, shards = append(failed, response.FailedShards...), shards[len(batch):]
	}
	return append(failed, shards...)
}

package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/scrub"
)

const (
	cleanupInterval = 20 * time.Second
	cleanupPageSize = 1024
)

// runShardCleanup deletes the bodies of the shards that have moved away from this node.
func (s *Service) runShardCleanup() {
	replicaStopped := make(chan struct{}, 1)
	s.tasks.Go(func() {
		s.host.RunForEachGroup(s.ctx, func(_ context.Context, group *multiraft.Group) {
			context.AfterFunc(group.Context(), func() { async.Signal(replicaStopped) })
		})
	})
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-replicaStopped:
		case <-time.After(cleanupInterval):
		}
		shards, err := s.listShardsWithRows()
		for _, shardID := range shards {
			err = errors.Join(err, s.deleteMovedShard(shardID))
		}
		s.logError("delete the bodies of a moved shard", errors.Join(err, s.deleteMovedQuarantine()))
	}
}

// deleteMovedQuarantine frees the bad copies of moved shards, which the body index does not list.
func (s *Service) deleteMovedQuarantine() error {
	chunks, err := s.bodies.ListQuarantinedChunks(cleanupPageSize)
	for shardID, ids := range chunks {
		if s.isHeldElsewhere(shardID) {
			err = errors.Join(err, s.host.RunWithoutReplica(shardID, func() error { return s.bodies.DeleteNow(s.ctx, shardID, ids...) }))
		}
	}
	return err
}

func (s *Service) listShardsWithRows() ([]cluster.GroupID, error) {
	shards, err := s.bodies.ListShards()
	incompleteShards, missingErr := metastore.SpaceMissing.ListGroups(s.config.Metadata)
	shards = append(shards, incompleteShards...)
	slices.Sort(shards)
	return slices.Compact(shards), errors.Join(err, missingErr)
}

// isHeldElsewhere reports whether the control log has recorded the shard as settled, and so complete,
// on other nodes that are all in service. A move copies no orphans, so that is never so while they are kept.
func (s *Service) isHeldElsewhere(shardID cluster.GroupID) bool {
	self, clusterMap := s.config.Endpoint.Node(), s.config.Maps.GetMap()
	if clusterMap == nil || clusterMap.Nodes[self] == nil {
		return false
	}
	placement := clusterMap.GetPlacement(shardID)
	return placement != nil && placement.IsSettled() && !placement.IsOrphanDeletionSuspended && !slices.ContainsFunc(placement.Nodes, func(node cluster.NodeID) bool {
		record := clusterMap.Nodes[node]
		return node == self || record == nil || record.IsDown || record.State == cluster.NodeLost || record.State == cluster.NodeGone
	})
}

// deleteMovedShard deletes a page at a time, and stops if the shard returns to this node.
func (s *Service) deleteMovedShard(shardID cluster.GroupID) (err error) {
	var after chunk.ID
	for hasMore := true; hasMore && err == nil && s.isHeldElsewhere(shardID); {
		start := time.Now()
		hasMore = false
		err = s.host.RunWithoutReplica(shardID, func() error {
			ids, err := s.listBodies(shardID, after)
			if err != nil {
				return err
			}
			if hasMore = len(ids) > 0; hasMore {
				after = ids[len(ids)-1]
				return s.bodies.DeleteNow(s.ctx, shardID, ids...)
			}
			prefix := metastore.SpaceMissing.MakeGroupKey(shardID)
			return s.config.Metadata.DeleteRange(prefix, metastore.GetPrefixEnd(prefix), pebble.NoSync)
		})
		yieldAfter(start)
	}
	return err
}

func (s *Service) listBodies(shardID cluster.GroupID, after chunk.ID) (ids []chunk.ID, err error) {
	view, err := s.openShardView(shardID, after)
	if err != nil {
		return nil, err
	}
	for bodies := view.getBodies(); bodies.IsValid() && len(ids) < cleanupPageSize; bodies.Next() {
		ids = append(ids, bodies.GetID())
	}
	return ids, errors.Join(view.getError(), view.close())
}

// mayDeleteOrphans is called by the replica's worker, whose context is ctx, after it has found orphans.
// The node's map must not be older than the replica's membership, or it could predate a suspension.
func (s *Service) mayDeleteOrphans(ctx context.Context, shardID cluster.GroupID) bool {
	group, clusterMap := s.host.GetGroup(shardID), s.config.Maps.GetMap()
	if group == nil || clusterMap == nil || !scrub.IsStateTrusted(s.config.Metadata, group, clusterMap) || ctx.Err() != nil {
		return false
	}
	placement := clusterMap.GetPlacement(shardID)
	return placement != nil && !placement.IsOrphanDeletionSuspended && placement.Version >= group.GetStatus().Membership.PlacementVersion
}

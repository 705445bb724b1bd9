package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/metastore"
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

// deleteMovedQuarantine frees the bad copies of moved shards and of orphans, which the body index does not list.
func (s *Service) deleteMovedQuarantine() error {
	chunks, err := s.bodies.ListQuarantinedChunks(cleanupPageSize)
	for shardID, ids := range chunks {
		if s.isHeldElsewhere(shardID) {
			err = errors.Join(err, s.host.RunWithoutReplica(shardID, func() error { return s.bodies.DeleteNow(s.ctx, shardID, ids...) }))
		} else if w := s.getWorker(shardID); w != nil && w.isBodyTarget() {
			orphans, readErr := s.selectOrphans(shardID, ids)
			if err = errors.Join(err, readErr); readErr == nil && s.mayDeleteOrphans(w.ctx, shardID) {
				err = errors.Join(err, s.bodies.DeleteNow(w.ctx, shardID, orphans...))
			}
		}
	}
	return err
}

// selectOrphans returns those of ids, which are in ascending order, that have no reference and a closed epoch.
func (s *Service) selectOrphans(shardID cluster.GroupID, ids []chunk.ID) (orphans []chunk.ID, err error) {
	view, err := s.openShardView(shardID, chunk.ID{})
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if view.isEpochClosed(id) && !view.getReferences().AdvanceTo(id) {
			orphans = append(orphans, id)
		}
	}
	return orphans, errors.Join(view.getError(), view.close())
}

func (s *Service) listShardsWithRows() ([]cluster.GroupID, error) {
	shards, err := s.bodies.ListShards()
	incompleteShards, missingErr := metastore.SpaceMissing.ListGroups(s.config.Metadata)
	adoptedShards, adoptedErr := metastore.SpaceUnverified.ListGroups(s.config.Metadata)
	shards = slices.Concat(shards, incompleteShards, adoptedShards)
	slices.Sort(shards)
	return slices.Compact(shards), errors.Join(err, missingErr, adoptedErr)
}

// isHeldElsewhere reports whether the control log has recorded the shard as settled on other nodes that are all in service,
// and one of them still has every body. A move copies no orphans, so that is never so while they are kept.
func (s *Service) isHeldElsewhere(shardID cluster.GroupID) bool {
	self, clusterMap := s.config.Endpoint.Node(), s.config.Maps.GetMap()
	if clusterMap == nil || clusterMap.Nodes[self] == nil {
		return false
	}
	placement := clusterMap.GetPlacement(shardID)
	return placement != nil && placement.IsSettled() && !placement.IsOrphanDeletionSuspended && !slices.ContainsFunc(placement.Nodes, func(node cluster.NodeID) bool {
		record := clusterMap.Nodes[node]
		return node == self || record == nil || record.IsDown || record.State == cluster.NodeLost || record.State == cluster.NodeGone
	}) && slices.ContainsFunc(placement.Nodes, func(node cluster.NodeID) bool { return s.config.IsReplicaComplete(s.ctx, node, shardID) })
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
			return errors.Join(metastore.DeletePrefix(s.config.Metadata, metastore.SpaceMissing.MakeGroupKey(shardID)),
				metastore.DeletePrefix(s.config.Metadata, metastore.SpaceUnverified.MakeGroupKey(shardID)))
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

// mayDeleteOrphans is called after orphans were found. ctx is the context of the replica's worker.
// The node's map must not be older than the replica's membership, or it could predate a suspension.
func (s *Service) mayDeleteOrphans(ctx context.Context, shardID cluster.GroupID) bool {
	group, clusterMap := s.host.GetGroup(shardID), s.config.Maps.GetMap()
	if group == nil || clusterMap == nil || !scrub.IsStateTrusted(s.config.Metadata, group, clusterMap) || ctx.Err() != nil {
		return false
	}
	placement := clusterMap.GetPlacement(shardID)
	return placement != nil && !placement.IsOrphanDeletionSuspended && placement.Version >= group.GetStatus().Membership.PlacementVersion
}

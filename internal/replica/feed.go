package replica

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

// Shard is a local replica as the consumers of its feed use it.
type Shard struct {
	*multiraft.Group
	service *Service
}

// OpenShard takes a group other than the control group.
func (s *Service) OpenShard(group *multiraft.Group) Shard { return Shard{group, s} }

// GetShardState returns the state after the latest applied entry.
func (s Shard) GetShardState() shard.State { return getShardState(s.Group) }

// GetFeed returns the reader of the replica's rows.
func (s Shard) GetFeed() shard.FeedReader {
	return shard.FeedReader{Reader: s.service.config.Metadata, Shard: s.ID()}
}

// WatchFeed makes apply call notify, which must not block, after each batch that has added work to queues. Nil ends that.
func (s Shard) WatchFeed(notify func([]object.FeedQueueID)) {
	s.GetStateMachine().(*stateMachine).feedWatcher.Store(&notify)
}

// CanServe reports whether the replica leads, and has no mismatch that could make its rows wrong.
func (s Shard) CanServe() bool { return s.service.canServe(s.Group, s.GetStatus()) }

// LacksSpace reports whether the metadata volumes of a quorum are so full that the feed must not grow. Uploads are then refused.
func (s Shard) LacksSpace() bool {
	membership := s.GetStatus().Membership
	return !membership.HasQuorum(removeMatching(membership.ListMembers(), func(member cluster.ReplicaID) bool {
		return s.service.getSpaceLevel(member.Node()) >= freespace.LevelCritical
	}))
}

// ProposeCommand commits an idempotent command of the leader itself, at the shard's time.
func (s Shard) ProposeCommand(ctx context.Context, command *object.Command) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	now, err := s.service.waitForShardTime(ctx, s.Group, time.Time{})
	if err != nil {
		return err
	}
	stampCommand(command, now)
	result, err := s.service.proposeOwnCommand(ctx, s.Group, command)
	if err != nil {
		return err
	}
	return result.Error.AsError()
}

// notifyFeedWatcher follows each committed batch.
func (m *stateMachine) notifyFeedWatcher() {
	if queues, notify := m.TakeChangedQueues(), m.feedWatcher.Load(); len(queues) > 0 && notify != nil && *notify != nil {
		(*notify)(queues)
	}
}

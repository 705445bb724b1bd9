package replica

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

// ProposeSplit commits one step of a split on the leader, and returns its attempt or its refusal.
func (s Shard) ProposeSplit(ctx context.Context, operation *object.Split) (attempt uint64, err error) {
	command := &object.Command{Split: operation}
	switch {
	case !s.CanServe():
		return 0, multiraft.ErrNotLeader
	case s.service.lacksSpace(s.GetStatus().Membership, &shardrpc.ProposeRequest{Command: command}):
		return 0, object.ErrInsufficientStorage.WithMessage("A metadata volume of shard %s is short of space.", s.ID())
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	if command.UnixMilli = time.Now().UnixMilli(); operation.IsRecovery {
		// The time dates the gaps of the feed.
		now, err := s.service.waitForShardTime(ctx, s.Group, time.Time{})
		if err != nil {
			return 0, err
		}
		stampCommand(command, now)
	}
	result, err := s.service.proposeCommand(ctx, s.Group, command)
	if err != nil {
		return 0, err
	}
	return uint64(result.Attempt), result.Error.AsError()
}

// IsServing reports whether the replica's state and the node's map agree that the shard has the rows of a range. They do not in a
// pending child, and after a recovery that has undone a split in the shard's log. Its leader then corrects the state.
func (s Shard) IsServing() bool {
	m := s.service.config.Control.GetMap()
	if m == nil {
		return false
	}
	placement := m.GetPlacement(s.ID())
	if !placement.IsServing() {
		return false
	}
	if placement.Split == nil && len(placement.Children) == 0 {
		return true
	}
	served, state := m.GetRange(s.ID()), s.GetShardState().Split
	if !state.HasRange() {
		return placement.Split == nil && served == m.GetInitialRange(s.ID())
	}
	return state.Range.First == served.First && state.Range.Last <= served.Last
}

// lacksRange is the opposite of Shard.IsServing, except in a child whose leader's map is older than the sender's. Clients reach
// a child only by a map in which it serves, and need not wait for this node to receive that.
func (s *Service) lacksRange(group *multiraft.Group) bool {
	m := s.config.Control.GetMap()
	if m == nil {
		return false
	}
	if placement := m.GetPlacement(group.ID()); placement == nil || placement.GetSplitPhase() == cluster.SplitPending {
		return !getShardState(group).Split.HasRange()
	}
	return !s.OpenShard(group).IsServing()
}

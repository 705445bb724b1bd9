package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/intents"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
)

// errUpgrading makes a gateway repeat its request, as after an election.
var errUpgrading = fmt.Errorf("the data of an earlier release is not open yet: %w", multiraft.ErrNotLeader)

// proposeCommand commits command in an entry of the highest version that this node knows to be active.
func (s *Service) proposeCommand(ctx context.Context, group *multiraft.Group, command *object.Command) (*object.Result, error) {
	if s.config.Control.GetMap().IsObsolete() || intents.GetTable(group).BlocksCommand(command) {
		return nil, errUpgrading
	}
	outcome, err := group.Propose(ctx, object.EncodeEntry(command, s.getActiveVersion(group)))
	if err != nil {
		return nil, err
	}
	result := outcome.(*object.Result)
	s.auditExpiry(command, result)
	// A new leader may not have applied the intent before the proposal.
	if errors.Is(result.Error.AsError(), object.ErrIntentOpen) {
		return nil, errUpgrading
	}
	return result, nil
}

// proposeOwnCommand is proposeCommand for the leader's maintenance, which concerns whatever the shard serves.
func (s *Service) proposeOwnCommand(ctx context.Context, group *multiraft.Group, command *object.Command) (*object.Result, error) {
	if !s.OpenShard(group).IsServing() {
		return nil, object.ErrWrongShard
	}
	if getShardState(group).Split != (shard.SplitState{}) {
		command.Position = object.OwnPosition
	}
	return s.proposeCommand(ctx, group, command)
}

// runQuery answers query on a leader that has applied an entry of its term.
func (s *Service) runQuery(group *multiraft.Group, query *object.Query) (*object.QueryResult, error) {
	clusterMap := s.config.Control.GetMap()
	if clusterMap.IsObsolete() || intents.GetTable(group).BlocksQuery(query) {
		return nil, errUpgrading
	}
	if query.Caller.IsRevoked(clusterMap) {
		return &object.QueryResult{Error: object.ErrInvalidAccessKeyID}, nil
	}
	if getShardState(group).IsKeyStale(query.Caller.GetKeyMapVersion(clusterMap)) {
		return &object.QueryResult{Error: object.ErrStaleAccessKey}, nil
	}
	result, err := shard.Query(s.newQueryReader(group), group.ID(), query)
	// The state is published before the batch of a cut, so this covers the rows that the query has read (I12).
	if !getShardState(group).Split.Admits(query.Position) || s.lacksRange(group) {
		return &object.QueryResult{Error: object.ErrWrongShard}, nil
	}
	return result, err
}

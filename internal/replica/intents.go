package replica

import (
	"context"
	"errors"
	"sync"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shard"
)

// Only the release of cluster.Version2 proposes intents. This one applies and decides those that it finds in a log.

var (
	// proposeIntent is called by the gateways of that release.
	proposeIntent = peer.Method[shardrpc.ProposeRequest, shardrpc.ProposeResponse]{Name: "shard.intent", Class: transport.ClassMetadata}
	// closeIntents is served by the leader. It answers once every intent that may have been acknowledged before the call is closed.
	closeIntents = peer.Method[shardrpc.RouteRequest, peer.Empty]{Name: "shard.close-intents", Class: transport.ClassMetadata}
)

func getIntentTable(group *multiraft.Group) *intentTable {
	return group.GetStateMachine().(*stateMachine).intents
}

func refuseIntent(context.Context, cluster.NodeID, *shardrpc.ProposeRequest) (*shardrpc.ProposeResponse, error) {
	return &shardrpc.ProposeResponse{Refusal: shardrpc.RefusalNoIntent}, nil
}

// proposeEntry appends command to the log. The entry has the highest version that this node knows to be active.
func (s *Service) proposeEntry(ctx context.Context, group *multiraft.Group, command object.Command) (any, error) {
	return group.Propose(ctx, object.EncodeEntry(&command, s.getActiveVersion(group)))
}

// commitDecisions appends an entry that carries only decisions.
func (s *Service) commitDecisions(ctx context.Context, group *multiraft.Group, decisions ...object.Decision) error {
	_, err := s.proposeEntry(ctx, group, object.Command{DecideIntents: &object.DecideIntents{}, Decisions: decisions})
	return err
}

// proposeCommand commits command, which is no intent, after the intents that conflict with it.
func (s *Service) proposeCommand(ctx context.Context, group *multiraft.Group, command *object.Command) (*object.Result, error) {
	for {
		outcome, err := s.proposeEntry(ctx, group, *command)
		if err != nil {
			return nil, err
		}
		if result := outcome.(*object.Result); !errors.Is(result.Error.AsError(), object.ErrIntentOpen) {
			return result, nil
		}
		conflicting := getIntentTable(group).selectIntents(func(intent *shard.OpenIntent) bool {
			return shard.IsConflicting(&intent.Command, command)
		})
		if err := waitUntilClosed(ctx, group, conflicting); err != nil {
			return nil, err
		}
	}
}

// runQuery answers query on a leader that has applied an entry of its term. The result includes every acknowledged intent.
func (s *Service) runQuery(ctx context.Context, group *multiraft.Group, query *object.Query) (*object.QueryResult, error) {
	if query.Caller.IsRevoked(s.config.Control.GetMap()) {
		return &object.QueryResult{Error: object.ErrInvalidAccessKeyID}, nil
	}
	intents := getIntentTable(group).selectIntents(func(intent *shard.OpenIntent) bool { return intent.IsVisibleTo(query) })
	if err := waitUntilClosed(ctx, group, intents); err != nil {
		return nil, err
	}
	return shard.Query(s.newQueryReader(group), group.ID(), query)
}

// waitUntilClosed waits for the decisions of intents. It returns multiraft.ErrNotLeader if the replica cannot make them.
func waitUntilClosed(ctx context.Context, group *multiraft.Group, intents []*shard.OpenIntent) error {
	if len(intents) == 0 {
		return nil
	}
	table := getIntentTable(group)
	for changed := table.watchIntents(intents...); changed != nil; changed = table.watchIntents(intents...) {
		status := group.GetStatus()
		if !status.IsLeader {
			return multiraft.ErrNotLeader
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-group.Context().Done():
			return multiraft.ErrStopped
		case <-status.Changed:
		case <-changed:
		}
	}
	return nil
}

func (s *Service) handleCloseIntents(ctx context.Context, _ cluster.NodeID, request *shardrpc.RouteRequest) (*peer.Empty, error) {
	group, status := s.getShard(request.Shard)
	if group == nil || !status.IsLeader {
		return nil, multiraft.ErrNotLeader
	}
	if _, err := group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return nil, waitUntilClosed(ctx, group, getIntentTable(group).listOpenIntents())
}

// extendReadIndex takes the result of a ReadIndex on any member of a shard. It returns an applied index up to which
// every write that was acknowledged before that ReadIndex has its reference.
func (s *Service) extendReadIndex(ctx context.Context, group *multiraft.Group, readIndex uint64) (uint64, error) {
	if len(getIntentTable(group).listOpenIntents()) > 0 {
		if _, err := closeIntents.Call(ctx, s.config.Endpoint, group.GetStatus().Leader.Node(), &shardrpc.RouteRequest{Shard: group.ID()}); err != nil {
			return 0, err
		}
		return readIndexAcrossElection(ctx, group)
	}
	// An intent that was open at readIndex may have been closed since.
	return max(readIndex, group.GetStateMachine().(*stateMachine).decisionIndex.Load()), nil
}

// runDecisions starts the recovery of each open intent while this replica leads its shard.
func (s *Service) runDecisions(ctx context.Context, group *multiraft.Group) {
	if group.ID() == cluster.ControlGroup {
		return
	}
	table := getIntentTable(group)
	var recoveries sync.WaitGroup
	defer recoveries.Wait()
	// recoveringIDs is the set of object.IntentID with a goroutine in recoveries.
	var recoveringIDs sync.Map
	for status := waitForLeadership(ctx, group); status != nil; status = waitForLeadership(ctx, group) {
		for _, intent := range table.listOpenIntents() {
			if _, isRecovering := recoveringIDs.LoadOrStore(intent.GetID(), true); !isRecovering {
				recoveries.Go(func() {
					defer async.Signal(table.opened)
					defer recoveringIDs.Delete(intent.GetID())
					s.recoverIntent(ctx, group, intent)
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-status.Changed:
		case <-table.opened:
		}
	}
}

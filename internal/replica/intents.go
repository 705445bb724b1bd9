package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/transport"
)

// maxIntentAge is the age at which an intent gets an entry for its decision alone. If its receipts have not arrived by
// then, it is aborted, and they commit the Put as an ordinary command.
const maxIntentAge = 500 * time.Millisecond

// closeIntents is served by the leader. It answers once every intent that may have been acknowledged before the call is closed.
var closeIntents = peer.Method[RouteRequest, peer.Empty]{Name: "shard.close-intents", Class: transport.ClassMetadata}

const (
	// diskChangeMethod is a one-way message without a payload: the sender has a new DiskSetID.
	diskChangeMethod     = "shard.disk-change"
	diskSetCheckInterval = 2 * time.Second
)

func getIntentTable(group *multiraft.Group) *intentTable {
	return group.GetStateMachine().(*stateMachine).intents
}

func getLedger(group *multiraft.Group) *receiptLedger {
	return group.GetStateMachine().(*stateMachine).ledger
}

// witnessReceipt returns the ID of the ledger that has recorded the receipt for a durable body, or zero.
func (s *Service) witnessReceipt(group *multiraft.Group, reference chunk.Reference) uint64 {
	ledger := getLedger(group)
	if !ledger.witnessReceipt(reference.ID) {
		return 0
	}
	// A copy that arrives after its reference would stay in the ledger until its epoch closes.
	if _, isReferenced, _ := shard.GetChunk(s.config.Metadata, group.ID(), reference.ID); isReferenced {
		ledger.forgetChunks([]chunk.Reference{reference}, 0)
	}
	return ledger.id
}

func (s *Service) handleProposeIntent(ctx context.Context, _ cluster.NodeID, request *ProposeRequest) (*ProposeResponse, error) {
	group, status := s.getShard(request.Shard)
	if group == nil || !status.IsLeader || request.Command == nil || !request.Command.CanBeIntent() || s.getActiveVersion(group) < cluster.Version2 ||
		!getShardState(group).IsEpochOpen(request.Command.Epoch) || s.lacksSpace(status.Membership, request) {
		return &ProposeResponse{Refusal: RefusalNoIntent}, nil
	}
	table, command := getIntentTable(group), *request.Command
	var owned *ownedIntent
	if now, err := s.waitForShardTime(ctx, group); err == nil {
		now.stampCommand(&command)
		// The recovery of the intent might have to wait for a witness that is down.
		owned = table.addIntent(&command, status.Membership, func(node cluster.NodeID) bool {
			return node == s.config.Endpoint.Node() || !s.config.Endpoint.IsSuspected(node)
		})
	}
	if owned == nil {
		return &ProposeResponse{Refusal: RefusalNoIntent}, nil
	}
	// After an error, outcome is zero and the intent is aborted.
	applied, _ := s.proposeWithDecisions(ctx, group, command)
	outcome, _ := applied.(intentOutcome)
	if outcome.prediction != nil {
		select {
		case <-ctx.Done():
		case <-group.Context().Done():
		case <-status.Changed:
		case <-owned.wakeup:
		}
	}
	s.config.Repair.RecordClientRequest()
	result := table.decideIntent(owned, outcome, func() cluster.Membership { return group.GetStatus().Membership })
	return &ProposeResponse{Route: buildRoute(group), Result: result}, nil
}

// forgetLedgers runs when node may have restarted. A witness that has ended can neither give a receipt nor deny one.
func (s *Service) forgetLedgers(node cluster.NodeID) {
	for _, group := range s.config.Host.ListGroups() {
		if group.ID() != cluster.ControlGroup {
			getIntentTable(group).forgetLedger(node)
		}
	}
}

// runDiskChangeReports makes the leaders forget this node's witnesses when its disks change, because recovery cannot
// count an absence under an obsolete DiskSetID. Safety does not depend on the message.
func (s *Service) runDiskChangeReports(ctx context.Context) {
	for previous := s.config.Bodies.GetDiskSetID(); async.WaitForTick(ctx, diskSetCheckInterval); {
		current, clusterMap := s.config.Bodies.GetDiskSetID(), s.config.Control.GetMap()
		if current != previous && clusterMap != nil && clusterMap.ClusterVersion >= cluster.Version2 {
			previous = current
			s.forgetLedgers(s.config.Endpoint.Node())
			s.sendToPossibleLeaders(diskChangeMethod, nil)
		}
	}
}

func (s *Service) receiveReceipts(_ cluster.NodeID, receipts *IntentReceipts) {
	if group, status := s.getShard(receipts.Shard); group != nil && status.IsLeader {
		getIntentTable(group).addReceipts(receipts)
	}
}

// proposeWithDecisions appends command to the log, with the unsent decisions and those of the owned intents that
// conflict with it. The entry has the highest version that this node knows to be active.
func (s *Service) proposeWithDecisions(ctx context.Context, group *multiraft.Group, command object.Command) (any, error) {
	command.Decisions = slices.Concat(command.Decisions, getIntentTable(group).takeDecisions(func(owned *ownedIntent) bool {
		return owned.command.Intent != command.Intent && shard.IsConflicting(owned.command, &command)
	}))
	return group.Propose(ctx, object.EncodeEntry(&command, s.getActiveVersion(group)))
}

// commitDecisions appends an entry that carries only decisions.
func (s *Service) commitDecisions(ctx context.Context, group *multiraft.Group, decisions ...object.Decision) error {
	_, err := s.proposeWithDecisions(ctx, group, object.Command{DecideIntents: &object.DecideIntents{}, Decisions: decisions})
	return err
}

// proposeCommand commits command, which is no intent, after the intents that conflict with it.
func (s *Service) proposeCommand(ctx context.Context, group *multiraft.Group, command *object.Command) (*object.Result, error) {
	for {
		outcome, err := s.proposeWithDecisions(ctx, group, *command)
		if err != nil {
			return nil, err
		}
		if result := outcome.(*object.Result); !errors.Is(result.Error.AsError(), object.ErrIntentOpen) {
			return result, nil
		}
		// The next proposal aborts the other conflicting intents.
		conflicting, _ := getIntentTable(group).listPossiblyAcknowledged(func(intent *shard.OpenIntent) bool {
			return shard.IsConflicting(&intent.Command, command)
		})
		if err := waitUntilClosed(ctx, group, conflicting); err != nil {
			return nil, err
		}
	}
}

// runQuery answers query on a leader that has applied an entry of its term. The result includes every acknowledged intent.
func (s *Service) runQuery(ctx context.Context, group *multiraft.Group, query *object.Query) (*object.QueryResult, error) {
	intents, prediction := getIntentTable(group).listPossiblyAcknowledged(func(intent *shard.OpenIntent) bool { return intent.IsVisibleTo(query) })
	if prediction != nil && len(intents) == 1 && shard.CanQueryPrediction(query) {
		return shard.QueryPrediction(s.newQueryReader(group), group.ID(), query, prediction)
	}
	if err := waitUntilClosed(ctx, group, intents); err != nil {
		return nil, err
	}
	return shard.Query(s.newQueryReader(group), group.ID(), query)
}

// waitUntilClosed demands the decisions of intents. It returns multiraft.ErrNotLeader if the replica cannot make them.
func waitUntilClosed(ctx context.Context, group *multiraft.Group, intents []*shard.OpenIntent) error {
	if len(intents) == 0 {
		return nil
	}
	table := getIntentTable(group)
	async.Signal(table.demand)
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

func (s *Service) handleCloseIntents(ctx context.Context, _ cluster.NodeID, request *RouteRequest) (*peer.Empty, error) {
	group, status := s.getShard(request.Shard)
	if group == nil || !status.IsLeader {
		return nil, multiraft.ErrNotLeader
	}
	if _, err := group.ReadIndex(ctx); err != nil {
		return nil, err
	}
	intents, _ := getIntentTable(group).listPossiblyAcknowledged(func(*shard.OpenIntent) bool { return true })
	return nil, waitUntilClosed(ctx, group, intents)
}

// extendReadIndex takes the result of a ReadIndex on any member of a shard. It returns an applied index up to which
// every write that was acknowledged before that ReadIndex has its reference.
func (s *Service) extendReadIndex(ctx context.Context, group *multiraft.Group, readIndex uint64) (uint64, error) {
	if len(getIntentTable(group).listOpenIntents()) > 0 {
		if _, err := closeIntents.Call(ctx, s.config.Endpoint, group.GetStatus().Leader.Node(), &RouteRequest{Shard: group.ID()}); err != nil {
			return 0, err
		}
		return readIndexAcrossElection(ctx, group)
	}
	// An intent that was open at readIndex may have been closed since.
	return max(readIndex, group.GetStateMachine().(*stateMachine).decisionIndex.Load()), nil
}

// runDecisions proposes the decisions that no other entry has carried in time, and starts the recovery of inherited
// intents, while this replica leads its shard.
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
			if table.isOwned(intent.GetID()) {
				continue
			}
			if _, isRecovering := recoveringIDs.LoadOrStore(intent.GetID(), true); !isRecovering {
				recoveries.Go(func() {
					defer async.Signal(table.opened)
					defer recoveringIDs.Delete(intent.GetID())
					s.recoverIntent(ctx, group, intent)
				})
			}
		}
		// A busy leader wakes up once in maxIntentAge, not for each intent.
		opened, due := table.opened, (<-chan time.Time)(nil)
		if startTime := table.getOldestStartTime(); !startTime.IsZero() {
			remaining := maxIntentAge - time.Since(startTime)
			if remaining <= 0 {
				s.flushDecisions(ctx, group)
				continue
			}
			opened, due = nil, time.After(remaining)
		}
		select {
		case <-ctx.Done():
		case <-status.Changed:
		case <-opened:
		case <-due:
		case <-table.demand:
			s.flushDecisions(ctx, group)
		}
	}
}

func (s *Service) flushDecisions(ctx context.Context, group *multiraft.Group) {
	table := getIntentTable(group)
	decisions := table.takeDecisions(func(owned *ownedIntent) bool { return owned.isDecided || time.Since(owned.startTime) >= maxIntentAge })
	if len(decisions) == 0 {
		return
	}
	if s.commitDecisions(ctx, group, decisions...) == nil {
		table.disownIntents(decisions)
	} else if async.Sleep(ctx, minStepInterval) {
		async.Signal(table.demand)
	}
}

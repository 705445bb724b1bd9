package multiraft

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A group has a goroutine only while it has work. It takes one from the host's queue, and has at most one at a time.

// maxInboxLength bounds a group's queued peer messages (dropped on overflow), proposals and reads (refused).
const maxInboxLength = 8192

// inbox is the work that other goroutines have queued for a group.
type inbox struct {
	messages, storageResponses []*raftpb.Message
	proposals                  []*proposal
	reads                      []*readRequest
	tasks                      []func()
	// notice is the latest commit index from a nodeHeartbeat, or zero.
	notice groupPosition
	// unmatchedNodes have asked for a Raft heartbeat.
	unmatchedNodes                []cluster.NodeID
	isTickDue, isElectionTimerDue bool
	hasWork                       bool
}

// summary is the state of a replica after its latest round of work, for decisions that must not cost another round.
type summary struct {
	// leader is zero during an election and during a follower's start-up check, and then no other field is valid.
	leader       cluster.ReplicaID
	term, commit uint64
	last         EntryID
	// isQuiescent means that the replica needs no tick and no Raft heartbeat.
	isQuiescent bool
	// defersStorage means that the end of a log write can neither commit nor apply an entry.
	defersStorage bool
	// defersAcknowledgements means that the replica leads, and that acknowledging a committed entry makes it send nothing.
	defersAcknowledgements bool
	// members are a leader's other members. laggingMembers are those that a quiescent leader is probing or has no
	// acknowledgement from. Both are immutable.
	members, laggingMembers []cluster.ReplicaID
}

// getSummary also reports whether the group is running, and so may have left that state.
func (g *Group) getSummary() (_ summary, isRunning bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.summary, g.isRunning
}

func (g *Group) computeSummary() summary {
	status, state := g.status.Load(), &g.storage.state
	if status.Leader == 0 || !status.IsLeader && (g.check != nil || g.isRemoved) {
		return summary{}
	}
	isApplied := g.storage.applied.Index == state.Commit
	s := summary{leader: status.Leader, term: state.Term, commit: state.Commit, last: state.Last, isQuiescent: g.reads.isEmpty(), defersStorage: isApplied}
	if !status.IsLeader {
		return s
	}
	s.members = g.listOtherMembers()
	s.isQuiescent = s.isQuiescent && g.storage.applied == state.Last && state.Last.Term == state.Term &&
		!g.election.isTransferring && len(g.restartedVoters) == 0 && g.check == nil && !g.isRemoved
	s.defersStorage = isApplied && len(g.storage.membership.Voters) > 1
	s.defersAcknowledgements = !g.election.isTransferring
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(g.replica) {
			return
		}
		isReplicating := progress.State == tracker.StateReplicate && !progress.IsPaused()
		s.defersStorage = s.defersStorage && progress.Match <= state.Commit
		s.defersAcknowledgements = s.defersAcknowledgements && isReplicating && progress.Next > state.Last.Index
		if s.isQuiescent && (!isReplicating || progress.Match < state.Last.Index) {
			s.laggingMembers = append(s.laggingMembers, cluster.ReplicaID(id))
		}
	})
	return s
}

// listOtherMembers returns a slice that the caller must not modify.
func (g *Group) listOtherMembers() []cluster.ReplicaID {
	if membership := &g.storage.membership; g.otherMembersGeneration != membership.Generation {
		g.otherMembers = slices.DeleteFunc(membership.ListMembers(), func(member cluster.ReplicaID) bool { return member == g.replica })
		g.otherMembersGeneration = membership.Generation
	}
	return g.otherMembers
}

// start runs a group that loadGroup has returned.
func (g *Group) start() {
	g.tasks.Add(1)
	context.AfterFunc(g.ctx, func() { g.enqueue(func(*inbox) {}) })
	g.host.workers.Go(g.runFunction)
}

// enqueue makes the group run after add has changed its inbox.
func (g *Group) enqueue(add func(*inbox)) {
	g.enqueueIfUrgent(func(in *inbox, _ *summary) bool {
		add(in)
		return true
	})
}

// enqueueIfUrgent is enqueue, but leaves the work to a later round if the group is not running and add returns false.
func (g *Group) enqueueIfUrgent(add func(*inbox, *summary) (isUrgent bool)) {
	g.mutex.Lock()
	g.inbox.hasWork = true
	shouldRun := add(&g.inbox, &g.summary) && !g.isRunning
	g.isRunning = g.isRunning || shouldRun
	g.mutex.Unlock()
	if shouldRun {
		g.host.workers.Go(g.runFunction)
	}
}

// runDeferredWork makes the group run if enqueueIfUrgent has left it any work.
func (g *Group) runDeferredWork() {
	g.mutex.Lock()
	hasWork := g.inbox.hasWork
	g.mutex.Unlock()
	if hasWork {
		g.enqueue(func(*inbox) {})
	}
}

func (g *Group) deliver(message *raftpb.Message) {
	g.enqueueIfUrgent(func(in *inbox, s *summary) bool {
		in.messages, _ = appendBounded(in.messages, message)
		return !s.defersAcknowledgements || !isAcknowledgement(message) || message.GetTerm() != s.term || message.GetIndex() > s.commit
	})
}

func (g *Group) deliverStorageResponses(responses []*raftpb.Message) {
	g.enqueueIfUrgent(func(in *inbox, s *summary) bool {
		in.storageResponses = append(in.storageResponses, responses...)
		return !s.defersStorage
	})
}

func appendBounded[T any](queue []T, item T) (_ []T, isAdded bool) {
	if len(queue) >= maxInboxLength {
		return queue, false
	}
	return append(queue, item), true
}

// post runs task on the group's goroutine.
func (g *Group) post(task func()) { g.enqueue(func(in *inbox) { in.tasks = append(in.tasks, task) }) }

// callInGroup runs task on the group's goroutine and returns its result.
func callInGroup[T any](ctx context.Context, g *Group, task func() T) (T, error) {
	result := make(chan T, 1)
	g.post(func() { result <- task() })
	return awaitResult(ctx, g, result)
}

func awaitResult[T any](ctx context.Context, g *Group, result <-chan T) (value T, err error) {
	select {
	case value = <-result:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-g.ctx.Done():
		return value, ErrStopped
	}
}

// run returns when the inbox is empty. If the group has stopped or the goroutine exits, isRunning stays set.
func (g *Group) run() {
	isIdle := false
	g.isExecuting.Store(true)
	defer func() {
		if !isIdle {
			g.election.stopTimer()
			close(g.exited)
			g.tasks.Done()
		}
	}()
	if g.raft == nil {
		g.restartRaft()
		g.resumeCheck()
		g.startFirstSum()
	} else {
		g.mutex.Lock()
		g.round, g.inbox = g.inbox, g.round
		g.mutex.Unlock()
	}
	for g.ctx.Err() == nil {
		g.processInbox(&g.round)
		if g.processReady(); g.ctx.Err() != nil {
			return
		}
		g.publishTerm()
		g.startCatchUpRead()
		g.notices.isProbing = false
		summary := g.computeSummary()
		g.mutex.Lock()
		isIdle = !g.inbox.hasWork && g.ctx.Err() == nil
		g.isExecuting.Store(!isIdle)
		g.round, g.inbox, g.summary, g.isRunning = g.inbox, g.round, summary, !isIdle
		g.mutex.Unlock()
		if isIdle {
			return
		}
	}
}

// processInbox handles the queued work and leaves in empty.
func (g *Group) processInbox(in *inbox) {
	for _, response := range in.storageResponses {
		// Raft returns an error only for a replica that is no longer a member.
		_ = g.raft.Step(response)
	}
	for _, message := range in.messages {
		g.stepPeerMessage(message)
	}
	if in.notice.Commit != 0 {
		g.stepNotice(in.notice)
	}
	if in.isTickDue {
		g.tickLeader()
	} else if len(in.unmatchedNodes) > 0 {
		g.sendHeartbeats(in.unmatchedNodes)
	}
	if in.isElectionTimerDue {
		g.processReady()
		g.handleElectionTimer()
	}
	g.propose(in.proposals)
	g.reads.add(in.reads)
	for _, task := range in.tasks {
		// A task sees a storage and a status that reflect every message stepped so far.
		g.processReady()
		task()
	}
	*in = inbox{
		messages: resetSlice(in.messages), storageResponses: resetSlice(in.storageResponses),
		proposals: resetSlice(in.proposals), reads: resetSlice(in.reads),
	}
}

func resetSlice[T any](items []T) []T {
	clear(items)
	return items[:0]
}

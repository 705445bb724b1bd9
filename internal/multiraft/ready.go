package multiraft

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// processReady performs the I/O that Raft asks for until it asks for none.
func (g *Group) processReady() {
	for g.requestReadIndex(); g.raft.HasReady() && g.ctx.Err() == nil; g.requestReadIndex() {
		ready := g.raft.Ready()
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			switch {
			case message.GetType() == raftpb.MsgVote:
				// The append with the candidate's term follows in this Ready. Raft would let the candidate win before
				// that is durable, and so lead the term again after a crash.
				voteRequests = append(voteRequests, message)
			case message.GetTo() == raft.LocalAppendThread:
				message.Responses = append(message.Responses, voteRequests...)
				g.handleAppend(message)
			case message.GetTo() == raft.LocalApplyThread:
				g.applyCommitted(message.GetEntries())
				g.deliverResponses(message.GetResponses())
			default:
				g.sendMessage(message)
			}
		}
		if ready.SoftState != nil {
			g.handleRoleChange(ready.SoftState)
		}
		g.publishTerm()
		g.reads.confirm(ready.ReadStates)
		g.reads.release(g.storage.applied.Index)
	}
}

func (g *Group) sendMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgSnap {
		g.queueSnapshotTransfer(cluster.ReplicaID(message.GetTo()), isAwaitingSnapshot)
	} else if !g.deferNotice(message) {
		g.transmit(message)
	}
}

func (g *Group) transmit(message *raftpb.Message) {
	var isQueued bool
	if g.scratch, isQueued = g.host.send(g.id, message, g.scratch); !isQueued {
		g.raft.ReportUnreachable(message.GetTo())
	}
}

func (g *Group) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == uint64(g.replica) {
			_ = g.raft.Step(response)
		} else {
			g.sendMessage(response)
		}
	}
}

// handleAppend updates storage and queues the write. The responses wait for it and for all earlier writes.
func (g *Group) handleAppend(message *raftpb.Message) {
	state := &g.storage.state
	isSyncRequired := len(message.GetEntries()) > 0 || message.GetSnapshot() != nil
	if message.Term != nil {
		isSyncRequired = isSyncRequired || message.GetTerm() != state.Term || message.GetVote() != state.Vote
		if message.GetTerm() != state.Term {
			g.handleTermChange()
		}
		if message.GetVote() != state.Vote && message.GetVote() != raft.None {
			g.scheduleCampaign(voteTimeout)
		}
		state.Term, state.Vote, state.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	if snapshot := message.GetSnapshot(); snapshot != nil && !g.installSnapshot(snapshot) {
		return
	}
	g.storage.append(message.GetEntries())
	g.addEntryDigests(message.GetResponses())
	write := logWrite{group: g, entries: message.GetEntries(), responses: message.GetResponses()}
	if isSyncRequired {
		write.state, write.isCheckEnded = new(*state), g.endCheckIfCaughtUp()
	} else if g.pendingWriteCount.Load() == 0 {
		g.deliverResponses(write.responses)
		return
	}
	g.host.writer.submit(write)
}

// applyEntries applies committed entries in one unsynced batch. After a crash the log replays them.
func (g *Group) applyEntries(entries []*raftpb.Entry) {
	batch := g.host.config.Metadata.NewIndexedBatch()
	defer batch.Close()
	previousGeneration := g.storage.membership.Generation
	g.beginDigestBatch(batch)
	hasEpochRecord := false
	for _, entry := range entries {
		previousEpoch := g.getEpoch()
		g.host.requireNoError(g.applyEntry(batch, entry))
		hasEpochRecord = g.recordEpoch(entry, previousEpoch) || hasEpochRecord
	}
	g.host.requireNoError(g.finishDigestBatch(batch))
	g.host.requireNoError(g.storage.recordWeights(entries))
	g.host.requireNoError(g.recordTerms(batch, entries, hasEpochRecord))
	g.storage.applied = getEntryID(entries[len(entries)-1])
	g.host.requireNoError(setRow(batch, g.id, rowApplied, &g.storage.applied))
	g.host.requireNoError(g.truncateLog(batch))
	g.host.requireNoError(batch.Commit(pebble.NoSync))
	g.machine.NotifyCommitted()
	g.appliedIndex.Store(g.storage.applied.Index)
	if g.storage.membership.Generation != previousGeneration {
		g.updateStatus(func(status *Status) { status.Membership = g.storage.membership })
		g.comparedSenders = nil
		g.sendNotices()
		g.registerWithMembers()
	} else if isCheckpoint(entries[len(entries)-1]) {
		g.sendNotices()
	}
	g.proposals.notifyApplied()
	g.storage.evictAppliedEntries()
}

func (g *Group) applyEntry(batch *pebble.Batch, entry *raftpb.Entry) error {
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		return g.applyMembershipEntry(batch, data)
	}
	if len(data) == 0 {
		return nil
	}
	if isCheckpoint(entry) {
		g.proposals.recordOutcome(binary.BigEndian.Uint64(data), outcome{result: Checkpoint{entry.GetIndex(), g.storage.membership}})
		return nil
	}
	if len(data) < proposalIDSize {
		return fmt.Errorf("group %s: entry %d has %d bytes and no proposal ID", g.id, entry.GetIndex(), len(data))
	}
	result, err := g.machine.Apply(batch, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Membership: g.storage.membership, Data: data[proposalIDSize:]})
	if err != nil {
		return fmt.Errorf("group %s: apply entry %d: %w", g.id, entry.GetIndex(), err)
	}
	g.proposals.recordOutcome(binary.BigEndian.Uint64(data), outcome{result: result})
	return nil
}

func (g *Group) handleRoleChange(state *raft.SoftState) {
	leader, isLeader := cluster.ReplicaID(state.Lead), state.RaftState == raft.StateLeader
	if previous := g.status.Load(); previous.Leader != leader || previous.IsLeader != isLeader {
		g.updateStatus(func(status *Status) {
			status.Leader, status.IsLeader, status.Term, status.LeaderChangeTime = leader, isLeader, g.storage.state.Term, time.Now()
		})
		g.proposals.failAll()
		g.reads.failUnconfirmed()
	}
	g.resetElectionTimer(state)
}

// handleTermChange fails the requests of the previous term, which Raft may have dropped.
func (g *Group) handleTermChange() {
	g.withdrawTerm()
	clear(g.restartedVoters)
	g.proposals.failAll()
	g.reads.failUnconfirmed()
}

package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/network/transport"
)

// proposalIDSize is the length of the random prefix that matches an applied entry to its proposer.
const proposalIDSize = 8

type outcome struct {
	result any
	err    error
}

type proposal struct {
	ctx     context.Context
	id      uint64
	entry   *raftpb.Entry
	outcome outcome
	done    chan outcome
}

// proposalTable tracks the proposals of the current leadership. Raft's limit on uncommitted bytes bounds it.
type proposalTable struct {
	pending map[uint64]*proposal
	// applied are the proposals whose batch is not visible yet.
	applied []*proposal
}

// Propose appends data to the log and returns the result of applying it. After ErrNotLeader or
// transport.ErrOverloaded nothing was proposed. After any other error the outcome is unknown.
func (g *Group) Propose(ctx context.Context, data []byte) (result any, err error) {
	id := rand.Uint64()
	payload := append(binary.BigEndian.AppendUint64(make([]byte, 0, proposalIDSize+len(data)), id), data...)
	return g.submitProposal(ctx, id, &raftpb.Entry{Data: payload})
}

func (g *Group) submitProposal(ctx context.Context, id uint64, entry *raftpb.Entry) (any, error) {
	submitted := &proposal{ctx: ctx, id: id, entry: entry, done: make(chan outcome, 1)}
	var isAdded bool
	g.enqueue(func(in *inbox) { in.proposals, isAdded = appendBounded(in.proposals, submitted) })
	if !isAdded {
		return nil, fmt.Errorf("group %s has %d queued proposals: %w", g.id, maxInboxLength, transport.ErrOverloaded)
	}
	received, err := awaitResult(ctx, g, submitted.done)
	if err != nil {
		return nil, err
	}
	return received.result, received.err
}

// propose steps all proposals as one message, so that each follower receives one append.
func (g *Group) propose(proposals []*proposal) {
	var entries []*raftpb.Entry
	accepted := proposals[:0]
	for _, candidate := range proposals {
		if candidate.ctx.Err() == nil {
			accepted, entries = append(accepted, candidate), append(entries, candidate.entry)
		}
	}
	if len(entries) == 0 {
		return
	}
	err := g.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.replica)), Entries: entries})
	if err != nil {
		err = ErrNotLeader
		if status := g.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None {
			err = fmt.Errorf("group %s has too many uncommitted bytes: %w", g.id, transport.ErrOverloaded)
		}
	}
	if g.proposals.pending == nil {
		g.proposals.pending = map[uint64]*proposal{}
	}
	for _, candidate := range accepted {
		if err != nil {
			candidate.done <- outcome{err: err}
		} else {
			g.proposals.pending[candidate.id] = candidate
		}
	}
}

func (t *proposalTable) recordOutcome(id uint64, result outcome) {
	if applied := t.pending[id]; applied != nil {
		delete(t.pending, id)
		applied.outcome = result
		t.applied = append(t.applied, applied)
	}
}

func (t *proposalTable) notifyApplied() {
	for _, applied := range t.applied {
		applied.done <- applied.outcome
	}
	t.applied = resetSlice(t.applied)
}

func (t *proposalTable) failAll() {
	for _, pending := range t.pending {
		pending.done <- outcome{err: ErrOutcomeUnknown}
	}
	t.pending = nil
}

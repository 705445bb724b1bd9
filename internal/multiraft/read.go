package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/network/transport"
)

// readRetryInterval is how long a ReadIndex round may stay unanswered before another one starts, since Raft drops
// requests silently. A later answer still counts.
const readRetryInterval = 400 * time.Millisecond

type readRequest struct {
	ctx context.Context
	// round is the first one that started after the read arrived.
	round uint64
	index uint64
	err   error
	done  chan struct{}
}

// readQueue batches reads behind ReadIndex rounds. Any round that starts after a read's arrival confirms it.
type readQueue struct {
	// waiting have no round yet, inFlight are ordered by their round, and confirmed wait for apply.
	waiting, inFlight, confirmed []*readRequest
	// round counts from a random number, so that it is unique across restarts.
	round      uint64
	roundStart time.Time
	// peerRequests has the latest request of each member that arrived before this leader could confirm reads.
	peerRequests []*raftpb.Message
}

// ReadIndex returns once the local state includes every entry that was committed before the call.
// It works on any member, and returns ErrNotLeader if no leader confirms the read.
func (g *Group) ReadIndex(ctx context.Context) (uint64, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	request := &readRequest{ctx: ctx, done: make(chan struct{})}
	var isAdded bool
	g.enqueue(func(in *inbox) { in.reads, isAdded = appendBounded(in.reads, request) })
	if !isAdded {
		return 0, fmt.Errorf("group %s has %d queued reads: %w", g.id, maxInboxLength, transport.ErrOverloaded)
	}
	if _, err := awaitResult(ctx, g, request.done); err != nil {
		return 0, err
	}
	return request.index, request.err
}

// canConfirmReads reports whether this replica leads and has applied an entry of its own term.
// The Raft library omits the second condition for a sole voter.
func (g *Group) canConfirmReads() bool {
	return g.status.Load().IsLeader && g.storage.applied.Term == g.raft.BasicStatus().GetTerm()
}

func (g *Group) requestReadIndex() {
	q := &g.reads
	if len(q.peerRequests) > 0 && g.canConfirmReads() {
		for _, message := range q.peerRequests {
			_ = g.raft.Step(message)
		}
		q.peerRequests = nil
	}
	if len(q.inFlight) > 0 {
		if time.Since(q.roundStart) <= readRetryInterval {
			return
		}
		q.inFlight = slices.DeleteFunc(q.inFlight, isAbandoned)
	}
	if len(q.waiting) == 0 && len(q.inFlight) == 0 {
		return
	}
	if status := g.status.Load(); status.Leader == 0 {
		q.failUnconfirmed()
	} else if !status.IsLeader && status.Membership.Generation > 0 || g.canConfirmReads() {
		// Before the first snapshot, Raft would drop the answer as that of an unknown peer.
		q.startRound()
		g.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, q.round))
	}
}

func (q *readQueue) isEmpty() bool {
	return len(q.waiting)+len(q.inFlight)+len(q.confirmed)+len(q.peerRequests) == 0
}

func (q *readQueue) startRound() {
	if q.round == 0 {
		q.round = rand.Uint64() >> 1
	}
	q.round, q.roundStart = q.round+1, time.Now()
	for _, request := range q.waiting {
		request.round = q.round
	}
	q.inFlight, q.waiting = append(q.inFlight, q.waiting...), resetSlice(q.waiting)
}

func (q *readQueue) deferPeerRequest(message *raftpb.Message) {
	isSameSender := func(other *raftpb.Message) bool { return other.GetFrom() == message.GetFrom() }
	q.peerRequests, _ = appendBounded(slices.DeleteFunc(q.peerRequests, isSameSender), message)
}

func isAbandoned(request *readRequest) bool { return request.ctx.Err() != nil }

func (q *readQueue) add(requests []*readRequest) {
	if len(q.waiting) >= maxInboxLength {
		// A leader that cannot commit in its term starts no round, so nothing else removes these.
		q.waiting = slices.DeleteFunc(q.waiting, isAbandoned)
	}
	q.waiting = append(q.waiting, requests...)
}

func (q *readQueue) confirm(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) != 8 {
			continue
		}
		round := binary.BigEndian.Uint64(state.RequestCtx)
		q.inFlight = slices.DeleteFunc(q.inFlight, func(request *readRequest) bool {
			isConfirmed := request.round <= round && round <= q.round
			if isConfirmed {
				request.index, q.confirmed = state.Index, append(q.confirmed, request)
			}
			return isConfirmed
		})
	}
}

func (q *readQueue) release(appliedIndex uint64) {
	q.confirmed = slices.DeleteFunc(q.confirmed, func(request *readRequest) bool {
		if request.index > appliedIndex {
			return isAbandoned(request)
		}
		close(request.done)
		return true
	})
}

func (q *readQueue) failUnconfirmed() {
	for _, request := range append(q.waiting, q.inFlight...) {
		request.err = ErrNotLeader
		close(request.done)
	}
	q.waiting, q.inFlight, q.peerRequests = nil, nil, nil
}

package gateway

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/transport"
)

// intentCall is a ProposeIntent that runs beside the copies of its chunk.
type intentCall struct {
	node    cluster.NodeID
	store   *bodyStore
	chunkID chunk.ID
	cancel  context.CancelFunc
	// response and err are valid once finished is closed.
	finished chan struct{}
	response *replica.ProposeResponse
	err      error
}

// canUseIntent reports whether the upload, whose last chunk is not in u.content yet, has the form of an intent.
func (u *upload) canUseIntent() bool {
	return u.command.Put != nil && u.content.Attempt == 0 && len(u.content.Chunks) == 0 && u.gateway.GetMap().ClusterVersion >= cluster.Version2
}

// startIntent sets m.intent to a call for the chunk of store, if the leader is known and directly reachable.
func (m *mutation) startIntent(ctx context.Context, store *bodyStore) {
	leader, relay := m.shard.selectPath()
	if leader == 0 || relay != 0 {
		return
	}
	g, reference := m.shard.gateway, store.stored.Reference
	request := m.newRequest()
	request.Command = new(*m.command)
	request.Command.Epoch, request.Command.Put = reference.ID.Epoch(), new(*m.command.Put)
	request.Command.Put.Content.Chunks = []chunk.Stored{{Reference: reference}}
	call := &intentCall{node: leader, store: store, chunkID: reference.ID, finished: make(chan struct{})}
	ctx, call.cancel = context.WithCancel(ctx)
	m.intent = call
	g.tasks.start(func() {
		defer close(call.finished)
		call.response, call.err = replica.ProposeIntent.Call(ctx, g.endpoint, leader, request)
	})
}

// finishIntent passes the receipts of the finished store to m.intent, unless leader has replaced its node.
// It returns nil if the command must still be proposed.
func (m *mutation) finishIntent(ctx context.Context, leader cluster.NodeID) *replica.ProposeResponse {
	g, call := m.shard.gateway, m.intent
	m.intent = nil
	if leader == call.node {
		// A leader that has declined the intent learns the ledgers from this message too.
		replica.ReportReceipts.Send(g.endpoint, leader, &replica.IntentReceipts{Shard: m.shard.id, ID: call.chunkID, Witnesses: call.store.witnesses})
	} else {
		call.cancel()
	}
	select {
	case <-call.finished:
	case <-ctx.Done():
		call.cancel()
		<-call.finished
	}
	switch {
	case call.err != nil:
		m.hasUnknownOutcome = !errors.Is(call.err, transport.ErrUnreachable)
	case call.response.Result != nil:
		g.metrics.parallelCommits.Inc()
		return call.response
	default:
		m.hasUnknownOutcome = call.response.Refusal == replica.RefusalNone
	}
	if m.hasUnknownOutcome {
		m.command.Epoch = call.chunkID.Epoch()
	}
	return nil
}

// cancelIntent returns cause once the intent can no longer take effect, or its result if it has. It uses up the
// request ID with a command that does nothing and that a full shard accepts.
func (m *mutation) cancelIntent(ctx context.Context, cause error) (*object.Result, error) {
	put := m.command
	command := &object.Command{RequestID: put.RequestID, Epoch: m.intent.chunkID.Epoch(), Bucket: put.Bucket, Key: put.Key, AbortAttempt: &object.AbortAttempt{}}
	result, err := (&mutation{shard: m.shard, command: command, hasUnknownOutcome: true}).commit(ctx)
	if err != nil || result.ModifiedUnixMilli != 0 {
		return result, err
	}
	return nil, cause
}

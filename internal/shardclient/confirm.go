package shardclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// A witness that takes longer than MinWitnessTimeout plus LatencyFactor round trips is not waited for.
const MinWitnessTimeout = 10 * time.Millisecond

var errWitnessTimeout = errors.New("witness timed out")

// confirmation asks other voters for their terms while the leader runs a query. That replaces the leader's
// ReadIndex round, so a read takes one round trip. multiraft.TermView has the argument.
type confirmation struct {
	// localAnswer is zero unless this node is a witness. calls go to the other witnesses.
	localAnswer shardrpc.TermResponse
	calls       []transport.PendingCall
	endpoint    *peer.Endpoint
	timeout     time.Duration
}

// startConfirmation asks the nearest voters that make a quorum with leader. It returns nil if there are too few.
// The caller runs abandonCalls.
func (s *Router) startConfirmation(ctx context.Context, leader cluster.NodeID) *confirmation {
	c, membership := s.client, s.GetLikelyMembership()
	quorum := append(make([]cluster.ReplicaID, 0, 4), membership.FindMember(leader))
	for _, node := range s.RankSources(nil, 0) {
		member := membership.FindMember(node)
		if node != leader && membership.IsVoter(member) && !membership.HasQuorum(quorum) {
			quorum = append(quorum, member)
		}
	}
	if !membership.HasQuorum(quorum) {
		return nil
	}
	started, request := &confirmation{endpoint: c.endpoint}, &shardrpc.RouteRequest{Shard: s.id}
	for _, witness := range quorum[1:] {
		if node := witness.Node(); node != c.endpoint.Node() {
			started.timeout = max(started.timeout, MinWitnessTimeout+LatencyFactor*c.endpoint.GetRoundTripTime(node))
			started.calls = append(started.calls, shardrpc.GetTerm.StartCall(ctx, c.endpoint, node, request))
		} else if answer, err := shardrpc.GetTerm.Call(ctx, c.endpoint, node, request); err == nil {
			started.localAnswer = *answer
		}
	}
	return started
}

// abandonCalls ends the calls that isConfirmed has not waited for. c may be nil.
func (c *confirmation) abandonCalls() {
	for ; c != nil && len(c.calls) > 0; c.calls = c.calls[1:] {
		c.calls[0].Abandon()
	}
}

// isConfirmed reports whether leader, which sent response, and the witnesses in its term are a quorum.
func (c *confirmation) isConfirmed(ctx context.Context, leader cluster.NodeID, response *shardrpc.QueryResponse) bool {
	membership := response.Route.Membership
	quorum := append(make([]cluster.ReplicaID, 0, 4), membership.FindMember(leader))
	addAnswer := func(answer *shardrpc.TermResponse) {
		if answer.Term == response.UnconfirmedTerm {
			quorum = append(quorum, answer.Replica)
		}
	}
	addAnswer(&c.localAnswer)
	if slices.ContainsFunc(c.calls, func(call transport.PendingCall) bool { return !call.IsDone() }) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, c.timeout, errWitnessTimeout)
		defer cancel()
	}
	for ; len(c.calls) > 0; c.calls = c.calls[1:] {
		if answer, err := shardrpc.GetTerm.WaitForCall(ctx, &c.calls[0]); err == nil {
			addAnswer(answer)
		} else if errors.Is(context.Cause(ctx), errWitnessTimeout) {
			c.endpoint.ExamineNode(c.calls[0].Node())
		}
	}
	return membership.HasQuorum(quorum)
}

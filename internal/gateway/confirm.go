package gateway

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/replica"
)

// A witness that takes longer than minWitnessTimeout plus hedgeFactor round trips is not waited for.
const minWitnessTimeout = 10 * time.Millisecond

// confirmation asks other voters for their terms while the leader runs a query. That replaces the leader's
// ReadIndex round, so a read takes one round trip. multiraft.TermView has the argument.
type confirmation struct {
	answers   chan replica.TermResponse
	witnesses []cluster.ReplicaID
	endpoint  *peer.Endpoint
	timeout   time.Duration
}

// startConfirmation asks the nearest voters that make a quorum with leader. It returns nil if there are too few.
// The calls end with ctx.
func (s *shardRouter) startConfirmation(ctx context.Context, leader cluster.NodeID) *confirmation {
	g, membership := s.gateway, s.getLikelyMembership()
	quorum := append(make([]cluster.ReplicaID, 0, 4), membership.FindMember(leader))
	for _, node := range g.rankSources(s, nil, 0) {
		member := membership.FindMember(node)
		if node != leader && membership.IsVoter(member) && !membership.HasQuorum(quorum) {
			quorum = append(quorum, member)
		}
	}
	if !membership.HasQuorum(quorum) {
		return nil
	}
	witnesses := quorum[1:]
	c := &confirmation{answers: make(chan replica.TermResponse, len(witnesses)), witnesses: witnesses, endpoint: g.endpoint}
	for _, witness := range witnesses {
		node := witness.Node()
		fetchTerm := func() {
			response, err := replica.GetTerm.Call(ctx, g.endpoint, node, &replica.RouteRequest{Shard: s.id})
			if err != nil {
				response = &replica.TermResponse{}
			}
			c.answers <- *response
		}
		if node == g.endpoint.Node() {
			fetchTerm()
		} else {
			c.timeout = max(c.timeout, minWitnessTimeout+hedgeFactor*g.endpoint.GetRoundTripTime(node))
			g.tasks.start(fetchTerm)
		}
	}
	return c
}

// isConfirmed reports whether leader, which sent response, and the witnesses in its term are a quorum.
func (c *confirmation) isConfirmed(leader cluster.NodeID, response *replica.QueryResponse) bool {
	membership := response.Route.Membership
	quorum := append(make([]cluster.ReplicaID, 0, 4), membership.FindMember(leader))
	var timeout <-chan time.Time
	for range c.witnesses {
		if timeout == nil && len(c.answers) == 0 {
			timeout = time.After(c.timeout)
		}
		select {
		case answer := <-c.answers:
			if answer.Term == response.UnconfirmedTerm {
				quorum = append(quorum, answer.Replica)
			}
		case <-timeout:
			for _, witness := range c.witnesses {
				if node := witness.Node(); node != c.endpoint.Node() {
					c.endpoint.ExamineNode(node)
				}
			}
			return false
		}
	}
	return membership.HasQuorum(quorum)
}

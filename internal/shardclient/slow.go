package shardclient

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// IsAvoided reports whether node is another node that is unreachable, slow or stalled, and so the last choice for a request.
func (c *Client) IsAvoided(node cluster.NodeID) bool {
	return node != c.endpoint.Node() && (c.endpoint.IsSuspected(node) || c.endpoint.IsSlow(node) || c.endpoint.IsStalled(node))
}

// needsRelay reports whether leader, which may be zero, is avoided although its followers may still reach it.
func (c *Client) needsRelay(leader cluster.NodeID) bool {
	return leader != 0 && c.IsAvoided(leader) && !c.maps.GetMap().IsGone(leader)
}

// selectPath returns the presumed leader, or zero. If this node avoids that node while the shard's voters still
// follow it, the fault may be in the link to it, and relay is one of those voters. It is a random one, because it may not reach the leader either.
func (s *Router) selectPath() (leader, relay cluster.NodeID) {
	c, route := s.client, s.GetRoute()
	if leader = route.Leader.Node(); c.needsRelay(leader) {
		for _, index := range rand.Perm(len(route.Membership.Voters)) {
			if node := route.Membership.Voters[index].Node(); node != leader && node != c.endpoint.Node() && !c.IsAvoided(node) {
				return leader, node
			}
		}
	}
	return s.GetLeader(), 0
}

// watchCall returns the context for a call to node, after which the caller runs stop. Once the call is late, the
// context ends if node becomes avoided, or if poll, which runs repeatedly, returns true.
func (c *Client) watchCall(ctx context.Context, node cluster.NodeID, poll func(context.Context) (shouldCancel bool)) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	wasAvoided := c.IsAvoided(node)
	watchdog := time.AfterFunc(c.GetLateThreshold(), func() {
		c.tasks.Go(func() {
			defer cancel()
			for c.tasks.Context().Err() == nil && (wasAvoided || !c.IsAvoided(node)) {
				if poll(ctx) || !async.Sleep(ctx, min(c.GetLateThreshold(), MaxBackoff)) {
					return
				}
			}
		})
	})
	return ctx, func() {
		watchdog.Stop()
		cancel()
	}
}

// GetLateThreshold returns the duration from which a call to a leader is late. It rises with the load.
// It also spaces the checks of a late call. Each costs as many messages as a write, which would prolong an overload.
func (c *Client) GetLateThreshold() time.Duration {
	return min(minLateThreshold+LatencyFactor*c.leaderWaits.latency.GetValue(), maxLateThreshold)
}

// ExamineNode makes this node and the shard's members find out whether node is slow, in which case they replace
// it as their leader.
func (s *Router) ExamineNode(node cluster.NodeID) {
	if s.claimExamination(node) {
		s.client.endpoint.ExamineNode(node, s.listHosts(nil)...)
	}
}

// claimExamination limits the rate for each node separately, so that late reads from a follower do not hide a slow leader.
func (s *Router) claimExamination(node cluster.NodeID) bool {
	s.examinationMutex.Lock()
	defer s.examinationMutex.Unlock()
	now, interval := s.client.GetUptime(), max(WatchInterval/2, s.client.GetLateThreshold())
	maps.DeleteFunc(s.examinationTimes, func(_ cluster.NodeID, previous time.Duration) bool { return now-previous >= interval })
	_, isRecent := s.examinationTimes[node]
	if !isRecent {
		s.examinationTimes[node] = now
	}
	return !isRecent
}

// hasOtherLeader reports whether the members have replaced the leader on node, whose connection may stay open.
func (s *Router) hasOtherLeader(ctx context.Context, node cluster.NodeID) bool {
	// While node may be stalled, its followers answer only once they know.
	if s.GetRouteAge() >= max(WatchInterval/2, s.client.GetLateThreshold()) || s.client.IsAvoided(node) || s.client.endpoint.WatchStallCheck(node) != nil {
		s.RefreshRoute(ctx)
	}
	leader := s.GetRoute().Leader
	return leader != 0 && leader.Node() != node
}

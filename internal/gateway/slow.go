package gateway

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// isAvoided reports whether node is another node that is unreachable or slow, and so the last choice for a request.
func (g *Gateway) isAvoided(node cluster.NodeID) bool {
	return node != g.endpoint.Node() && (g.endpoint.IsSuspected(node) || g.endpoint.IsSlow(node))
}

// needsRelay reports whether leader, which may be zero, is avoided although its followers may still reach it.
func (g *Gateway) needsRelay(leader cluster.NodeID) bool {
	return leader != 0 && g.isAvoided(leader) && !g.GetMap().IsGone(leader)
}

// selectPath returns the presumed leader, or zero. If this gateway avoids that node while the shard's voters still
// follow it, the fault may be in the link to it, and relay is one of those voters. It is a random one, because it may not reach the leader either.
func (s *shardRouter) selectPath() (leader, relay cluster.NodeID) {
	g, route := s.gateway, s.getRoute()
	if leader = route.Leader.Node(); g.needsRelay(leader) {
		for _, index := range rand.Perm(len(route.Membership.Voters)) {
			if node := route.Membership.Voters[index].Node(); node != leader && node != g.endpoint.Node() && !g.isAvoided(node) {
				return leader, node
			}
		}
	}
	return s.getLeader(), 0
}

// watchCall returns the context for a call to node, after which the caller runs stop. Once the call is late, the
// context ends if node becomes avoided, or if poll, which runs repeatedly, returns true.
func (g *Gateway) watchCall(ctx context.Context, node cluster.NodeID, poll func(context.Context) (shouldCancel bool)) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	wasAvoided := g.isAvoided(node)
	watchdog := time.AfterFunc(g.getLateThreshold(), func() {
		g.tasks.start(func() {
			defer cancel()
			for g.tasks.ctx.Err() == nil && (wasAvoided || !g.isAvoided(node)) {
				if poll(ctx) || !async.Sleep(ctx, maxBackoff) {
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

// getLateThreshold returns the duration from which a call to a leader is late. It rises with the load.
// It also spaces the checks of a late call. Each costs as many messages as a write, which would prolong an overload.
func (g *Gateway) getLateThreshold() time.Duration {
	return min(transport.MinSlowDelay+hedgeFactor*g.leaderWaits.latency.getValue(), maxLateThreshold)
}

// examineNode makes this gateway and the shard's members find out whether node is slow, in which case they replace
// it as their leader.
func (s *shardRouter) examineNode(node cluster.NodeID) {
	if s.claimExamination(node) {
		s.gateway.endpoint.ExamineNode(node, s.listHosts(nil)...)
	}
}

// claimExamination limits the rate for each node separately, so that late reads from a follower do not hide a slow leader.
func (s *shardRouter) claimExamination(node cluster.NodeID) bool {
	s.examinationMutex.Lock()
	defer s.examinationMutex.Unlock()
	now, interval := s.gateway.getUptime(), max(watchInterval/2, s.gateway.getLateThreshold())
	maps.DeleteFunc(s.examinationTimes, func(_ cluster.NodeID, previous time.Duration) bool { return now-previous >= interval })
	_, isRecent := s.examinationTimes[node]
	if !isRecent {
		s.examinationTimes[node] = now
	}
	return !isRecent
}

// hasOtherLeader reports whether the members have replaced the leader on node, whose connection may stay open.
func (s *shardRouter) hasOtherLeader(ctx context.Context, node cluster.NodeID) bool {
	if s.getRouteAge() >= max(watchInterval/2, s.gateway.getLateThreshold()) || s.gateway.isAvoided(node) {
		s.refreshRoute(ctx)
	}
	leader := s.getRoute().Leader
	return leader != 0 && leader.Node() != node
}

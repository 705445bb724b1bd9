package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// maxRouteAge is the age from which the map predicts a shard's members and leader better than its route does.
	maxRouteAge       = time.Minute
	routeFetchTimeout = 2 * time.Second
	// routeFetchGracePeriod is how long a fetch that has one answer still waits for a confirmed leader.
	routeFetchGracePeriod = 30 * time.Millisecond
)

var errNoLeader = errors.New("no reachable member knows a reachable leader")

// shardRouter caches what is known of one shard's members, leader and epoch. All of it is a hint.
type shardRouter struct {
	gateway *Gateway
	id      cluster.GroupID
	// route is immutable and never nil. Its generation is zero until a member has answered.
	route atomic.Pointer[shardrpc.Route]
	// updateTime, firstFailureTime and lastFailureTime are values of Gateway.getUptime.
	// The failure times span the current run of failed attempts, and are zero after a success.
	updateTime, firstFailureTime, lastFailureTime atomic.Int64
	// lastAnswerTime is the value of Gateway.getUptime when a leader last served a call.
	lastAnswerTime atomic.Int64

	examinationMutex sync.Mutex
	// examinationTimes has the value of Gateway.getUptime at the recent examination of each node.
	examinationTimes map[cluster.NodeID]time.Duration
}

func (g *Gateway) getRouter(shard cluster.GroupID) *shardRouter {
	router, isPresent := g.routers.Load(shard)
	if !isPresent {
		created := &shardRouter{gateway: g, id: shard, examinationTimes: map[cluster.NodeID]time.Duration{}}
		created.route.Store(&shardrpc.Route{})
		router, _ = g.routers.LoadOrStore(shard, created)
	}
	return router.(*shardRouter)
}

func (g *Gateway) locateKey(bucket *cluster.Bucket, key string) *shardRouter {
	return g.getRouter(g.GetMap().LocateKey(bucket, key))
}

func (s *shardRouter) getRoute() *shardrpc.Route { return s.route.Load() }

func (s *shardRouter) getRouteAge() time.Duration {
	return s.gateway.getUptime() - time.Duration(s.updateTime.Load())
}

func (s *shardRouter) isRouteStale() bool {
	return s.getRoute().Membership.Generation == 0 || s.getRouteAge() >= maxRouteAge
}

// updateRoute merges the view of node, which may be nil. The generation and the epoch never decrease, and a
// follower, whose view may be old, displaces no recently known leader.
func (s *shardRouter) updateRoute(node cluster.NodeID, reported *shardrpc.Route) {
	for reported != nil {
		current := s.route.Load()
		if reported.Membership.Generation < current.Membership.Generation {
			return
		}
		merged := *reported
		isSameGeneration := reported.Membership.Generation == current.Membership.Generation
		if isSameGeneration && current.Leader != 0 && current.Leader.Node() != node && reported.Leader.Node() != node && !s.isRouteStale() {
			merged.Leader = current.Leader
		}
		if isSameGeneration && merged.Epoch < current.Epoch {
			merged.Epoch, merged.OldestOpenEpoch = current.Epoch, current.OldestOpenEpoch
		}
		isUnchanged := isSameGeneration && merged.Leader == current.Leader && merged.Epoch == current.Epoch
		if isUnchanged || s.route.CompareAndSwap(current, new(merged)) {
			s.updateTime.Store(int64(s.gateway.getUptime()))
			if current.Membership.Generation == 0 {
				s.gateway.epochSamples.addSample(epochSample{merged.Epoch, s.gateway.getUptime()})
			}
			return
		}
	}
}

// forgetLeader clears the leader if it is on node.
func (s *shardRouter) forgetLeader(node cluster.NodeID) {
	if current := s.route.Load(); current.Leader.Node() == node {
		updated := *current
		updated.Leader = 0
		s.route.CompareAndSwap(current, &updated)
	}
}

// getLeader returns the node to send a request to, or zero.
func (s *shardRouter) getLeader() cluster.NodeID {
	node := s.getRoute().Leader.Node()
	if s.isRouteStale() || node != 0 && s.gateway.GetMap().IsGone(node) {
		node = s.predictLeader(node)
	}
	if node != 0 && s.gateway.isSuspected(node) {
		s.forgetLeader(node)
		return 0
	}
	return node
}

func (g *Gateway) isSuspected(node cluster.NodeID) bool {
	return node != g.endpoint.Node() && g.endpoint.IsSuspected(node)
}

// listHosts returns each node that may host a member once: the known members, extra, then the placement's nodes.
func (s *shardRouter) listHosts(extra []cluster.ReplicaID) []cluster.NodeID {
	clusterMap := s.gateway.GetMap()
	hosts := make([]cluster.NodeID, 0, 4)
	addHost := func(node cluster.NodeID) {
		if !slices.Contains(hosts, node) && !clusterMap.IsGone(node) {
			hosts = append(hosts, node)
		}
	}
	for _, member := range append(s.getRoute().Membership.ListMembers(), extra...) {
		addHost(member.Node())
	}
	for _, node := range clusterMap.GetPlacement(s.id).ListHosts() {
		addHost(node)
	}
	return hosts
}

// refreshRoute asks the shard's hosts for their views. Concurrent calls share the requests.
func (s *shardRouter) refreshRoute(ctx context.Context) {
	_, _ = s.gateway.routeFetches.call(ctx, s.id, func(ctx context.Context, _ bool) (struct{}, error) {
		s.fetchRoute(ctx)
		return struct{}{}, nil
	})
}

type routeAnswer struct {
	node  cluster.NodeID
	route *shardrpc.Route
}

func (s *shardRouter) fetchRoute(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, routeFetchTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(s.listHosts(nil), s.gateway.isSuspected)
	arrivals := make(chan routeAnswer, len(hosts))
	for _, node := range hosts {
		s.gateway.tasks.start(func() {
			answer := routeAnswer{node: node}
			if response, err := shardrpc.GetRoute.Call(ctx, s.gateway.endpoint, node, &shardrpc.RouteRequest{Shard: s.id}); err == nil {
				answer.route = response.Route
			}
			arrivals <- answer
		})
	}
	var answers []routeAnswer
	var graceEnd <-chan time.Time
	isAwaited := func(node cluster.NodeID) bool { return len(answers) == 0 || !s.gateway.isAvoided(node) }
	for slices.ContainsFunc(hosts, isAwaited) {
		select {
		case <-graceEnd:
			hosts = nil
		case answer := <-arrivals:
			hosts = slices.DeleteFunc(hosts, func(node cluster.NodeID) bool { return node == answer.node })
			if answer.route == nil {
				continue
			}
			answers = append(answers, answer)
			if leader := findConfirmedLeader(answers); leader != nil && leader.route.Membership.Generation >= s.getRoute().Membership.Generation {
				s.updateRoute(leader.node, leader.route)
				return
			}
			if graceEnd == nil {
				graceEnd = time.After(routeFetchGracePeriod)
			}
		}
	}
	for _, answer := range answers {
		s.updateRoute(answer.node, answer.route)
	}
}

// findConfirmedLeader returns the answer of a leader that another member follows, or nil.
// A node with a stalled disk may still report itself as the leader after it has been replaced.
func findConfirmedLeader(answers []routeAnswer) *routeAnswer {
	for index, candidate := range answers {
		isFollower := func(other routeAnswer) bool {
			return other.node != candidate.node && other.route.Leader == candidate.route.Leader
		}
		if candidate.route.Leader.Node() == candidate.node && slices.ContainsFunc(answers, isFollower) {
			return &answers[index]
		}
	}
	return nil
}

// fetchRouteFromLeader asks the presumed leader alone, and reports whether it leads.
func (s *shardRouter) fetchRouteFromLeader(ctx context.Context) bool {
	node := s.getLeader()
	if node == 0 || s.gateway.isAvoided(node) {
		return false
	}
	deadline := s.gateway.getUptime() + watchInterval
	ctx, stopWatch := s.gateway.watchCall(ctx, node, func(context.Context) bool {
		s.examineNode(node)
		return s.gateway.getUptime() >= deadline
	})
	defer stopWatch()
	response, err := shardrpc.GetRoute.Call(ctx, s.gateway.endpoint, node, &shardrpc.RouteRequest{Shard: s.id})
	if err != nil || response.Route == nil || response.Route.Leader.Node() != node {
		return false
	}
	s.updateRoute(node, response.Route)
	return true
}

// getFreshRoute returns a route whose epoch is recent enough for a write.
func (s *shardRouter) getFreshRoute(ctx context.Context) (*shardrpc.Route, error) {
	retry := s.newRetry()
	if s.isRouteStale() && !s.fetchRouteFromLeader(ctx) {
		s.refreshRoute(ctx)
	}
	for s.isRouteStale() {
		if err := retry.prepareAttempt(ctx, errNoLeader); err != nil {
			return nil, err
		}
	}
	return s.getRoute(), nil
}

// checkShard guards the exported methods that take a shard from their caller.
func (g *Gateway) checkShard(shard cluster.GroupID) error {
	if clusterMap := g.GetMap(); clusterMap == nil || int64(shard) >= int64(len(clusterMap.Shards)) {
		return fmt.Errorf("shard %s is not in this node's map", shard)
	}
	return nil
}

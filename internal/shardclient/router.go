package shardclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

const (
	// MaxRouteAge is the age from which the map predicts a shard's members and leader better than its route does.
	MaxRouteAge       = time.Minute
	routeFetchTimeout = 2 * time.Second
	// routeFetchGracePeriod is how long a fetch that has one answer still waits for a confirmed leader.
	routeFetchGracePeriod = 30 * time.Millisecond
)

var errNoLeader = errors.New("no reachable member knows a reachable leader")

// Router caches what is known of one shard's members, leader and epoch. All of it is a hint.
type Router struct {
	client *Client
	id     cluster.GroupID
	// route is immutable and never nil.
	route atomic.Pointer[shardrpc.Route]
	// updateTime, firstFailureTime and lastFailureTime are values of Client.GetUptime.
	// The failure times span the current run of failed attempts, and are zero after a success.
	updateTime, firstFailureTime, lastFailureTime atomic.Int64
	// lastAnswerTime is the value of Client.GetUptime when a leader last served a call.
	lastAnswerTime atomic.Int64
	// clockOffsetMillis is how far the shard's time was ahead of this node's clock at the latest untimely proposal.
	clockOffsetMillis atomic.Int64
	// awaitedNodes are those of the latest route with any, until a call succeeds. It is immutable.
	awaitedNodes atomic.Pointer[[]cluster.NodeID]

	examinationMutex sync.Mutex
	// examinationTimes has the value of Client.GetUptime at the recent examination of each node.
	examinationTimes map[cluster.NodeID]time.Duration
}

func (c *Client) getRouter(shard cluster.GroupID) *Router {
	router, isPresent := c.routers.Load(shard)
	if !isPresent {
		created := &Router{client: c, id: shard, examinationTimes: map[cluster.NodeID]time.Duration{}}
		created.route.Store(&shardrpc.Route{})
		router, _ = c.routers.LoadOrStore(shard, created)
	}
	return router.(*Router)
}

// GetShard returns the ID of the shard.
func (s *Router) GetShard() cluster.GroupID { return s.id }

// GetRoute returns the latest route, which the caller must not modify. Its generation is zero until a member has answered.
func (s *Router) GetRoute() *shardrpc.Route { return s.route.Load() }

// GetRouteAge returns the time since the latest update of the route.
func (s *Router) GetRouteAge() time.Duration {
	return s.client.GetUptime() - time.Duration(s.updateTime.Load())
}

// HasRouteSince reports whether the route is fresh and was updated at or after uptime, a value of Client.GetUptime.
func (s *Router) HasRouteSince(uptime time.Duration) bool {
	return !s.isRouteStale() && time.Duration(s.updateTime.Load()) >= uptime
}

func (s *Router) isRouteStale() bool {
	return s.GetRoute().Membership.Generation == 0 || s.GetRouteAge() >= MaxRouteAge
}

// UpdateRoute merges the view of node, which may be nil. The generation and the epoch never decrease, and a
// follower, whose view may be old, displaces no recently known leader.
func (s *Router) UpdateRoute(node cluster.NodeID, reported *shardrpc.Route) {
	if reported != nil && len(reported.AwaitedNodes) > 0 {
		s.awaitedNodes.Store(new(reported.AwaitedNodes))
	}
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
			s.updateTime.Store(int64(s.client.GetUptime()))
			if current.Membership.Generation == 0 {
				s.client.epochSamples.addSample(epochSample{merged.Epoch, s.client.GetUptime()})
			}
			return
		}
	}
}

// forgetLeader clears the leader if it is on node.
func (s *Router) forgetLeader(node cluster.NodeID) {
	if current := s.route.Load(); current.Leader.Node() == node {
		updated := *current
		updated.Leader = 0
		s.route.CompareAndSwap(current, &updated)
	}
}

// GetLeader returns the node to send a request to, or zero.
func (s *Router) GetLeader() cluster.NodeID {
	node := s.GetRoute().Leader.Node()
	if s.isRouteStale() || node != 0 && s.client.maps.GetMap().IsGone(node) {
		node = s.predictLeader(node)
	}
	if node != 0 && s.client.IsSuspected(node) {
		s.forgetLeader(node)
		return 0
	}
	return node
}

// IsSuspected reports whether node is another node that seems unreachable.
func (c *Client) IsSuspected(node cluster.NodeID) bool {
	return node != c.endpoint.Node() && c.endpoint.IsSuspected(node)
}

// listHosts returns each node that may host a member once: the known members, extra, then the placement's nodes.
func (s *Router) listHosts(extra []cluster.ReplicaID) []cluster.NodeID {
	clusterMap := s.client.maps.GetMap()
	hosts := make([]cluster.NodeID, 0, 4)
	addHost := func(node cluster.NodeID) {
		if !slices.Contains(hosts, node) && !clusterMap.IsGone(node) {
			hosts = append(hosts, node)
		}
	}
	for _, member := range append(s.GetRoute().Membership.ListMembers(), extra...) {
		addHost(member.Node())
	}
	for _, node := range clusterMap.GetPlacement(s.id).ListHosts() {
		addHost(node)
	}
	return hosts
}

// RefreshRoute asks the shard's hosts for their views. Concurrent calls share the requests.
func (s *Router) RefreshRoute(ctx context.Context) {
	_, _ = s.client.routeFetches.Call(ctx, s.id, func(ctx context.Context, _ bool) (struct{}, error) {
		s.fetchRoute(ctx)
		return struct{}{}, nil
	})
}

type routeAnswer struct {
	node  cluster.NodeID
	route *shardrpc.Route
}

func (s *Router) fetchRoute(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, routeFetchTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(s.listHosts(nil), s.client.IsSuspected)
	arrivals := make(chan routeAnswer, len(hosts))
	for _, node := range hosts {
		s.client.tasks.Go(func() {
			answer := routeAnswer{node: node}
			if response, err := shardrpc.GetRoute.Call(ctx, s.client.endpoint, node, &shardrpc.RouteRequest{Shard: s.id}); err == nil {
				answer.route = response.Route
			}
			arrivals <- answer
		})
	}
	var answers []routeAnswer
	var graceEnd <-chan time.Time
	isAwaited := func(node cluster.NodeID) bool { return len(answers) == 0 || !s.client.IsAvoided(node) }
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
			if leader := findConfirmedLeader(answers); leader != nil && leader.route.Membership.Generation >= s.GetRoute().Membership.Generation {
				s.UpdateRoute(leader.node, leader.route)
				return
			}
			if graceEnd == nil {
				graceEnd = time.After(routeFetchGracePeriod)
			}
		}
	}
	for _, answer := range answers {
		s.UpdateRoute(answer.node, answer.route)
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
func (s *Router) fetchRouteFromLeader(ctx context.Context) bool {
	node := s.GetLeader()
	if node == 0 || s.client.IsAvoided(node) {
		return false
	}
	deadline := s.client.GetUptime() + WatchInterval
	ctx, stopWatch := s.client.watchCall(ctx, node, func(context.Context) bool {
		s.ExamineNode(node)
		return s.client.GetUptime() >= deadline
	})
	defer stopWatch()
	response, err := shardrpc.GetRoute.Call(ctx, s.client.endpoint, node, &shardrpc.RouteRequest{Shard: s.id})
	if err != nil || response.Route == nil || response.Route.Leader.Node() != node {
		return false
	}
	s.UpdateRoute(node, response.Route)
	return true
}

// getFreshRoute returns a route whose epoch is recent enough for a write.
func (s *Router) getFreshRoute(ctx context.Context) (*shardrpc.Route, error) {
	retry := s.client.NewRetry(SelectShard(s.id))
	if s.isRouteStale() && !s.fetchRouteFromLeader(ctx) {
		s.RefreshRoute(ctx)
	}
	for s.isRouteStale() {
		if err := retry.PrepareAttempt(ctx, errNoLeader); err != nil {
			return nil, err
		}
	}
	return s.GetRoute(), nil
}

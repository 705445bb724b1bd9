package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
)

// In a large cluster nearly every request meets a shard that its gateway has not used for minutes. The gateway then
// predicts the members and the leader from the map, and the epoch from its monotonic clock. Replicas check all three.

// epochSampleCount is the number of shards whose median predicts the epoch of an unused shard.
const epochSampleCount = 9

// epochSample is an epoch that was current at an uptime of the gateway.
type epochSample struct {
	epoch  chunk.Epoch
	uptime time.Duration
}

// extrapolateEpoch returns the epoch at now, or an earlier one, because a shard refuses a future epoch.
func (s epochSample) extrapolateEpoch(now time.Duration) chunk.Epoch {
	return s.epoch + chunk.Epoch(max(now-s.uptime-shard.EpochDuration/2, 0)/shard.EpochDuration)
}

// epochSamples holds the first epochs that the gateway learned of the shards that it last began to use.
type epochSamples struct {
	mutex   sync.Mutex
	samples []epochSample
}

func (e *epochSamples) addSample(sample epochSample) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.samples = append(e.samples[max(len(e.samples)+1-epochSampleCount, 0):], sample)
}

// predictEpoch returns an epoch that is open at now in any shard that is within one epoch of the median.
func (e *epochSamples) predictEpoch(now time.Duration) (epoch chunk.Epoch, isKnown bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.samples) == 0 {
		return 0, false
	}
	epochs := make([]chunk.Epoch, len(e.samples))
	for index, sample := range e.samples {
		epochs[index] = sample.extrapolateEpoch(now)
	}
	slices.Sort(epochs)
	return max(epochs[len(epochs)/2], 1) - 1, true
}

// selectEpoch returns the epoch for a write. isPredicted means that the route is unknown or outdated.
func (s *shardRouter) selectEpoch(ctx context.Context) (epoch chunk.Epoch, isPredicted bool, err error) {
	g, route := s.gateway, s.getRoute()
	if route.Membership.Generation != 0 {
		sample := epochSample{route.Epoch, time.Duration(s.updateTime.Load())}
		now := g.getUptime()
		return sample.extrapolateEpoch(now), now-sample.uptime >= maxRouteAge || s.hasUnknownHost(route.Membership), nil
	}
	if epoch, isKnown := g.epochSamples.predictEpoch(g.getUptime()); isKnown {
		return epoch, true, nil
	}
	if route, err = s.getFreshRoute(ctx); err != nil {
		return 0, false, err
	}
	return route.Epoch, false, nil
}

// selectRequestEpoch returns the epoch for a proposal. It predicts none: after a proposal without an answer, the request
// can change to no other epoch. The receipts of an upload have already refreshed the route.
func (s *shardRouter) selectRequestEpoch(ctx context.Context) (chunk.Epoch, error) {
	route, err := s.getFreshRoute(ctx)
	if err != nil {
		return 0, err
	}
	return route.Epoch, nil
}

// hasUnknownHost reports whether a placement that is newer than membership names a node outside it.
func (s *shardRouter) hasUnknownHost(membership cluster.Membership) bool {
	placement := s.gateway.GetMap().GetPlacement(s.id)
	return placement.Version > membership.PlacementVersion &&
		slices.ContainsFunc(placement.Nodes, func(node cluster.NodeID) bool { return membership.FindMember(node) == 0 })
}

// predictMembership returns a voter on each host of the placement. Only the nodes of its replica IDs are meaningful.
func (s *shardRouter) predictMembership() cluster.Membership {
	clusterMap := s.gateway.GetMap()
	return cluster.NewMembership(slices.DeleteFunc(clusterMap.GetPlacement(s.id).ListHosts(), clusterMap.IsGone))
}

// getLikelyMembership returns the membership of a recent route, or else a prediction.
func (s *shardRouter) getLikelyMembership() cluster.Membership {
	if s.isRouteStale() {
		return s.predictMembership()
	}
	return s.getRoute().Membership
}

// predictLeader returns the leader of a stale route, which named formerLeader. Leadership returns to the preferred
// node of a settled placement within seconds, and a rebuild names a surviving voter as the next one.
func (s *shardRouter) predictLeader(formerLeader cluster.NodeID) cluster.NodeID {
	clusterMap := s.gateway.GetMap()
	placement := clusterMap.GetPlacement(s.id)
	for _, node := range [...]cluster.NodeID{placement.GetSettledNodes()[0], formerLeader, placement.Nodes[0]} {
		if record := clusterMap.Nodes[node]; node != 0 && (record == nil || !record.IsDown && record.State != cluster.NodeGone) {
			return node
		}
	}
	return 0
}

package shardclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
)

// In a large cluster nearly every request meets a shard that its node has not used for minutes. The client then
// predicts the members and the leader from the map, and the epoch from its monotonic clock. Replicas check all three.

// epochSampleCount is the number of shards whose median predicts the epoch of an unused shard.
const epochSampleCount = 9

// epochSample is an epoch that was current at an uptime of the client.
type epochSample struct {
	epoch  chunk.Epoch
	uptime time.Duration
}

// extrapolateEpoch returns the epoch at now, or an earlier one, because a shard refuses a future epoch.
func (s epochSample) extrapolateEpoch(now time.Duration) chunk.Epoch {
	return s.epoch + chunk.Epoch(max(now-s.uptime-shard.EpochDuration/2, 0)/shard.EpochDuration)
}

// epochSamples holds the first epochs that the client learned of the shards that it last began to use.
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

// SelectEpoch returns the epoch for a write. isPredicted means that the route is unknown or outdated.
func (s *Router) SelectEpoch(ctx context.Context) (epoch chunk.Epoch, isPredicted bool, err error) {
	c, route := s.client, s.GetRoute()
	if route.Membership.Generation != 0 {
		sample := epochSample{route.Epoch, time.Duration(s.updateTime.Load())}
		now := c.GetUptime()
		return sample.extrapolateEpoch(now), now-sample.uptime >= MaxRouteAge || s.hasUnknownHost(route.Membership), nil
	}
	if epoch, isKnown := c.epochSamples.predictEpoch(c.GetUptime()); isKnown {
		return epoch, true, nil
	}
	if route, err = s.getFreshRoute(ctx); err != nil {
		return 0, false, err
	}
	return route.Epoch, false, nil
}

// hasUnknownHost reports whether a placement that is newer than membership names a node outside it.
func (s *Router) hasUnknownHost(membership cluster.Membership) bool {
	placement := s.client.maps.GetMap().GetPlacement(s.id)
	return placement.Version > membership.PlacementVersion &&
		slices.ContainsFunc(placement.Nodes, func(node cluster.NodeID) bool { return membership.FindMember(node) == 0 })
}

// PredictMembership returns a voter on each host of the placement. Only the nodes of its replica IDs are meaningful.
func (s *Router) PredictMembership() cluster.Membership {
	clusterMap := s.client.maps.GetMap()
	return cluster.NewMembership(slices.DeleteFunc(clusterMap.GetPlacement(s.id).ListHosts(), clusterMap.IsGone))
}

// GetLikelyMembership returns the membership of a recent route, or else a prediction.
func (s *Router) GetLikelyMembership() cluster.Membership {
	if s.isRouteStale() {
		return s.PredictMembership()
	}
	return s.GetRoute().Membership
}

// predictLeader returns the leader of a stale route, which named formerLeader. Leadership returns to the preferred
// node of a settled placement within seconds, and a rebuild names a surviving voter as the next one.
func (s *Router) predictLeader(formerLeader cluster.NodeID) cluster.NodeID {
	clusterMap := s.client.maps.GetMap()
	placement := clusterMap.GetPlacement(s.id)
	for _, node := range [...]cluster.NodeID{placement.GetSettledNodes()[0], formerLeader, placement.Nodes[0]} {
		if record := clusterMap.Nodes[node]; node != 0 && (record == nil || !record.IsDown && record.State != cluster.NodeGone) {
			return node
		}
	}
	return 0
}

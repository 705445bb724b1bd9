package replica

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/peer"
)

const (
	// clockPeerCount leaves three clocks to compare while two of those peers are down.
	clockPeerCount = 4
	// nodeTimeTimeout bounds a request's wait for the first samples.
	nodeTimeTimeout = 10 * time.Second
)

// NodeClock is a node's wall clock, advanced to the median of its own and some peers' clocks if it is behind that.
// It decides whether a signature has expired.
type NodeClock struct {
	clocks *peerClocks
	maps   cluster.MapSource
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// StartNodeClock starts to sample the peers of endpoint.
func StartNodeClock(endpoint *peer.Endpoint, maps cluster.MapSource, clock cluster.Clock) *NodeClock {
	ctx, cancel := context.WithCancel(context.Background())
	c := &NodeClock{clocks: newPeerClocks(endpoint, maps, clock), maps: maps, cancel: cancel}
	c.tasks.Go(func() { c.clocks.runSampler(ctx, c.listPeers) })
	return c
}

// Close stops the sampling.
func (c *NodeClock) Close() {
	c.cancel()
	c.tasks.Wait()
}

// listPeers returns the storage nodes that follow this node in the order of IDs, until clockPeerCount of them may answer.
func (c *NodeClock) listPeers() map[cluster.NodeID]bool {
	peers, clusterMap, self := map[cluster.NodeID]bool{}, c.maps.GetMap(), c.clocks.endpoint.Node()
	if clusterMap == nil {
		return peers
	}
	ids := slices.Sorted(maps.Keys(clusterMap.Nodes))
	start, _ := slices.BinarySearch(ids, self)
	c.clocks.mutex.RLock()
	defer c.clocks.mutex.RUnlock()
	for offset, answeringCount := 0, 0; offset < len(ids) && answeringCount < clockPeerCount; offset++ {
		if node := clusterMap.Nodes[ids[(start+offset)%len(ids)]]; node.ID != self && !node.IsGatewayOnly && node.State != cluster.NodeGone {
			if peers[node.ID] = true; !node.IsDown && !c.clocks.samples[node.ID].isAbsent {
				answeringCount++
			}
		}
	}
	return peers
}

// hasLivePeer reports whether the map has another storage node that is not down, or that answers nevertheless.
func (c *NodeClock) hasLivePeer() bool {
	peers := c.listPeers()
	c.clocks.mutex.RLock()
	defer c.clocks.mutex.RUnlock()
	for id := range peers {
		sample, isSampled := c.clocks.samples[id]
		if node := c.maps.GetMap().Nodes[id]; node != nil && !node.IsDown || isSampled && !sample.isAbsent {
			return true
		}
	}
	return false
}

// WaitForTime returns the current time. It fails with 503 if the node has no map, if no peer answers,
// or if only one does and its clock is far ahead.
func (c *NodeClock) WaitForTime(ctx context.Context) (time.Time, error) {
	for startTime := time.Now(); ; {
		hasMap := c.maps.GetMap() != nil
		c.clocks.mutex.RLock()
		now, isKnown := computeNodeTime(c.clocks.clock.Now(), c.clocks.samples, time.Now())
		c.clocks.mutex.RUnlock()
		if isKnown {
			return now, nil
		} else if hasMap && !c.hasLivePeer() {
			return c.clocks.clock.Now(), nil
		}
		async.Signal(c.clocks.demand)
		if time.Since(startTime) >= nodeTimeTimeout || !async.Sleep(ctx, max(clockRetryInterval, time.Since(startTime)/8)) {
			return now, object.ErrServiceUnavailable.WithMessage("No other node confirms the clock of this one.")
		}
	}
}

// computeNodeTime returns the later of localTime and the median of all clocks, as of the monotonic time now.
func computeNodeTime(localTime time.Time, samples map[cluster.NodeID]clockSample, now time.Time) (nodeTime time.Time, isKnown bool) {
	localTime = localTime.Round(0)
	leads := append(make([]time.Duration, 0, 8), 0)
	for _, sample := range samples {
		if lower, _ := sample.getBounds(localTime, now); !sample.reading.IsZero() {
			leads = append(leads, lower.Sub(localTime))
		}
	}
	slices.Sort(leads)
	lead := max(leads[len(leads)/2], 0)
	return localTime.Add(lead), len(leads) > 2 || len(leads) == 2 && lead <= maxClockDisagreement
}

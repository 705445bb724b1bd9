// Package clustertime gives a node the time on which a majority of some nodes' wall clocks agrees.
package clustertime

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	sampleInterval = 5 * time.Second
	sampleTimeout  = 5 * time.Second
	// retryInterval paces the requests to peers that have failed, peerCount at a time.
	retryInterval = 20 * time.Millisecond
	// waitTimeout bounds a caller's wait for samples.
	waitTimeout = 10 * time.Second
	// joinTimeout bounds its wait for the first map. A wiped node may need much longer, while the other gateways can serve.
	joinTimeout = 200 * time.Millisecond
)

// readClock returns the node's wall clock in Unix microseconds.
var readClock = peer.Method[peer.Empty, int64]{Name: "replica.clock", Class: transport.ClassMetadata}

var (
	errUnconfirmed = object.ErrServiceUnavailable.WithMessage("No other node confirms the clock of this one.")
	errNotJoined   = object.ErrServiceUnavailable.WithMessage("This node has not joined a cluster yet.")
)

// Clock samples the wall clocks of a few storage nodes.
type Clock struct {
	endpoint *peer.Endpoint
	maps     cluster.MapSource
	local    cluster.Clock
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup

	// mutex guards the following fields.
	mutex sync.RWMutex
	// selection is derived from selectionMap, which is nil if it must be derived again.
	selection    selection
	selectionMap *cluster.Map
	// peers has the selected nodes, and the voters that were counted since the last periodic round but one.
	peers map[cluster.NodeID]*peerState
	// answered is closed and replaced when a request ends.
	answered chan struct{}
}

// Start answers other nodes' requests, and starts to sample their clocks.
func Start(endpoint *peer.Endpoint, maps cluster.MapSource, local cluster.Clock) *Clock {
	c := &Clock{endpoint: endpoint, maps: maps, local: local, peers: map[cluster.NodeID]*peerState{}, answered: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	readClock.Handle(endpoint, func(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
		return new(local.Now().UnixMicro()), nil
	})
	c.tasks.Go(func() {
		for async.WaitForTick(c.ctx, sampleInterval) {
			c.startPeriodicRound()
		}
	})
	return c
}

// Close stops the sampling.
func (c *Clock) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.tasks.Wait()
}

// WaitForTime returns the time by the selected nodes, which may be ambiguous. It fails with 503 if the node gets no map
// within joinTimeout, or if no other domain answers although the map has a storage node that is not down.
func (c *Clock) WaitForTime(ctx context.Context) (cluster.TimeInterval, error) {
	if c.maps.GetMap() == nil && !c.waitForFirstMap(ctx) {
		return cluster.TimeInterval{}, errNotJoined
	}
	return c.waitForTally(ctx, nil, time.Time{})
}

// waitForFirstMap reports whether the node has a map within joinTimeout.
func (c *Clock) waitForFirstMap(ctx context.Context) bool {
	if clusterMap, mapChanged := c.maps.WatchMap(); clusterMap == nil {
		select {
		case <-mapChanged:
		case <-ctx.Done():
		case <-time.After(joinTimeout):
		}
	}
	return c.maps.GetMap() != nil
}

// WaitForGroupTime returns the time by a quorum of the voters, or by the selected nodes if the voters that answer disagree.
// It uses only samples that were requested at or after the monotonic time since, and fails with 503 without a quorum.
func (c *Clock) WaitForGroupTime(ctx context.Context, membership cluster.Membership, since time.Time) (cluster.TimeInterval, error) {
	interval, err := c.waitForTally(ctx, &membership, since)
	if err != nil || !interval.IsAmbiguous() {
		return interval, err
	}
	// The result must be the time of a voter, so that other nodes alone never set a group's time.
	other, err := c.waitForTally(ctx, nil, since)
	if err == nil && min(other.Latest.Sub(interval.Earliest).Abs(), other.Earliest.Sub(interval.Latest).Abs()) <= cluster.MaxClockDisagreement && !other.IsAmbiguous() {
		return other, nil
	}
	return interval, nil
}

// waitForTally returns the time by the voters of membership, or by the selected nodes if that is nil.
func (c *Clock) waitForTally(ctx context.Context, membership *cluster.Membership, since time.Time) (cluster.TimeInterval, error) {
	c.mutex.RLock()
	result := c.countVotes(membership, since)
	c.mutex.RUnlock()
	if result.isDecided() {
		return result.interval, nil
	}
	for startTime := time.Now(); time.Since(startTime) < waitTimeout; {
		interval, answered := c.getIntervalOrRequestSamples(membership, since, startTime)
		if answered == nil {
			return interval, nil
		}
		select {
		case <-ctx.Done():
			return cluster.TimeInterval{}, errUnconfirmed
		case <-answered:
		case <-time.After(retryInterval):
		}
	}
	return cluster.TimeInterval{}, errUnconfirmed
}

// countVotes requires c.mutex.
func (c *Clock) countVotes(membership *cluster.Membership, since time.Time) tally {
	localTime, now := c.local.Now().Round(0), time.Now()
	if membership != nil {
		return countVoters(*membership, c.endpoint.Node(), c.peers, since, localTime, now)
	}
	return countDomains(&c.selection, c.peers, since, localTime, now)
}

// getIntervalOrRequestSamples returns a channel to wait for unless the interval is the best that the peers can give.
func (c *Clock) getIntervalOrRequestSamples(membership *cluster.Membership, since, startTime time.Time) (cluster.TimeInterval, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateSelection()
	nodes := c.selection.nodes
	if membership != nil {
		nodes = nil
		for _, voter := range slices.Concat(membership.Voters, membership.OutgoingVoters) {
			if voter.Node() != c.endpoint.Node() {
				nodes = append(nodes, voter.Node())
				c.addPeer(voter.Node())
			}
		}
	}
	result, localTime, now := c.countVotes(membership, since), c.local.Now().Round(0), time.Now()
	isAwaited := func(id cluster.NodeID) bool {
		return !c.peers[id].sample.isUsable(since, localTime, now) && !c.peers[id].hasFailedSince(startTime, now)
	}
	isSufficient := result.hasQuorum || membership == nil && c.selection.areOtherDomainsDown
	if result.isDecided() || isSufficient && !slices.ContainsFunc(nodes, isAwaited) {
		return result.interval, nil
	}
	c.requestSamples(nodes, since)
	return cluster.TimeInterval{}, c.answered
}

func (c *Clock) startPeriodicRound() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateSelection()
	maps.DeleteFunc(c.peers, func(id cluster.NodeID, state *peerState) bool {
		return !state.wasCounted.Swap(false) && !slices.Contains(c.selection.nodes, id)
	})
	c.requestSamples(slices.Collect(maps.Keys(c.peers)), time.Now().Add(-sampleInterval/2))
}

// updateSelection requires c.mutex.
func (c *Clock) updateSelection() {
	clusterMap := c.maps.GetMap()
	if clusterMap == nil || clusterMap == c.selectionMap {
		return
	}
	c.selectionMap = clusterMap
	c.selection = selectPeers(clusterMap, c.endpoint.Node(), func(id cluster.NodeID) bool { return c.peers[id] != nil && c.peers[id].isSilent(time.Now()) })
	for _, id := range c.selection.nodes {
		c.addPeer(id)
	}
}

// addPeer requires c.mutex.
func (c *Clock) addPeer(id cluster.NodeID) {
	if c.peers[id] == nil {
		c.peers[id] = &peerState{}
	}
}

// requestSamples asks each of nodes that has neither a usable sample nor a request in flight. It requires c.mutex.
func (c *Clock) requestSamples(nodes []cluster.NodeID, since time.Time) {
	localTime, now := c.local.Now().Round(0), time.Now()
	for _, id := range nodes {
		state := c.peers[id]
		isPaced := state.hasFailed && now.Sub(state.requestTime) < retryInterval*time.Duration(max(len(nodes)/peerCount, 1))
		if c.ctx.Err() == nil && !state.isPending && !isPaced && !state.sample.isUsable(since, localTime, now) {
			state.isPending, state.requestTime = true, now
			c.tasks.Go(func() { c.takeSample(id, state) })
		}
	}
}

func (c *Clock) takeSample(id cluster.NodeID, state *peerState) {
	ctx, cancel := context.WithTimeout(c.ctx, sampleTimeout)
	defer cancel()
	result := sample{sendTime: time.Now(), localReading: c.local.Now().Round(0)}
	unixMicro, err := readClock.Call(ctx, c.endpoint, id, &peer.Empty{})
	result.receiveTime = time.Now()
	hasFailed := err != nil || cluster.CheckClockRange(result.sendTime) != nil || cluster.CheckClockRange(result.receiveTime) != nil
	if !hasFailed {
		result.reading = time.UnixMicro(*unixMicro)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasFailed != state.hasFailed {
		c.selectionMap = nil
	}
	state.sample, state.hasFailed, state.isPending = result, hasFailed, false
	close(c.answered)
	c.answered = make(chan struct{})
}

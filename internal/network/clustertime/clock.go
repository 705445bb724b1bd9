// Package clustertime gives a node the time on which a majority of some nodes' wall clocks agrees.
package clustertime

import (
	"context"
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
)

// readClock returns the node's wall clock in Unix microseconds.
var readClock = peer.Method[peer.Empty, int64]{Name: "replica.clock", Class: transport.ClassMetadata}

var errUnconfirmed = object.ErrServiceUnavailable.WithMessage("No other node confirms the clock of this one.")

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
	// peers has the selected nodes, and those of a caller's group until the next periodic round.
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

// WaitForTime returns the current time, which may be ambiguous. It fails with 503 if the node has no map, or if
// no other domain answers although the map has a storage node that is not down.
func (c *Clock) WaitForTime(ctx context.Context) (cluster.TimeInterval, error) {
	return c.WaitForGroupTime(ctx, cluster.Membership{}, time.Time{})
}

// WaitForGroupTime is WaitForTime for the leader of a group. It uses only samples that were requested at or after the
// monotonic time since. It also asks the voters if the selected nodes do not suffice, so any quorum has a time.
func (c *Clock) WaitForGroupTime(ctx context.Context, membership cluster.Membership, since time.Time) (cluster.TimeInterval, error) {
	c.mutex.RLock()
	result := c.countVotes(since)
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

// getIntervalOrRequestSamples returns a channel to wait for unless the interval is the best that the peers can give.
func (c *Clock) getIntervalOrRequestSamples(membership cluster.Membership, since, startTime time.Time) (cluster.TimeInterval, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateSelection()
	result := c.countVotes(since)
	if result.isDecided() {
		return result.interval, nil
	}
	if !c.isAwaitingAnswer(since, startTime) {
		for _, voter := range slices.Concat(membership.Voters, membership.OutgoingVoters) {
			c.addPeer(voter.Node())
		}
	}
	if !c.isAwaitingAnswer(since, startTime) && (result.domainCount > 1 || c.isOwnDomainSufficient(membership, since)) {
		return result.interval, nil
	}
	c.requestSamples(since)
	return cluster.TimeInterval{}, c.answered
}

// isAwaitingAnswer reports whether a peer has neither a usable sample nor failed since startTime. It requires c.mutex.
func (c *Clock) isAwaitingAnswer(since, startTime time.Time) bool {
	localTime, now := c.local.Now().Round(0), time.Now()
	for _, state := range c.peers {
		if !state.sample.isUsable(since, localTime, now) && !state.hasFailedSince(startTime, now) {
			return true
		}
	}
	return false
}

// isOwnDomainSufficient reports whether a wrong time in this node's domain would be that of a majority. It requires c.mutex.
func (c *Clock) isOwnDomainSufficient(membership cluster.Membership, since time.Time) bool {
	if len(membership.Voters) == 0 {
		return c.selection.areOtherDomainsDown
	}
	localTime, now := c.local.Now().Round(0), time.Now()
	return membership.HasQuorum(slices.DeleteFunc(membership.ListMembers(), func(member cluster.ReplicaID) bool {
		state := c.peers[member.Node()]
		return member.Node() != c.endpoint.Node() && (state == nil || !state.sample.isUsable(since, localTime, now))
	}))
}

func (c *Clock) startPeriodicRound() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateSelection()
	for id := range c.peers {
		if !slices.Contains(c.selection.nodes, id) {
			delete(c.peers, id)
		}
	}
	c.requestSamples(time.Now().Add(-sampleInterval / 2))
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
	for id, state := range c.peers {
		state.domain = c.selection.getDomain(id)
	}
}

// addPeer requires c.mutex.
func (c *Clock) addPeer(id cluster.NodeID) {
	if c.peers[id] == nil && id != c.endpoint.Node() {
		c.peers[id] = &peerState{domain: c.selection.getDomain(id)}
	}
}

// requestSamples asks each peer that has neither a usable sample nor a request in flight. It requires c.mutex.
func (c *Clock) requestSamples(since time.Time) {
	localTime, now := c.local.Now().Round(0), time.Now()
	for id, state := range c.peers {
		isPaced := state.hasFailed && now.Sub(state.requestTime) < retryInterval*time.Duration(max(len(c.peers)/peerCount, 1))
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

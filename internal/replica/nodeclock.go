package replica

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
)

const (
	// clockPeerCount leaves three clocks to compare while two of those peers are down.
	clockPeerCount = 4
	// minClockVoteCount is the number of votes among which one wrong clock is a minority.
	minClockVoteCount = 3
	// nodeTimeTimeout bounds a request's wait for the first samples.
	nodeTimeTimeout = 10 * time.Second
)

// NodeClock is a node's wall clock, advanced to the time that a majority of its own and some peers' clocks has reached.
// It decides whether a signature has expired.
type NodeClock struct {
	clocks *peerClocks
	maps   cluster.MapSource
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// isVotingByZone means that the storage nodes have minClockVoteCount zones. listPeers sets it.
	isVotingByZone atomic.Bool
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

// clockDomain is a zone or a node. Its clocks may share a wrong time source, so they have one vote.
type clockDomain struct {
	zone string
	node cluster.NodeID
}

func (c *NodeClock) getDomain(clusterMap *cluster.Map, id cluster.NodeID) clockDomain {
	if clusterMap != nil && clusterMap.Nodes[id] != nil && c.isVotingByZone.Load() {
		return clockDomain{zone: clusterMap.Nodes[id].Zone}
	}
	return clockDomain{node: id}
}

// listPeers returns storage nodes that follow this node in the order of IDs, until one may answer in each of
// clockPeerCount other domains.
func (c *NodeClock) listPeers() map[cluster.NodeID]bool {
	peers, clusterMap, self := map[cluster.NodeID]bool{}, c.maps.GetMap(), c.clocks.endpoint.Node()
	if clusterMap == nil {
		return peers
	}
	var ids []cluster.NodeID
	zones := map[string]bool{}
	for id, node := range clusterMap.Nodes {
		if !node.IsGatewayOnly && node.State != cluster.NodeGone {
			ids, zones[node.Zone] = append(ids, id), true
		}
	}
	c.isVotingByZone.Store(len(zones) >= minClockVoteCount)
	slices.Sort(ids)
	start, _ := slices.BinarySearch(ids, self)
	isListed, isAnswering := map[clockDomain]bool{}, map[clockDomain]bool{c.getDomain(clusterMap, self): true}
	c.clocks.mutex.RLock()
	defer c.clocks.mutex.RUnlock()
	for offset := 0; offset < len(ids) && len(isAnswering) <= clockPeerCount; offset++ {
		node := clusterMap.Nodes[ids[(start+offset)%len(ids)]]
		domain := c.getDomain(clusterMap, node.ID)
		if isAnswering[domain] || isListed[domain] && node.IsDown {
			continue
		}
		if peers[node.ID], isListed[domain] = true, true; !node.IsDown && !c.clocks.samples[node.ID].isAbsent {
			isAnswering[domain] = true
		}
	}
	return peers
}

// hasLivePeer reports whether listPeers has a node that is not down, or that answers nevertheless.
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
		now, isKnown := c.computeNodeTime()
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

// GetMajorityTime returns the time that a majority of the domains has reached, which may be before the local time.
func (c *NodeClock) GetMajorityTime() time.Time {
	localTime, votes := c.collectVotes()
	return localTime.Add(votes[len(votes)/2].lead)
}

// computeNodeTime returns the later of the local time and the time that a majority of the domains has reached.
func (c *NodeClock) computeNodeTime() (nodeTime time.Time, isKnown bool) {
	localTime, votes := c.collectVotes()
	if len(votes) < minClockVoteCount {
		return localTime.Add(votes[0].lead), len(votes) == 2 && votes[0].lead <= maxClockDisagreement
	}
	return localTime.Add(max(votes[len(votes)/2].lead, 0)), true
}

// collectVotes returns the local time and the votes, including that of the local domain, by descending lead.
func (c *NodeClock) collectVotes() (time.Time, []clockVote) {
	clusterMap := c.maps.GetMap()
	c.clocks.mutex.RLock()
	defer c.clocks.mutex.RUnlock()
	localTime, now := c.clocks.clock.Now().Round(0), time.Now()
	votes := append(make([]clockVote, 0, 8), clockVote{domain: c.getDomain(clusterMap, c.clocks.endpoint.Node())})
	addVotes := func(isAbsent bool) {
		for id, sample := range c.clocks.samples {
			if lower, _ := sample.getBounds(localTime, now); !sample.reading.IsZero() && sample.isAbsent == isAbsent {
				votes = addClockVote(votes, clockVote{c.getDomain(clusterMap, id), lower.Sub(localTime)})
			}
		}
	}
	// The old samples of absent peers only decide between two clocks.
	if addVotes(false); len(votes) < minClockVoteCount {
		addVotes(true)
	}
	slices.SortFunc(votes, func(a, b clockVote) int { return cmp.Compare(b.lead, a.lead) })
	return localTime, votes
}

// clockVote says how far the clocks of a domain are ahead of the local clock.
type clockVote struct {
	domain clockDomain
	lead   time.Duration
}

// addClockVote keeps the smallest lead of each domain.
func addClockVote(votes []clockVote, vote clockVote) []clockVote {
	index := slices.IndexFunc(votes, func(other clockVote) bool { return other.domain == vote.domain })
	if index < 0 {
		return append(votes, vote)
	}
	votes[index].lead = min(votes[index].lead, vote.lead)
	return votes
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	clockSampleInterval = 5 * time.Second
	clockSampleTimeout  = 5 * time.Second
	// clockRetryInterval paces the requests of a leader that lacks the samples of a quorum.
	clockRetryInterval = 5 * time.Millisecond
	// maxSamplerGap is the longest time between two rounds of samples that suggests no jump of the monotonic clock.
	maxSamplerGap = clockSampleInterval + maxClockStep
)

// readClock returns the node's wall clock in Unix microseconds.
var readClock = peer.Method[peer.Empty, int64]{Name: "replica.clock", Class: transport.ClassMetadata}

// relayClock returns a time in Unix microseconds that the clock of the given node has not passed, by the callee's
// sample of it. It needs cluster.Version3.
var relayClock = peer.Method[cluster.NodeID, int64]{Name: "replica.relay-clock", Class: transport.ClassMetadata}

var errClocksDisagree = errors.New("the clocks of two voters differ by over a minute, and the third is unknown")

// peerClocks holds the latest sample of each node of a changing set.
type peerClocks struct {
	endpoint *peer.Endpoint
	maps     cluster.MapSource
	clock    cluster.Clock

	mutex   sync.RWMutex
	samples map[cluster.NodeID]clockSample
	// pendingNodes is the set of cluster.NodeID with a request in flight.
	pendingNodes sync.Map
	// demand starts the next round of samples early.
	demand chan struct{}
	// leaderChangeTime belongs to the latest demand of a leader. It is guarded by mutex.
	leaderChangeTime time.Time
	// From continuityStart to continuityEnd, the monotonic clock has not jumped by over maxSamplerGap. mutex guards both.
	continuityStart, continuityEnd time.Time
}

func newPeerClocks(endpoint *peer.Endpoint, maps cluster.MapSource, clock cluster.Clock) *peerClocks {
	return &peerClocks{endpoint: endpoint, maps: maps, clock: clock, samples: map[cluster.NodeID]clockSample{}, demand: make(chan struct{}, 1)}
}

func (s *Service) handleReadClock(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
	return new(s.config.Clock.Now().UnixMicro()), nil
}

func (c *peerClocks) handleRelayClock(_ context.Context, _ cluster.NodeID, node *cluster.NodeID) (*int64, error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	sample := c.samples[*node]
	if sample.reading.IsZero() || sample.isUnsupported {
		return nil, fmt.Errorf("no sample of the clock of node %s", *node)
	}
	now := time.Now()
	for _, other := range c.samples {
		if other.isRecent(now) {
			_, upper := sample.getBounds(c.clock.Now(), now)
			return new(upper.UnixMicro()), nil
		}
	}
	async.Signal(c.demand)
	return nil, errors.New("no recent sample confirms the monotonic clock of this node")
}

// runClockSampler samples on followers too, so that a new leader has a sample of its predecessor.
func (s *Service) runClockSampler(ctx context.Context) {
	s.clocks.runSampler(ctx, func() map[cluster.NodeID]bool {
		isVoter := map[cluster.NodeID]bool{}
		for _, group := range s.config.Host.ListGroups() {
			if group.ID() != cluster.ControlGroup {
				for _, member := range group.GetStatus().Membership.ListBodyTargets() {
					isVoter[member.Node()] = true
				}
			}
		}
		delete(isVoter, s.config.Endpoint.Node())
		return isVoter
	})
}

// runSampler samples each node of listNodes until ctx ends, and drops the samples of other nodes.
func (c *peerClocks) runSampler(ctx context.Context, listNodes func() map[cluster.NodeID]bool) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for isRunning := true; isRunning; {
		isListed := listNodes()
		c.mutex.Lock()
		c.extendContinuity()
		maps.DeleteFunc(c.samples, func(node cluster.NodeID, _ clockSample) bool { return !isListed[node] })
		for node := range isListed {
			sample := c.samples[node]
			if time.Since(sample.sendTime) < clockSampleInterval/2 && !sample.mayPrecedeSuspend(c.clock.Now(), c.leaderChangeTime, time.Now()) {
				continue
			}
			if _, isPending := c.pendingNodes.LoadOrStore(node, true); !isPending {
				requests.Go(func() { c.sampleClock(ctx, node) })
			}
		}
		c.mutex.Unlock()
		async.Sleep(ctx, clockRetryInterval)
		select {
		case <-ctx.Done():
			isRunning = false
		case <-c.demand:
		case <-time.After(async.GetTickDelay(clockSampleInterval)):
		}
	}
}

// extendContinuity requires c.mutex.
func (c *peerClocks) extendContinuity() {
	now := time.Now()
	if now.Sub(c.continuityEnd).Abs() > maxSamplerGap {
		c.continuityStart = now
	}
	c.continuityEnd = now
}

// sampleClock reads the clock of node. If that fails and there is no earlier reading, it takes over another peer's sample.
func (c *peerClocks) sampleClock(ctx context.Context, node cluster.NodeID) {
	defer c.pendingNodes.Delete(node)
	sample, err := takeClockSample(ctx, c, readClock, node, &peer.Empty{})
	if sample.isUnsupported = err != nil && c.runsFirstRelease(node); sample.isUnsupported {
		sample.reading = sample.localReading
	} else if err != nil {
		sample = c.fetchRelayedSample(ctx, node)
		sample.isAbsent = true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.extendContinuity()
	previous := c.samples[node]
	isInRange := cluster.CheckClockRange(sample.sendTime) == nil && cluster.CheckClockRange(sample.receiveTime) == nil
	if sample.reading.IsZero() || !isInRange || time.Since(sample.sendTime) > clockSampleLifetime {
		sample = previous
		sample.isAbsent = true
	} else if sample.monotonicGain = sample.sumMonotonicGain(&previous, c.continuityStart); sample.monotonicGain > clockSampleLifetime {
		sample.monotonicGain = 0
		// Extrapolation would add the gain to every earlier sample.
		for id, other := range c.samples {
			if time.Since(other.sendTime) > clockSampleLifetime {
				if !slices.Contains(other.excludedRelays, node) {
					other.excludedRelays = append(slices.Clip(other.excludedRelays), node)
				}
				c.samples[id] = clockSample{isAbsent: other.isAbsent, excludedRelays: other.excludedRelays}
			}
		}
	}
	c.samples[node] = sample
}

// runsFirstRelease reports whether node lacks readClock. An error cannot tell, because a starting node has no handler either.
func (c *peerClocks) runsFirstRelease(node cluster.NodeID) bool {
	clusterMap := c.maps.GetMap()
	return clusterMap != nil && clusterMap.ClusterVersion < cluster.Version2 &&
		clusterMap.Nodes[node] != nil && clusterMap.Nodes[node].SupportedVersion < cluster.Version2
}

// fetchRelayedSample returns a sample without a reading if node has one here already, or if no peer relays one.
func (c *peerClocks) fetchRelayedSample(ctx context.Context, node cluster.NodeID) clockSample {
	c.mutex.RLock()
	samples := maps.Clone(c.samples)
	c.mutex.RUnlock()
	if clusterMap := c.maps.GetMap(); samples[node].reading.IsZero() && clusterMap != nil && clusterMap.ClusterVersion >= cluster.Version3 {
		excludedRelays := samples[node].excludedRelays
		maps.DeleteFunc(samples, func(relay cluster.NodeID, sample clockSample) bool {
			return sample.isAbsent || slices.Contains(excludedRelays, relay)
		})
		for relay := range samples {
			if sample, err := takeClockSample(ctx, c, relayClock, relay, &node); err == nil {
				sample.isRelayed = true
				return sample
			}
		}
	}
	return clockSample{}
}

// takeClockSample calls method on node. After an error, the sample has no reading.
func takeClockSample[Request any](ctx context.Context, c *peerClocks, method peer.Method[Request, int64], node cluster.NodeID, request *Request) (clockSample, error) {
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	sample := clockSample{sendTime: time.Now(), localReading: c.clock.Now().Round(0)}
	unixMicro, err := method.Call(ctx, c.endpoint, node, request)
	if sample.receiveTime = time.Now(); err == nil {
		sample.reading = time.UnixMicro(*unixMicro)
	}
	return sample, err
}

// waitForShardTime returns the time of a shard that this node leads, multiraft.ErrNotLeader or errClocksDisagree.
// It waits only while the samples of a quorum are missing.
func (s *Service) waitForShardTime(ctx context.Context, group *multiraft.Group) (shardTime, error) {
	for status := group.GetStatus(); status.IsLeader; status = group.GetStatus() {
		s.clocks.mutex.RLock()
		result, isKnown := computeShardTime(status.Membership, status.ID, s.config.Clock.Now(), s.clocks.samples, status.LeaderChangeTime, time.Now())
		s.clocks.mutex.RUnlock()
		if isKnown && !result.isAmbiguous {
			if s.getActiveVersion(group) < cluster.Version2 {
				// Such an entry has one time.
				result.earliest = result.latest
			}
			return result, nil
		}
		s.clocks.mutex.Lock()
		s.clocks.leaderChangeTime = status.LeaderChangeTime
		s.clocks.mutex.Unlock()
		if async.Signal(s.clocks.demand); isKnown {
			return shardTime{}, errClocksDisagree
		}
		if !async.Sleep(ctx, clockRetryInterval) {
			return shardTime{}, ctx.Err()
		}
	}
	return shardTime{}, multiraft.ErrNotLeader
}

// proposeAtShardTime proposes a gateway's command with the shard's time in place of the gateway's, unless its key has ended.
func (s *Service) proposeAtShardTime(ctx context.Context, group *multiraft.Group, command object.Command) (*object.Result, error) {
	now, err := s.waitForShardTime(ctx, group)
	if err != nil {
		return nil, err
	}
	if command.Caller.HasEnded(s.config.Control.GetMap(), now.latest.UnixMilli()) {
		return &object.Result{Error: object.ErrInvalidAccessKeyID}, nil
	}
	command.Caller = object.Caller{}
	now.stampCommand(&command)
	if s.getActiveVersion(group) < cluster.Version2 {
		addDefaultRetention(&command, s.config.Control.GetMap())
	}
	return s.proposeCommand(ctx, group, &command)
}

func (t shardTime) stampCommand(command *object.Command) {
	command.UnixMilli = t.latest.UnixMilli()
	command.ClockUncertaintyMillis = command.UnixMilli - t.earliest.UnixMilli()
}

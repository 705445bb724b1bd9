package replica

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/object"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/transport"
)

const (
	clockSampleInterval = 5 * time.Second
	clockSampleTimeout  = 5 * time.Second
	// clockRetryInterval paces the requests of a leader that lacks the samples of a quorum.
	clockRetryInterval = 5 * time.Millisecond
)

// readClock returns the node's wall clock in Unix microseconds.
var readClock = peer.Method[peer.Empty, int64]{Name: "replica.clock", Class: transport.ClassMetadata}

// peerClocks holds the latest sample of each node that is a voter in one of this node's shards.
type peerClocks struct {
	mutex   sync.RWMutex
	samples map[cluster.NodeID]clockSample
	// pendingNodes is the set of cluster.NodeID with a request in flight.
	pendingNodes sync.Map
	// demand starts the next round of samples early.
	demand chan struct{}
}

func newPeerClocks() *peerClocks {
	return &peerClocks{samples: map[cluster.NodeID]clockSample{}, demand: make(chan struct{}, 1)}
}

func (s *Service) handleReadClock(context.Context, cluster.NodeID, *peer.Empty) (*int64, error) {
	return new(s.config.Clock.Now().UnixMicro()), nil
}

// runClockSampler samples on followers too, so that a new leader waits for no sample and has one of its predecessor.
func (s *Service) runClockSampler(ctx context.Context) {
	for async.Sleep(ctx, clockRetryInterval) {
		s.sampleClocks(ctx)
		select {
		case <-ctx.Done():
		case <-s.clocks.demand:
		case <-time.After(async.GetTickDelay(clockSampleInterval)):
		}
	}
}

// sampleClocks starts a request to each voter without a recent sample, and drops the samples of other nodes.
func (s *Service) sampleClocks(ctx context.Context) {
	isVoter := map[cluster.NodeID]bool{}
	for _, group := range s.config.Host.ListGroups() {
		if group.ID() != cluster.ControlGroup && s.getActiveVersion(group) >= cluster.Version2 {
			for _, member := range group.GetStatus().Membership.ListBodyTargets() {
				isVoter[member.Node()] = true
			}
		}
	}
	delete(isVoter, s.config.Endpoint.Node())
	s.clocks.mutex.Lock()
	defer s.clocks.mutex.Unlock()
	maps.DeleteFunc(s.clocks.samples, func(node cluster.NodeID, _ clockSample) bool { return !isVoter[node] })
	for node := range isVoter {
		if time.Since(s.clocks.samples[node].sendTime) < clockSampleInterval/2 {
			continue
		}
		if _, isPending := s.clocks.pendingNodes.LoadOrStore(node, true); !isPending {
			s.tasks.Go(func() { s.sampleClock(ctx, node) })
		}
	}
}

func (s *Service) sampleClock(ctx context.Context, node cluster.NodeID) {
	defer s.clocks.pendingNodes.Delete(node)
	ctx, cancel := context.WithTimeout(ctx, clockSampleTimeout)
	defer cancel()
	sendTime := time.Now()
	if unixMicro, err := readClock.Call(ctx, s.config.Endpoint, node, &peer.Empty{}); err == nil {
		sample := clockSample{reading: time.UnixMicro(*unixMicro), sendTime: sendTime, receiveTime: time.Now()}
		s.clocks.mutex.Lock()
		defer s.clocks.mutex.Unlock()
		s.clocks.samples[node] = sample
	}
}

// waitForShardTime returns the time of a shard that this node leads, or multiraft.ErrNotLeader. It waits only while
// the samples of a quorum are missing.
func (s *Service) waitForShardTime(ctx context.Context, group *multiraft.Group) (shardTime, error) {
	if s.getActiveVersion(group) < cluster.Version2 {
		// A voter may not serve readClock yet.
		now := s.config.Clock.Now()
		return shardTime{earliest: now, latest: now}, nil
	}
	for status := group.GetStatus(); status.IsLeader; status = group.GetStatus() {
		s.clocks.mutex.RLock()
		result, isKnown := computeShardTime(status.Membership, status.ID, s.config.Clock.Now(), s.clocks.samples, time.Now())
		s.clocks.mutex.RUnlock()
		if isKnown {
			return result, nil
		}
		async.Signal(s.clocks.demand)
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
	return s.proposeCommand(ctx, group, &command)
}

func (t shardTime) stampCommand(command *object.Command) {
	command.UnixMilli = t.latest.UnixMilli()
	command.ClockUncertaintyMillis = command.UnixMilli - t.earliest.UnixMilli()
}

package repair

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair/schedule"
)

const (
	// clientLoadTimeout is how long after its last client request a node counts as idle.
	clientLoadTimeout = 2 * time.Second
	// pingInterval spaces the round trips that measure the ambient one.
	pingInterval = 100 * time.Millisecond
)

var pingMethod = peer.Method[peer.Empty, pingResponse]{Name: "repair.ping", Class: transport.ClassMetadata}

type pingResponse struct {
	HasRepairLoad bool `cbor:"1,keyasint,omitempty"`
}

// loadMonitor knows whether the node serves clients, how long their commits take, and how long a round trip takes between nodes without repair.
type loadMonitor struct {
	startTime time.Time
	// clientLoadEnd and repairLoadEnd are when each kind of load ends, in nanoseconds since startTime.
	clientLoadEnd, repairLoadEnd atomic.Int64
	clientLoadBegan              chan struct{}
	ambientRoundTrip             atomic.Int64

	commitMutex sync.Mutex
	commits     schedule.CommitMeter
}

func (m *loadMonitor) getAge() int64 { return int64(time.Since(m.startTime)) }

// recordProbe notes that the node sends or receives bodies for repair.
func (m *loadMonitor) recordProbe() { m.repairLoadEnd.Store(m.getAge() + int64(pingInterval)) }

func (m *loadMonitor) hasRepairLoad() bool { return m.getAge() < m.repairLoadEnd.Load() }

// RecordClientRequest notes that the node serves clients, whose messages repair must not delay.
func (s *Service) RecordClientRequest() {
	if age := s.load.getAge(); s.load.clientLoadEnd.Swap(age+int64(clientLoadTimeout)) <= age {
		async.Signal(s.load.clientLoadBegan)
	}
}

// RecordClientCommit is RecordClientRequest for a proposal that was committed and applied after latency.
func (s *Service) RecordClientCommit(latency time.Duration) {
	s.RecordClientRequest()
	s.load.commitMutex.Lock()
	defer s.load.commitMutex.Unlock()
	s.load.commits.AddCommit(time.Now(), latency, s.load.hasRepairLoad())
}

func (m *loadMonitor) getCommitSlowdown() float64 {
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	return m.commits.GetSlowdown(time.Now())
}

// HasClientLoad reports whether the node has served a client within clientLoadTimeout.
func (s *Service) HasClientLoad() bool { return s.load.getAge() < s.load.clientLoadEnd.Load() }

func (s *Service) handlePing(context.Context, cluster.NodeID, *peer.Empty) (*pingResponse, error) {
	return &pingResponse{HasRepairLoad: s.load.hasRepairLoad()}, nil
}

// runAmbientMeter measures the ambient round trip while the node serves clients, so that a rebuild knows it from its first fetch.
func (s *Service) runAmbientMeter() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.load.clientLoadBegan:
		}
		for meter := new(schedule.AmbientMeter); s.HasClientLoad() && async.Sleep(s.ctx, pingInterval); {
			s.pingPeer(meter)
		}
		s.load.ambientRoundTrip.Store(0)
	}
}

func (s *Service) drawPeer() (node cluster.NodeID, isFound bool) {
	if workers := s.listWorkers(); len(workers) > 0 {
		if peers := workers[rand.N(len(workers))].listPeers().peers; len(peers) > 0 {
			return peers[rand.N(len(peers))], true
		}
	}
	return 0, false
}

// pingPeer measures the round trip to a random peer, unless either node takes part in a repair.
func (s *Service) pingPeer(meter *schedule.AmbientMeter) {
	node, isFound := s.drawPeer()
	if !isFound || s.load.hasRepairLoad() || s.config.Endpoint.IsSlow(node) {
		return
	}
	if response, roundTrip := measureCall(s, pingMethod, node, &peer.Empty{}); response != nil && !response.HasRepairLoad {
		meter.AddRoundTrip(roundTrip)
		s.load.ambientRoundTrip.Store(int64(meter.GetRoundTrip()))
	}
}

// measureCall returns a nil response if the call fails.
func measureCall[Request, Response any](s *Service, method peer.Method[Request, Response], node cluster.NodeID, request *Request) (*Response, time.Duration) {
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	response, _ := method.Call(ctx, s.config.Endpoint, node, request)
	return response, time.Since(start)
}

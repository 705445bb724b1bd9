// Package load measures the clients' load on a node, and how much repair delays them.
package load

import (
	"context"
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
	callTimeout  = 5 * time.Second
)

var pingMethod = peer.Method[peer.Empty, pingResponse]{Name: "repair.ping", Class: transport.ClassMetadata}

type pingResponse struct {
	HasRepairLoad bool `cbor:"1,keyasint,omitempty"`
}

// Monitor knows whether the node serves clients and how long a round trip takes between nodes without repair.
type Monitor struct {
	endpoint  *peer.Endpoint
	startTime time.Time
	// clientLoadEnd and repairLoadEnd are when each kind of load ends, in nanoseconds since startTime.
	clientLoadEnd, repairLoadEnd atomic.Int64
	clientLoadBegan              chan struct{}
	ambientRoundTrip             atomic.Int64
}

// NewMonitor returns a monitor that has seen no load, and answers the pings of its peers.
func NewMonitor(endpoint *peer.Endpoint) *Monitor {
	m := &Monitor{endpoint: endpoint, startTime: time.Now(), clientLoadBegan: make(chan struct{}, 1)}
	pingMethod.Handle(endpoint, m.handlePing)
	return m
}

// GetAmbientRoundTrip returns zero unless the node serves clients and has measured it.
func (m *Monitor) GetAmbientRoundTrip() time.Duration {
	return time.Duration(m.ambientRoundTrip.Load())
}

func (m *Monitor) getAge() int64 { return int64(time.Since(m.startTime)) }

// RecordProbe notes that the node sends or receives bodies for repair.
func (m *Monitor) RecordProbe() { m.repairLoadEnd.Store(m.getAge() + int64(pingInterval)) }

func (m *Monitor) hasRepairLoad() bool { return m.getAge() < m.repairLoadEnd.Load() }

// RecordClientRequest notes that the node serves clients, whose messages repair must not delay.
func (m *Monitor) RecordClientRequest() {
	if age := m.getAge(); m.clientLoadEnd.Swap(age+int64(clientLoadTimeout)) <= age {
		async.Signal(m.clientLoadBegan)
	}
}

// HasClientLoad reports whether the node has served a client within clientLoadTimeout.
func (m *Monitor) HasClientLoad() bool { return m.getAge() < m.clientLoadEnd.Load() }

func (m *Monitor) handlePing(context.Context, cluster.NodeID, *peer.Empty) (*pingResponse, error) {
	return &pingResponse{HasRepairLoad: m.hasRepairLoad()}, nil
}

// RunAmbientMeter measures the ambient round trip while the node serves clients, so that a rebuild knows it from its first fetch.
func (m *Monitor) RunAmbientMeter(ctx context.Context, drawPeer func() (cluster.NodeID, bool)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.clientLoadBegan:
		}
		for meter := new(schedule.AmbientMeter); m.HasClientLoad() && async.Sleep(ctx, pingInterval); {
			if node, isFound := drawPeer(); isFound {
				m.pingPeer(ctx, node, meter)
			}
		}
		m.ambientRoundTrip.Store(0)
	}
}

// pingPeer measures the round trip to node, unless either node takes part in a repair.
func (m *Monitor) pingPeer(ctx context.Context, node cluster.NodeID, meter *schedule.AmbientMeter) {
	if m.hasRepairLoad() || m.endpoint.IsSlow(node) {
		return
	}
	if response, roundTrip := MeasureCall(ctx, m.endpoint, pingMethod, node, &peer.Empty{}); response != nil && !response.HasRepairLoad {
		meter.AddRoundTrip(roundTrip)
		m.ambientRoundTrip.Store(int64(meter.GetRoundTrip()))
	}
}

// MeasureRoundTrip pings node, with or without repair load. It returns timeout if no response arrives within that,
// and zero if the node is slow or the call fails earlier.
func (m *Monitor) MeasureRoundTrip(ctx context.Context, node cluster.NodeID, timeout time.Duration) time.Duration {
	if m.endpoint.IsSlow(node) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, roundTrip := MeasureCall(ctx, m.endpoint, pingMethod, node, &peer.Empty{})
	if response == nil && ctx.Err() == nil {
		return 0
	}
	return roundTrip
}

// MeasureCall returns a nil response if the call fails.
func MeasureCall[Request, Response any](ctx context.Context, endpoint *peer.Endpoint, method peer.Method[Request, Response], node cluster.NodeID, request *Request) (*Response, time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := time.Now()
	response, _ := method.Call(ctx, endpoint, node, request)
	return response, time.Since(start)
}

// Package observer collects the reports of the nodes, from which package health derives the state of the cluster.
package observer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/replica"
)

// ReportTimeout exceeds the second that a node may spend on its report, and lets status answer within two.
const ReportTimeout = 1600 * time.Millisecond

// maxParallelReportCount keeps the TLS handshakes of a first round in a large cluster from starving each other.
const maxParallelReportCount = 128

// Observer asks the nodes of a cluster on behalf of one of them.
type Observer struct {
	Endpoint *peer.Endpoint
	Control  *control.Agent
	Clock    cluster.Clock
}

// ReportMethod returns what a node says about itself.
var ReportMethod = peer.Method[ReportRequest, health.NodeReport]{Name: "admin.report", Class: transport.ClassMetadata}

// ReportRequest is the request of ReportMethod.
type ReportRequest struct {
	// RequiredIndexes has the replica.ReportRequest.RequiredIndex of some of the node's groups.
	RequiredIndexes map[cluster.GroupID]uint64 `cbor:"1,keyasint,omitempty"`
}

// ReportRequests has the request for some nodes. The others report on all writes so far.
type ReportRequests map[cluster.NodeID]ReportRequest

// BuildRepeatedRequests returns the requests of a round that requires the same bodies as o, which may be nil.
func BuildRepeatedRequests(o *health.Observation) ReportRequests {
	requests := ReportRequests{}
	if o == nil {
		return requests
	}
	for node, report := range o.Reports {
		indexes := map[cluster.GroupID]uint64{}
		for _, replicaReport := range report.Replicas {
			indexes[replicaReport.Group] = replicaReport.RequiredIndex
		}
		requests[node] = ReportRequest{RequiredIndexes: indexes}
	}
	return requests
}

var errKnownDown = errors.New("it is down")

// CallNodes runs call for all nodes concurrently. It does not wait for a node that both failure detectors consider down,
// unless its address answers: the caller then needs transport.ErrReplaced.
func CallNodes[Response any](ctx context.Context, s *Observer, m *cluster.Map, nodes []cluster.NodeID,
	call func(cluster.NodeID) (Response, error)) (map[cluster.NodeID]Response, map[cluster.NodeID]error) {
	responses, failures := map[cluster.NodeID]Response{}, map[cluster.NodeID]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			var response Response
			err := errKnownDown
			if record := m.Nodes[node]; record == nil || !record.IsDown || !s.Endpoint.IsSuspected(node) || s.Endpoint.IsReplaced(node) {
				response, err = call(node)
			}
			if errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil && errors.Is(err, ctx.Err()) {
				err = errors.New("the request timed out")
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[node] = err
			} else {
				responses[node] = response
			}
		})
	}
	calls.Wait()
	return responses, failures
}

// LimitCalls returns a function that runs call for at most maxParallelReportCount nodes at a time.
// The timeout of a call begins when it starts, so a node that waits for a slot is not reported as silent.
func LimitCalls[Response any](ctx context.Context, timeout time.Duration,
	call func(context.Context, cluster.NodeID) (Response, error)) func(cluster.NodeID) (Response, error) {
	slots := make(chan struct{}, maxParallelReportCount)
	return func(node cluster.NodeID) (Response, error) {
		slots <- struct{}{}
		defer func() { <-slots }()
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return call(callCtx, node)
	}
}

// ListPresentNodes returns the nodes that are not gone.
func ListPresentNodes(m *cluster.Map) []cluster.NodeID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.Nodes)), m.IsGone)
}

// GetNewestMap returns the control group's map or, if it does not answer within ReportTimeout, this node's copy.
func (s *Observer) GetNewestMap(ctx context.Context) (m *cluster.Map, isCurrent bool, err error) {
	if s.Control.GetMap() == nil {
		return nil, false, control.ErrNotInitialized
	}
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	if m, err := s.Control.SyncMembership(ctx); err == nil {
		return m, true, nil
	}
	return s.Control.GetMap(), false, nil
}

// Observe asks every node for its report while the control group confirms the map, so that neither an unavailable
// control group nor a silent node makes it outlast timeout, up to maxParallelReportCount nodes.
// It fails only if this node has no map.
func (s *Observer) Observe(ctx context.Context, timeout time.Duration) (*health.Observation, error) {
	return s.ObserveWithRequests(ctx, timeout, nil)
}

// ObserveWithRequests is Observe with the given request for some nodes.
func (s *Observer) ObserveWithRequests(ctx context.Context, timeout time.Duration, requests ReportRequests) (*health.Observation, error) {
	m := s.Control.GetMap()
	if m == nil {
		return nil, control.ErrNotInitialized
	}
	requestReport := func(ctx context.Context, node cluster.NodeID) (*health.NodeReport, error) {
		report, err := ReportMethod.Call(ctx, s.Endpoint, node, new(requests[node]))
		if err == nil {
			report.ReceivedUnixMilli = s.Clock.Now().UnixMilli()
		}
		return report, err
	}
	roundCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o := &health.Observation{Time: s.Clock.Now(), Exclusion: s.Control.GetExclusion(), IsMapForked: errors.Is(s.Control.CheckMap(), control.ErrForkedMap)}
	var confirmation sync.WaitGroup
	confirmation.Go(func() { o.Map, o.IsMapCurrent, _ = s.GetNewestMap(roundCtx) })
	o.Reports, o.Errors = CallNodes(ctx, s, m, ListPresentNodes(m), LimitCalls(ctx, timeout, requestReport))
	confirmation.Wait()

	newNodes := slices.DeleteFunc(ListPresentNodes(o.Map), func(node cluster.NodeID) bool { return m.Nodes[node] != nil })
	reports, failures := CallNodes(roundCtx, s, o.Map, newNodes, LimitCalls(roundCtx, timeout, requestReport))
	maps.Copy(o.Reports, reports)
	maps.Copy(o.Errors, failures)
	return o, nil
}

// ObserveGroup asks only the nodes that may host a member of one group.
func (s *Observer) ObserveGroup(ctx context.Context, m *cluster.Map, group cluster.GroupID, requests ReportRequests) *health.Group {
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	o := &health.Observation{Map: m, OmitsFragments: true}
	hosts := slices.DeleteFunc(m.GetPlacement(group).ListHosts(), m.IsGone)
	o.Reports, o.Errors = CallNodes(ctx, s, m, hosts, func(node cluster.NodeID) (*health.NodeReport, error) {
		request := &replica.ReportRequest{Shard: group, RequiredIndex: requests[node].RequiredIndexes[group]}
		report, err := replica.GetReport.Call(ctx, s.Endpoint, node, request)
		if err != nil {
			return nil, err
		}
		// The answer has no map version, and zero would mean that the node has no map.
		return &health.NodeReport{MapVersion: m.Version, Replicas: []replica.Report{*report}}, nil
	})
	return o.GetGroup(group)
}

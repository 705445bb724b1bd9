package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

// reportTimeout exceeds the second that a node may spend on its report, and lets status answer within two.
const reportTimeout = 1600 * time.Millisecond

// maxParallelReportCount keeps the TLS handshakes of a first round in a large cluster from starving each other.
const maxParallelReportCount = 128

type reportRequest struct {
	// RequiredIndexes has the replica.ReportRequest.RequiredIndex of some of the node's groups.
	RequiredIndexes map[cluster.GroupID]uint64 `cbor:"1,keyasint,omitempty"`
}

// reportRequests has the request for some nodes. The others report on all writes so far.
type reportRequests map[cluster.NodeID]reportRequest

// buildRepeatedRequests returns the requests of a round that requires the same bodies as o, which may be nil.
func buildRepeatedRequests(o *health.Observation) reportRequests {
	requests := reportRequests{}
	if o == nil {
		return requests
	}
	for node, report := range o.Reports {
		indexes := map[cluster.GroupID]uint64{}
		for _, replicaReport := range report.Replicas {
			indexes[replicaReport.Group] = replicaReport.RequiredIndex
		}
		requests[node] = reportRequest{RequiredIndexes: indexes}
	}
	return requests
}

var errKnownDown = errors.New("it is down")

// callNodes runs call for all nodes concurrently. It does not wait for a node that both failure detectors consider down.
func callNodes[Response any](ctx context.Context, s *Server, m *cluster.Map, nodes []cluster.NodeID,
	call func(cluster.NodeID) (Response, error)) (map[cluster.NodeID]Response, map[cluster.NodeID]error) {
	responses, failures := map[cluster.NodeID]Response{}, map[cluster.NodeID]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			var response Response
			err := errKnownDown
			if record := m.Nodes[node]; record == nil || !record.IsDown || !s.config.Endpoint.IsSuspected(node) {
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

// limitCalls returns a function that runs call for at most maxParallelReportCount nodes at a time.
// The timeout of a call begins when it starts, so a node that waits for a slot is not reported as silent.
func limitCalls[Response any](ctx context.Context, timeout time.Duration,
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

// listPresentNodes returns the nodes that are not gone.
func listPresentNodes(m *cluster.Map) []cluster.NodeID {
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.Nodes)), m.IsGone)
}

// getNewestMap returns the control group's map or, if it does not answer within reportTimeout, this node's copy.
func (s *Server) getNewestMap(ctx context.Context) (m *cluster.Map, isCurrent bool, err error) {
	if s.config.Control.GetMap() == nil {
		return nil, false, control.ErrNotInitialized
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if m, err := s.config.Control.SyncMap(ctx); err == nil {
		return m, true, nil
	}
	return s.config.Control.GetMap(), false, nil
}

// observe asks every node for its report while the control group confirms the map, so that neither an unavailable
// control group nor a silent node makes it outlast timeout, up to maxParallelReportCount nodes.
// It fails only if this node has no map.
func (s *Server) observe(ctx context.Context, timeout time.Duration) (*health.Observation, error) {
	return s.observeWithRequests(ctx, timeout, nil)
}

func (s *Server) observeWithRequests(ctx context.Context, timeout time.Duration, requests reportRequests) (*health.Observation, error) {
	m := s.config.Control.GetMap()
	if m == nil {
		return nil, control.ErrNotInitialized
	}
	requestReport := func(ctx context.Context, node cluster.NodeID) (*health.NodeReport, error) {
		report, err := reportMethod.Call(ctx, s.config.Endpoint, node, new(requests[node]))
		if err == nil {
			report.ReceivedUnixMilli = s.config.Clock.Now().UnixMilli()
		}
		return report, err
	}
	roundCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	o := &health.Observation{Time: s.config.Clock.Now()}
	var confirmation sync.WaitGroup
	confirmation.Go(func() { o.Map, o.IsMapCurrent, _ = s.getNewestMap(roundCtx) })
	o.Reports, o.Errors = callNodes(ctx, s, m, listPresentNodes(m), limitCalls(ctx, timeout, requestReport))
	confirmation.Wait()

	newNodes := slices.DeleteFunc(listPresentNodes(o.Map), func(node cluster.NodeID) bool { return m.Nodes[node] != nil })
	reports, failures := callNodes(roundCtx, s, o.Map, newNodes, limitCalls(roundCtx, timeout, requestReport))
	maps.Copy(o.Reports, reports)
	maps.Copy(o.Errors, failures)
	return o, nil
}

// observeGroup asks only the nodes that may host a member of one group.
func (s *Server) observeGroup(ctx context.Context, m *cluster.Map, group cluster.GroupID, requests reportRequests) *health.Group {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	o := &health.Observation{Map: m}
	hosts := slices.DeleteFunc(m.GetPlacement(group).ListHosts(), m.IsGone)
	o.Reports, o.Errors = callNodes(ctx, s, m, hosts, func(node cluster.NodeID) (*health.NodeReport, error) {
		request := &replica.ReportRequest{Shard: group, RequiredIndex: requests[node].RequiredIndexes[group]}
		report, err := replica.GetReport.Call(ctx, s.config.Endpoint, node, request)
		if err != nil {
			return nil, err
		}
		// The answer has no map version, and zero would mean that the node has no map.
		return &health.NodeReport{MapVersion: m.Version, Replicas: []replica.Report{*report}}, nil
	})
	return o.GetGroup(group)
}

func findNode(m *cluster.Map, name string) (*cluster.Node, error) {
	if node := m.FindNode(name); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("%w: name %q", control.ErrNoSuchNode, name)
}

func findBucket(m *cluster.Map, name string) (*cluster.Bucket, error) {
	if bucket := m.Buckets[name]; bucket != nil {
		return bucket, nil
	}
	return nil, fmt.Errorf("%w: name %q", control.ErrNoSuchBucket, name)
}

// findBucketFilter returns the ID of the named bucket, or zero, which selects all buckets, for an empty name.
func findBucketFilter(m *cluster.Map, name string) (cluster.BucketID, error) {
	if name == "" {
		return 0, nil
	}
	bucket, err := findBucket(m, name)
	if err != nil {
		return 0, err
	}
	return bucket.ID, nil
}

func newBadRequest(format string, values ...any) error {
	return newError(http.StatusBadRequest, format, values...)
}

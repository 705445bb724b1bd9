package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	defaultInitTimeout = 10 * time.Minute
	pollInterval       = 25 * time.Millisecond
	// roundIntervalPerNode spaces out the rounds that ask every node, so their cost does not grow with the cluster.
	roundIntervalPerNode = 2 * time.Millisecond
)

// GetStatus asks every node and describes the cluster. It gives each reportTimeout to answer, and never fails.
func (s *Server) GetStatus(ctx context.Context, _ *adminapi.Empty) (*adminapi.Status, error) {
	status, _ := s.buildStatusWithUsage(ctx)
	return status, nil
}

func (s *Server) buildStatusWithUsage(ctx context.Context) (status *adminapi.Status, buckets []adminapi.Bucket) {
	status, o := s.buildStatus(ctx)
	if o == nil {
		return status, []adminapi.Bucket{}
	}
	buckets, status.Usage = s.describeUsage(ctx, o)
	return status, buckets
}

// buildStatus returns a nil observation if this node has no map.
func (s *Server) buildStatus(ctx context.Context) (*adminapi.Status, *health.Observation) {
	o, err := s.observe(ctx, reportTimeout)
	if err != nil {
		return health.BuildUninitializedStatus(s.config.Name), nil
	}
	return o.BuildStatus(s.config.Name), o
}

// WaitHealed returns as soon as a round finds the cluster healed, or with the latest summary after MaxWaitMillis.
// Between rounds it polls only the group with the largest backlog, so it sends few requests and returns promptly.
func (s *Server) WaitHealed(ctx context.Context, request *adminapi.WaitRequest) (*adminapi.Summary, error) {
	waitCtx, cancel := context.WithTimeout(ctx, time.Duration(request.MaxWaitMillis)*time.Millisecond)
	defer cancel()
	for {
		status, o := s.buildStatus(ctx)
		if request.IsSatisfiedBy(&status.Summary) {
			return &status.Summary, nil
		}
		async.Sleep(ctx, max(pollInterval, time.Duration(status.NodeCount)*roundIntervalPerNode))
		if o != nil {
			s.waitForSlowestGroup(waitCtx, o)
		}
		if waitCtx.Err() != nil {
			return &status.Summary, nil
		}
	}
}

func (s *Server) waitForSlowestGroup(ctx context.Context, o *health.Observation) {
	var slowest *health.Group
	var slowestByteCount int64
	for _, group := range o.ListGroups() {
		if _, byteCount := group.GetBacklog(); group.FindDefect() != "" && (slowest == nil || byteCount > slowestByteCount) {
			slowest, slowestByteCount = group, byteCount
		}
	}
	for slowest != nil && s.observeGroup(ctx, s.config.Control.GetMap(), slowest.ID).FindDefect() != "" {
		if !async.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// ListWaitingNodes names the nodes from which InitCluster would create a cluster now.
func (s *Server) ListWaitingNodes(ctx context.Context, _ *adminapi.Empty) (*adminapi.WaitingNodes, error) {
	names, err := s.config.Control.ListWaitingNodes(ctx)
	result := &adminapi.WaitingNodes{Names: append([]string{}, names...)}
	slices.SortFunc(result.Names, health.CompareNodeNames)
	if err != nil {
		result.Error = err.Error()
	}
	return result, nil
}

// InitCluster waits for the nodes, creates the cluster, and returns when every shard serves on every node.
func (s *Server) InitCluster(ctx context.Context, request *adminapi.InitRequest) (*adminapi.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(request.TimeoutMillis)*time.Millisecond, defaultInitTimeout))
	defer cancel()
	if _, err := s.config.Control.InitCluster(ctx, request.NodeCount, request.ShardCount, request.ChunkSize); err != nil {
		return nil, err
	}
	for {
		status, o := s.buildStatus(ctx)
		if status.IsHealed && hasMapOnAnsweringNodes(o) {
			return &status.Summary, nil
		}
		if !async.Sleep(ctx, max(pollInterval, time.Duration(status.NodeCount)*roundIntervalPerNode)) {
			return nil, fmt.Errorf("the cluster was created, but not every shard serves yet: %w", ctx.Err())
		}
	}
}

func hasMapOnAnsweringNodes(o *health.Observation) bool {
	for _, report := range o.Reports {
		if report.MapVersion == 0 {
			return false
		}
	}
	return true
}

// CheckStop says whether the named nodes can stop together without leaving a group short of complete voters.
func (s *Server) CheckStop(ctx context.Context, request *adminapi.StopRequest) (*adminapi.StopResult, error) {
	o, err := s.observe(ctx, reportTimeout)
	if err != nil {
		return nil, err
	}
	var nodes []cluster.NodeID
	for _, name := range request.Nodes {
		node, err := findNode(o.Map, name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node.ID)
	}
	return o.CheckStop(nodes), nil
}

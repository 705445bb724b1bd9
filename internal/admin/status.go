package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	defaultInitTimeout = 10 * time.Minute
	// stopBackfillTimeout is how long CheckStop waits for the bodies of the writes that preceded it.
	stopBackfillTimeout = 15 * time.Second
	// linkReportTimeout exceeds the four seconds that a node may spend on the probe of a link.
	linkReportTimeout = 6 * time.Second
)

// GetStatus asks every node and describes the cluster. It gives each observer.ReportTimeout to answer, and never fails.
func (s *Server) GetStatus(ctx context.Context, _ *adminapi.Empty) (*adminapi.Status, error) {
	status, _ := s.buildStatusWithUsage(ctx)
	return status, nil
}

func (s *Server) buildStatusWithUsage(ctx context.Context) (status *adminapi.Status, buckets []adminapi.Bucket) {
	addFeed := s.startFeedSurvey(ctx)
	status, o := s.buildStatus(ctx, nil)
	if addFeed(status); o == nil {
		return status, []adminapi.Bucket{}
	}
	markDrainedNodes(status, o)
	buckets, status.Usage = s.describeUsage(ctx, o)
	health.AddQuotaProblems(status, buckets)
	status.ObjectCount = max(status.ObjectCount-status.Usage.OrphanedObjectCount, 0)
	return status, buckets
}

// markDrainedNodes applies the conditions of GetDrainProgress.
func markDrainedNodes(status *adminapi.Status, o *health.Observation) {
	for id, node := range o.Map.Nodes {
		if !o.IsMapCurrent || !node.IsDrainRequested {
			continue
		}
		index := slices.IndexFunc(status.Nodes, func(row adminapi.NodeStatus) bool { return row.ID == id.String() })
		if index >= 0 && status.Nodes[index].ReplicaCount == 0 {
			status.Nodes[index].IsSafeToRemove = placement.GetDrainProgress(o.Map, id).IsSafeToRemove() && o.CheckLastCopies(id) == nil
		}
	}
}

// buildStatus returns a nil observation if this node has no map.
func (s *Server) buildStatus(ctx context.Context, requests observer.ReportRequests) (*adminapi.Status, *health.Observation) {
	o, err := s.observer.ObserveWithRequests(ctx, observer.ReportTimeout, requests)
	if err != nil {
		return health.BuildUninitializedStatus(s.config.Name, s.config.Control.ListQuarantinedDirectories()), nil
	}
	status := o.BuildStatus(s.config.Name)
	o.AddSplits(status)
	return status, o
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
	options := control.InitOptions{NodeCount: request.NodeCount, ShardCount: request.ShardCount, ChunkSize: request.ChunkSize, AutoSplit: request.AutoSplit}
	if _, err := s.config.Control.InitCluster(ctx, options); err != nil {
		return nil, err
	}
	for {
		status, o := s.buildStatus(ctx, nil)
		if status.IsHealed && hasMapOnAnsweringNodes(o) {
			return &status.Summary, nil
		}
		if !async.Sleep(ctx, getRoundInterval(status)) {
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
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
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
	for deadline := time.Now().Add(stopBackfillTimeout); ; {
		result := o.CheckStop(nodes)
		if result.IsSafe && o.Map.ClusterVersion >= cluster.Version5 {
			s.probeRequiredLinks(ctx, o, nodes)
			result = o.CheckStop(nodes)
		}
		if result.IsSafe || !o.HasQuorumsWithout(nodes) || time.Now().After(deadline) || !async.Sleep(ctx, pageRetryDelay) {
			return result, nil
		}
		if o, err = s.observer.ObserveWithRequests(ctx, observer.ReportTimeout, observer.BuildRepeatedRequests(o)); err != nil {
			return nil, err
		}
	}
}

// probeRequiredLinks updates o with the links between the voters that remain without nodes. Two followers exchange no message,
// so only a probe shows that their link has failed. A node that does not answer loses its report.
func (s *Server) probeRequiredLinks(ctx context.Context, o *health.Observation, nodes []cluster.NodeID) {
	links := o.ListRequiredLinks(nodes)
	answers, failures := observer.CallNodes(ctx, s.observer, o.Map, slices.Collect(maps.Keys(links)),
		observer.LimitCalls(ctx, linkReportTimeout, func(ctx context.Context, node cluster.NodeID) (*[]cluster.NodeID, error) {
			return probeLinksMethod.Call(ctx, s.config.Endpoint, node, new(links[node]))
		}))
	for node, failedLinks := range answers {
		o.Reports[node].FailedLinks = *failedLinks
	}
	for node, err := range failures {
		delete(o.Reports, node)
		o.Errors[node] = err
	}
}

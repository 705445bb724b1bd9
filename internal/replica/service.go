// Package replica serves the shards of one node to gateways, and performs the duties of their leaders.
package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/clustertime"
	"github.com/kavrel/kavrel/internal/network/liveness"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Control is what a group's leader needs from the control group.
type Control interface {
	cluster.MapSource
	// ReportSettled records that the membership of group matches that version of its placement.
	ReportSettled(ctx context.Context, group cluster.GroupID, placementVersion uint64) error
	GetLinks() *liveness.Links
}

// Config configures Start.
type Config struct {
	Endpoint *peer.Endpoint
	Metadata *metastore.Store
	Space    *freespace.Guard
	Host     *multiraft.Host
	Bodies   *chunkstore.Store
	Repair   *repair.Service
	Control  Control
	Clock    *clustertime.Clock
	Logger   *slog.Logger
	// AuditLog, unless nil, gets a record of each expiry.
	AuditLog *audit.Log
	// StagingBytes bounds the memory of the bodies that are arriving in fragments.
	StagingBytes int64
	// RowCacheBytes bounds the memory of the rows that queries have read.
	RowCacheBytes int64
}

// Service is the node's set of replicas.
type Service struct {
	config Config
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	stager *Stager
	rows   rowCache

	rebuildSlots *rebuildSlots
	// reconcilers maps each running *multiraft.Group to its *reconciler.
	reconcilers sync.Map
	// unsettledCount is the number of unsettled groups that this node led at the latest map change.
	unsettledCount atomic.Int64
	spaceReports   spaceReports
	medianEpoch    medianEpochCache
	// isStopping makes the node transfer its leaderships and decline new ones.
	isStopping atomic.Bool
}

// Start registers the peer methods and starts the leaders' duties.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, cancel: cancel, rebuildSlots: newRebuildSlots(), rows: newRowCache(config.RowCacheBytes), stager: StartStager(config.Endpoint, config.StagingBytes)}
	shardrpc.GetRoute.Handle(config.Endpoint, s.handleGetRoute)
	shardrpc.GetTerm.HandleInline(config.Endpoint, s.handleGetTerm)
	shardrpc.StoreBody.HandleWithBodies(config.Endpoint, s.handleStoreBody)
	shardrpc.MeasureSpace.Handle(config.Endpoint, s.handleMeasureSpace)
	shardrpc.ReadBody.HandleWithBodies(config.Endpoint, s.handleReadBody)
	shardrpc.Propose.Handle(config.Endpoint, s.handlePropose)
	shardrpc.ProposeMany.Handle(config.Endpoint, s.handleProposeMany)
	shardrpc.Query.Handle(config.Endpoint, s.handleQuery)
	shardrpc.QueryWithBody.HandleWithBodies(config.Endpoint, s.handleQueryWithBody)
	shardrpc.QueryMany.Handle(config.Endpoint, s.handleQueryMany)
	GetReport.Handle(config.Endpoint, s.handleGetReport)
	VerifyChunks.Handle(config.Endpoint, s.handleVerifyChunks)
	listFailedLinks.Handle(config.Endpoint, s.handleListFailedLinks)
	listRecordedNodes.Handle(config.Endpoint, s.handleListRecordedNodes)
	config.Endpoint.Receive(spaceMethod, s.spaceReports.receiveReport)
	s.tasks.Go(func() { s.runSpaceReports(ctx) })
	s.tasks.Go(func() { config.Host.RunTasks(ctx, s.startReconciler) })
	s.tasks.Go(func() { s.followPlacements(ctx) })
	s.tasks.Go(func() { config.Host.RunTasks(ctx, s.startMaintenance) })
	return s
}

// Close stops the leaders' duties.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

// getActiveVersion returns the highest cluster version that this node knows to be active in group.
func (s *Service) getActiveVersion(group *multiraft.Group) uint32 {
	version := getShardState(group).Version
	if clusterMap := s.config.Control.GetMap(); clusterMap != nil {
		return max(version, clusterMap.ClusterVersion)
	}
	return version
}

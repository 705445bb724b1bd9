// Package repair fetches the bodies that a replica lacks from its peers, and serves their fetches. It never writes a reference.
//
// It also starts the other work on a node's bodies, which is in its subpackages.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/repair/background"
	"github.com/kavrel/kavrel/internal/repair/bodyscrub"
	"github.com/kavrel/kavrel/internal/repair/deletion"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/repair/inspection"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/load"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/repair/schedule"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// urgentQueueLength bounds the hints for bodies that a reader waits for. On overflow they are dropped.
	urgentQueueLength = 64
	urgentWorkerCount = 4
	maxScanCount      = 2
	// minHandshakeReserve is the part of the upload limit that is left to handshakes, which are charged after they are sent.
	// minUploadBurst holds one of them. Neither exceeds a quarter of the limit.
	minHandshakeReserve = 64 << 10
	minUploadBurst      = 8 << 10
)

// Config configures New.
type Config struct {
	Endpoint *peer.Endpoint
	Metadata *metastore.Store
	Maps     cluster.MapSource
	// UploadLimiter paces the transport's repair connections. The service keeps it at the configured rate.
	UploadLimiter *rate.Limiter
	// UploadBytesPerSecond is the rate that applies unless the cluster's settings name one.
	UploadBytesPerSecond int64
	// MemoryBytes bounds the bodies that are being fetched.
	MemoryBytes int64
	// IsCompleteVoter is that of deletion.Config.
	IsCompleteVoter func(ctx context.Context, node cluster.NodeID, shard cluster.GroupID) bool
	// InspectMethod calls the Inspector of a node for its replica.
	InspectMethod peer.Method[inspection.Request, inspection.Result]
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Service runs backfill and the reference scan for the replicas of one node.
type Service struct {
	*load.Monitor
	// Pacer spaces the background work of the node, except backfill.
	Pacer     *pace.Pacer
	Deleter   *deletion.Deleter
	Inspector *inspection.Inspector

	config  Config
	host    *multiraft.Host
	store   *inventory.Store
	metrics *metrics
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	dispatcher *dispatcher
	scrubber   *bodyscrub.Scrubber
	// scans bounds the required scans that run, and reads the fetches of each class that are being served.
	scans  *semaphore.Weighted
	reads  map[chunkstore.Class]*semaphore.Weighted
	urgent chan shardrpc.BodyRequest
	// workers maps a cluster.GroupID to its *worker.
	workers sync.Map
	// missingBodies and missingBytes are the sums over the workers.
	missingBodies, missingBytes atomic.Int64
	// indexEventCount counts the calls of the hooks that can make a replica require a scan or a verification.
	indexEventCount atomic.Uint64

	uploadMutex sync.Mutex
	uploads     schedule.UploadAllocator
	// paceTimers end the rate of each receiver.
	paceTimers map[cluster.NodeID]*time.Timer
}

// New returns a service whose loss hooks can be given to the chunk store. It does nothing until Start.
func New(config Config) *Service {
	config.MemoryBytes = max(config.MemoryBytes, maxBatchBytes)
	s := &Service{
		config: config, Monitor: load.NewMonitor(config.Endpoint), Pacer: pace.New(config.Registerer),
		scans: semaphore.NewWeighted(maxScanCount), urgent: make(chan shardrpc.BodyRequest, urgentQueueLength),
	}
	s.dispatcher = newDispatcher(s)
	s.store = &inventory.Store{Metadata: config.Metadata, GetTable: inventory.GetChunkTable, Maps: config.Maps, OnMissing: s.Wake, OnUnverified: s.announceUnverifiedBody}
	s.Deleter = deletion.New(deletion.Config{
		Node: config.Endpoint.Node(), Store: s.store, Maps: config.Maps, IsCompleteVoter: config.IsCompleteVoter,
		Inspect: func(ctx context.Context, node cluster.NodeID, request *inspection.Request) (*inspection.Result, error) {
			return config.InspectMethod.Call(ctx, config.Endpoint, node, request)
		},
		Logger: config.Logger, Registerer: config.Registerer,
	})
	s.Inspector = &inspection.Inspector{Store: s.store, Backfill: s, Pacer: s.Pacer}
	s.scrubber = bodyscrub.New(bodyscrub.Config{
		Store: s.store, Maps: config.Maps, HasClientLoad: s.HasClientLoad, Logger: config.Logger, Registerer: config.Registerer,
	})
	s.metrics = newMetrics(s)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.applyUploadLimit()
	return s
}

// SetBodies must precede the first call of RecordReferences.
func (s *Service) SetBodies(bodies *chunkstore.Store) {
	s.store.Bodies, s.reads = bodies, map[chunkstore.Class]*semaphore.Weighted{}
	for _, class := range []chunkstore.Class{chunkstore.ClassUrgentRepair, chunkstore.ClassRepair, chunkstore.ClassMove} {
		s.reads[class] = semaphore.NewWeighted(int64(readsPerDisk * len(bodies.ListDisks())))
	}
}

// Start registers the peer methods and starts the background work.
func (s *Service) Start(host *multiraft.Host) {
	s.host = host
	s.registerPeerMethods()
	s.tasks.Go(func() { host.RunTasks(s.ctx, s.startWorker) })
	s.tasks.Go(s.runPeriodicScans)
	s.tasks.Go(func() {
		s.RunAmbientMeter(s.ctx, func() (cluster.NodeID, bool) { return s.drawPeer(s.config.Endpoint.Node()) })
	})
	s.tasks.Go(s.followSettings)
	s.tasks.Go(func() { s.Deleter.Run(s.ctx, host) })
	s.tasks.Go(func() { s.scrubber.Run(s.ctx) })
	for range urgentWorkerCount {
		s.tasks.Go(s.runUrgentFetches)
	}
}

func (s *Service) registerPeerMethods() {
	fetchMethod.HandleWithBodies(s.config.Endpoint, s.handleFetch)
	holders.Method.Handle(s.config.Endpoint, s.handleLocate)
	probeMethod.Handle(s.config.Endpoint, s.handleProbe)
	shardrpc.ReportBadBody.Handle(s.config.Endpoint, s.Inspector.HandleBadBodyReport)
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

// RecordClientOperation is RecordClientRequest for an operation that began at startTime and has just succeeded.
func (s *Service) RecordClientOperation(operation pace.Operation, startTime time.Time) {
	s.Pacer.RecordLatency(operation, time.Since(startTime))
	s.RecordClientRequest()
}

// Prioritize asks for a body ahead of the backlog. It is a hint and never blocks.
func (s *Service) Prioritize(shard cluster.GroupID, id chunk.ID) {
	async.TrySend(s.urgent, shardrpc.BodyRequest{Shard: shard, ID: id})
}

// Wake makes the replica of a shard check whether it lacks bodies, as it must after a snapshot. It never blocks.
func (s *Service) Wake(shard cluster.GroupID) {
	if w := s.getWorker(shard); w != nil {
		w.requestPass()
	}
}

// GetSettledIndex implements inspection.Backfill.
func (s *Service) GetSettledIndex(shard cluster.GroupID) (uint64, bool) {
	if w := s.getWorker(shard); w != nil {
		return w.settledIndex.Load(), true
	}
	return 0, false
}

// GetStatus returns the node's repair activity.
func (s *Service) GetStatus() Status {
	progress := s.dispatcher.getProgress()
	status := Status{
		BytesPerSecond: progress.BytesPerSecond, BodiesPerSecond: progress.BodiesPerSecond, IsThrottled: progress.IsThrottled,
		MeasuredBytesPerSecond: progress.MeasuredBytesPerSecond, UploadLimitBytesPerSecond: s.getUploadLimit(), SampleDuration: progress.SampleDuration,
	}
	status.LastScrubUnixMilli, status.ScrubPassDuration = s.scrubber.GetProgress()
	return status
}

// getWorker returns nil if the node has no replica of the shard.
func (s *Service) getWorker(shard cluster.GroupID) *worker {
	value, _ := s.workers.Load(shard)
	w, _ := value.(*worker)
	return w
}

func (s *Service) listWorkers() (workers []*worker) {
	for _, value := range s.workers.Range {
		workers = append(workers, value.(*worker))
	}
	return workers
}

func (s *Service) runUrgentFetches() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case request := <-s.urgent:
			if w := s.getWorker(request.Shard); w != nil {
				s.logError("fetch a body", w.fetchOne(request.ID))
			}
		}
	}
}

func (s *Service) getUploadLimit() int64 {
	if clusterMap := s.config.Maps.GetMap(); clusterMap != nil && clusterMap.Settings.RepairBytesPerSecond > 0 {
		return clusterMap.Settings.RepairBytesPerSecond
	}
	return s.config.UploadBytesPerSecond
}

// applyUploadLimit leaves capacity for a full burst and for handshakes, so that no one-second window exceeds the limit.
func (s *Service) applyUploadLimit() {
	limit := s.getUploadLimit()
	burst := min(max(limit/64, minUploadBurst), (limit-1)/4+1)
	reserve := min(max(limit/64, minHandshakeReserve), (limit-1)/4+1)
	s.config.UploadLimiter.SetBurst(int(burst))
	s.config.UploadLimiter.SetLimit(max(rate.Limit(limit-burst-reserve), rate.Limit(limit)/2))
}

func (s *Service) followSettings() {
	for {
		_, changed := s.config.Maps.WatchMap()
		s.applyUploadLimit()
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
		}
	}
}

func (s *Service) logError(operation string, err error) {
	background.LogError(s.ctx, s.config.Logger, operation, err)
}

// Package repair finds the bodies that a replica lacks and fetches them from its peers.
//
// Missing work is durable: it is the difference between a shard's chunk table and the node's body index.
// The missing set caches that difference, and the reference scan recomputes it. Repair never writes a reference.
package repair

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/chunkstore"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/peer"
)

const (
	// urgentQueueLength bounds the hints for bodies that a reader waits for. On overflow they are dropped.
	urgentQueueLength = 64
	urgentWorkerCount = 4
	maxScanCount      = 2
	// readsPerDisk bounds the fetches that a source reads at once from each of its disks.
	readsPerDisk = 4
	// minUploadBurst is the smallest burst that the transport accepts.
	minUploadBurst = 64 << 10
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
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Service runs backfill, the reference scan and the scrub for the replicas of one node.
type Service struct {
	config  Config
	host    *multiraft.Host
	bodies  *chunkstore.Store
	metrics *metrics
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	// Foreground receives the latencies of client work, which steer the pace of repair.
	Foreground LatencyMonitor
	pacer      *pacer
	scrubber   *scrubber
	// memory, scans and reads bound the bytes being fetched, the running scans and the fetches being served.
	memory, scans, reads *semaphore.Weighted
	urgent               chan BodyRequest

	mutex   sync.Mutex
	workers map[cluster.GroupID]*worker
}

// New returns a service whose loss hooks can be given to the chunk store. It does nothing until Start.
func New(config Config) *Service {
	config.MemoryBytes = max(config.MemoryBytes, maxBatchBytes)
	s := &Service{
		config:  config,
		memory:  semaphore.NewWeighted(config.MemoryBytes),
		scans:   semaphore.NewWeighted(maxScanCount),
		urgent:  make(chan BodyRequest, urgentQueueLength),
		workers: map[cluster.GroupID]*worker{},
	}
	s.pacer = newPacer()
	s.scrubber = newScrubber(s)
	s.metrics = newMetrics(s)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.applyUploadLimit()
	return s
}

// SetBodies must precede the first call of RecordReferences.
func (s *Service) SetBodies(bodies *chunkstore.Store) {
	s.bodies, s.reads = bodies, semaphore.NewWeighted(int64(readsPerDisk*len(bodies.ListDisks())))
}

// Start registers the peer methods and starts the background work.
func (s *Service) Start(host *multiraft.Host) {
	s.host = host
	fetchMethod.HandleWithBodies(s.config.Endpoint, s.handleFetch)
	RecheckBody.Handle(s.config.Endpoint, s.handleRecheck)
	s.tasks.Go(func() { host.RunForEachGroup(s.ctx, s.runWorker) })
	s.tasks.Go(s.followSettings)
	s.tasks.Go(s.runShardCleanup)
	s.tasks.Go(func() { s.scrubber.runPeriodicPasses(s.ctx) })
	s.tasks.Go(func() { s.scrubber.runFastPasses(s.ctx) })
	for range urgentWorkerCount {
		s.tasks.Go(s.runUrgentFetches)
	}
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

// Prioritize asks for a body ahead of the backlog. It is a hint and never blocks.
func (s *Service) Prioritize(shard cluster.GroupID, id chunk.ID) {
	async.TrySend(s.urgent, BodyRequest{Shard: shard, ID: id})
}

// GetStatus returns the node's repair activity.
func (s *Service) GetStatus() Status {
	status := s.pacer.getStatus()
	status.UploadLimitBytesPerSecond = s.getUploadLimit()
	status.LastScrubUnixMilli, status.ScrubPassDuration = s.scrubber.getProgress()
	return status
}

func (s *Service) getWorker(shard cluster.GroupID) *worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.workers[shard]
}

// sumBacklogs returns the missing bodies and bytes of all replicas.
func (s *Service) sumBacklogs() (bodyCount, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, w := range s.workers {
		bodyCount, byteCount = bodyCount+w.missingBodies.Load(), byteCount+w.missingBytes.Load()
	}
	return bodyCount, byteCount
}

func (s *Service) runUrgentFetches() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case request := <-s.urgent:
			if w := s.getWorker(request.Shard); w != nil {
				s.logError("fetch a body", w.fetchOne(s.ctx, request.ID))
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

// applyUploadLimit leaves room for a full burst, so that no one-second window exceeds the limit.
func (s *Service) applyUploadLimit() {
	limit := s.getUploadLimit()
	burst := max(limit/64, minUploadBurst)
	s.config.UploadLimiter.SetBurst(int(burst))
	s.config.UploadLimiter.SetLimit(rate.Limit(max(limit-2*burst, limit/2)))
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

// logError reports a failed background step, which is retried later.
func (s *Service) logError(operation string, err error) {
	if err != nil && s.ctx.Err() == nil && !isCancellation(err) {
		s.config.Logger.Error("repair could not "+operation, "error", err)
	}
}

// yieldAfter sleeps for as long as the work since start took, which halves a background loop's use of its core.
func yieldAfter(start time.Time) { time.Sleep(min(time.Since(start), 50*time.Millisecond)) }

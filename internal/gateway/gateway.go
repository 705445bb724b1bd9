// Package gateway turns S3 operations into requests to shards: it splits uploads into replicated
// chunks, verifies downloads and merges listings. It keeps no durable state.
package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/gateway/admission"
	"github.com/kavrel/kavrel/internal/gateway/spool"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/shardclient"
)

// leaderWaitBytes estimates the memory of a waiting request's connection and goroutines, with a margin.
const leaderWaitBytes = 128 << 10

// Control is the part of *control.Agent that a gateway uses.
type Control interface {
	cluster.MapSource
	SyncMap(ctx context.Context) (*cluster.Map, error)
	RecordCall(ctx context.Context, call *object.Call, result control.CallResult) error
	CreateBucket(ctx context.Context, request *object.BucketRequest, template cluster.Bucket) (*cluster.Bucket, error)
	UpdateBucket(ctx context.Context, request *object.BucketRequest, name string, modify func(*cluster.Bucket) error) (*cluster.Bucket, error)
	BeginBucketDeletion(ctx context.Context, caller object.Caller, bucket *cluster.Bucket, attempt uint64) (*cluster.Bucket, error)
	FinishBucketDeletion(ctx context.Context, caller object.Caller, bucket *cluster.Bucket) error
	CancelBucketDeletion(ctx context.Context, bucket *cluster.Bucket) error
	FinishBucketUnseal(ctx context.Context, bucket *cluster.Bucket) error
	FinishBucketDelivery(ctx context.Context, bucket *cluster.Bucket) error
}

// Config configures New.
type Config struct {
	Endpoint *peer.Endpoint
	Control  Control
	Spool    *spool.Spool
	Shards   *shardclient.Client
	// Fragments may be nil if no chunk is coded.
	Fragments *fragments.Client
	// MemoryBytes is divided among uploads (3/8), downloads and their cache (7/16), listings (1/16) and
	// background copies (1/8). Each share but the cache may be exceeded by one chunk. Changes of buckets take a further eighth.
	MemoryBytes int64
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Gateway implements s3api.Backend. Its methods are safe for concurrent use.
type Gateway struct {
	endpoint  *peer.Endpoint
	control   Control
	shards    *shardclient.Client
	fragments *fragments.Client
	logger    *slog.Logger
	metrics   *metrics
	tasks     *async.TaskGroup

	reads, writes      *admission.Limiter
	bucketChanges      *admission.Limiter
	writeWindow        *admission.WriteWindow
	maxLeaderWaitCount int64
	transferMemory     *admission.TransferBudget
	spool              *spool.Spool
	forwardedBytes     *semaphore.Weighted
	shardCalls         *semaphore.Weighted
	slowChunks         admission.Smoother
	storingChunkCount  atomic.Int64
	backlog            *admission.Backlog
	windowMemory       *windowMemory
	streams            *streamQueue
	cache              *chunkCache
	quotas             *quotaKeeper
	hints              *lookupHints
	listedKeySize      keySizeEstimate
	hedges             hedgePolicy
	lookups            *async.Coalescer[lookupKey, *object.QueryResult]
}

// New returns a gateway. It starts no goroutine and needs no map until the first request.
func New(config Config) *Gateway {
	metrics, tasks, eighth := newMetrics(config.Registerer), async.NewTaskGroup(), config.MemoryBytes/8
	g := &Gateway{
		endpoint:       config.Endpoint,
		control:        config.Control,
		shards:         config.Shards,
		fragments:      config.Fragments,
		logger:         config.Logger,
		metrics:        metrics,
		tasks:          tasks,
		transferMemory: admission.NewTransferBudget(3 * eighth / 2),
		spool:          config.Spool,
		forwardedBytes: semaphore.NewWeighted(eighth / 4),
		shardCalls:     semaphore.NewWeighted(config.MemoryBytes / memoryPerShardCall),
		backlog:        admission.NewBacklog(eighth),
		windowMemory:   newWindowMemory(4*eighth - eighth/2),
		streams:        newStreamQueue(),
		hints:          newLookupHints(),
		lookups:        async.NewCoalescer[lookupKey, *object.QueryResult](tasks),
	}
	g.quotas = newQuotaKeeper(tasks, func(ctx context.Context, bucket *cluster.Bucket, prefix string) (object.UsageResult, error) {
		return g.shards.QueryUsage(ctx, bucket, object.UsageQuery{Prefix: prefix, MayScan: true})
	}, func() int { return len(g.GetMap().Nodes) })
	g.cache = g.windowMemory.cache
	metrics.registerGauge("kavrel_gateway_download_window_bytes", "Content that downloads hold for their clients.", nil, g.windowMemory.usedBytes.Load)
	g.maxLeaderWaitCount = config.MemoryBytes / leaderWaitBytes
	g.reads, g.writes = g.newLimiter("read", eighth/2), g.newLimiter("write", 3*eighth/2)
	g.bucketChanges = g.newLimiter("control", eighth)
	g.writeWindow = admission.NewWriteWindow(g.writes.Memory.GetWaiterCount, metrics.rejections.WithLabelValues("write"))
	metrics.registerGauge("kavrel_gateway_write_window", "Writes that may run at once in a saturated cluster, or 0 below saturation.", nil, g.writeWindow.GetLimit)
	metrics.registerGauge("kavrel_gateway_transfer_buffer_bytes", "Memory into which uploads read from their clients.", nil, g.transferMemory.GetUsedBytes)
	metrics.registerGauge("kavrel_gateway_spool_bytes", "Size of the files that hold the incomplete chunks of slow uploads.", nil, g.spool.GetFileBytes)
	metrics.registerGauge("kavrel_gateway_background_copy_bytes", "Bytes of acknowledged chunks that are still on their way to a replica.",
		nil, g.backlog.GetUsedBytes)
	return g
}

func (g *Gateway) newLimiter(direction string, memoryBytes int64) *admission.Limiter {
	limiter := admission.NewLimiter(memoryBytes, g.getExemptRequestCount, g.metrics.rejections.WithLabelValues(direction))
	g.metrics.registerAdmission(direction, limiter)
	return limiter
}

// runInWindow runs commit once the write window has room for it.
func (g *Gateway) runInWindow(ctx context.Context, commit func() (*object.Result, error)) (*object.Result, error) {
	write, err := g.writeWindow.StartWrite(ctx)
	if err != nil {
		return nil, err
	}
	isCommitted := false
	defer func() { write.Finish(isCommitted) }()
	result, err := commit()
	isCommitted = getResultError(result, err) == nil
	return result, err
}

// getExemptRequestCount returns how many requests do not count as active, because they wait for a silent leader to be
// replaced. An overloaded shard keeps answering, so overload is still refused at the limit.
func (g *Gateway) getExemptRequestCount() int64 {
	return min(g.shards.GetWaitingCallCount(), g.maxLeaderWaitCount)
}

// Close drops the background copies and waits for all background work. Requests should have ended before.
func (g *Gateway) Close() { g.tasks.Close() }

// GetMap returns the node's copy of the map, or nil before the node has joined a cluster.
func (g *Gateway) GetMap() *cluster.Map { return g.control.GetMap() }

// SyncMap returns a map that has every change which was acknowledged before the call.
func (g *Gateway) SyncMap(ctx context.Context) (*cluster.Map, error) {
	clusterMap, err := g.control.SyncMap(ctx)
	return clusterMap, convertControlError(err)
}

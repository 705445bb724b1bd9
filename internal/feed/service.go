// Package feed delivers the change feeds of the shards that a node leads: to webhooks, and to a second site.
//
// All progress is in the shards' queues, so any leader continues where another has stopped, and may repeat a delivery.
// An event leaves its queue only after its consumer has confirmed it.
package feed

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/internal/webhook"
)

// leftoverCheckInterval is how often a node without any subscription in its map looks for queues to delete.
const leftoverCheckInterval = time.Minute

// Control is the part of *control.Agent that the service uses.
type Control interface {
	cluster.MapSource
	SyncMap(ctx context.Context) (*cluster.Map, error)
	IsLeader() bool
}

// Objects is the part of *gateway.Gateway that the service uses.
type Objects interface {
	siteapi.Gateway
	DownloadInBackground(ctx context.Context, bucket *cluster.Bucket, query *object.Query, start object.StartDownload) error
	CopyInBackground(ctx context.Context, content *object.StoredContent, writer io.Writer) error
	UpdateBucket(ctx context.Context, request *object.BucketRequest, name string, update func(*cluster.Bucket) error) error
}

// Config configures Start.
type Config struct {
	Control Control
	Shards  *shardclient.Client
	Objects Objects
	// OpenDestination returns the client of the replication of source, by the remotes of m. It sends nothing.
	OpenDestination func(m *cluster.Map, source *cluster.Bucket) (destination.Destination, error)
	// Host and Replicas are nil on a gateway-only node, which delivers nothing.
	Host     *multiraft.Host
	Replicas *replica.Service
	// WaitForTime returns the time on which a majority of the clocks agrees.
	WaitForTime func(context.Context) (cluster.TimeInterval, error)
	// Dial opens the connections to webhooks. Nil selects TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// MemoryBytes bounds the content on its way to one destination.
	MemoryBytes int64
	// LabelsBuckets gives the metrics the names of buckets in place of their IDs.
	LabelsBuckets bool
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	config   Config
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	metrics  *metrics
	webhooks clientCache[*webhook.Target]
	remotes  clientCache[*remoteBucket]
}

// Start returns a service that has one idle goroutine until the cluster uses the feed.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, cancel: cancel, metrics: newMetrics(config.Registerer)}
	if config.Host != nil {
		s.tasks.Go(func() {
			if s.waitForUse(ctx) {
				s.tasks.Go(func() { s.runCoordinator(ctx) })
				config.Host.RunTasks(ctx, s.newShardStep)
			}
		})
	}
	return s
}

// Close ends the deliveries.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
	s.webhooks.retain(nil)
	s.remotes.retain(nil)
}

// IsInUse reports whether m, which may be nil, has a webhook or a replicated bucket.
func IsInUse(m *cluster.Map) bool {
	return m != nil && (len(m.Webhooks) > 0 || len(ListReplicatedBuckets(m)) > 0)
}

// ListReplicatedBuckets returns them in no particular order.
func ListReplicatedBuckets(m *cluster.Map) (buckets []*cluster.Bucket) {
	for _, bucket := range m.Buckets {
		if bucket.Replication != nil {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// waitForUse returns false when ctx ends.
func (s *Service) waitForUse(ctx context.Context) bool {
	hasQueues := func(group *multiraft.Group) bool {
		return s.config.Replicas.OpenShard(group).GetShardState().FeedQueueCount > 0
	}
	for {
		m, changed := s.config.Control.WatchMap()
		if IsInUse(m) || slices.ContainsFunc(s.config.Host.ListGroups(), hasQueues) {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-changed:
		case <-time.After(leftoverCheckInterval):
		}
	}
}

// Package admin serves a node's admin address: the signed API, the console, metrics and probes.
// Every operation is also a method of Server, and any node can run it for the whole cluster.
package admin

import (
	"context"
	"log/slog"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/console"
	"github.com/kavrel/kavrel/internal/admin/history"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/admin/recovery"
	"github.com/kavrel/kavrel/internal/admin/unproven"
	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/feed"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/replication/remote"
	"github.com/kavrel/kavrel/internal/s3/s3api"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/freespace"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Config configures New.
type Config struct {
	// Name is the node's name.
	Name string
	// BootID is equal for the nodes of one machine.
	BootID    string
	Endpoint  *peer.Endpoint
	Metadata  *metastore.Store
	Control   *control.Agent
	Shards    *shardclient.Client
	Feed      *feed.Service
	Clock     cluster.Clock
	Space     *freespace.Guard
	Fragments *fragments.Client
	// Holder and Encoder are nil on a gateway-only node.
	Holder  *holder.Service
	Encoder *encoder.Service
	// MetadataEncryption is nil on a node without a metadata key.
	MetadataEncryption *adminapi.MetadataEncryption
	// Host, Replicas, Repair and Bodies may be nil on a gateway-only node.
	Host     *multiraft.Host
	Replicas *replica.Service
	Repair   *repair.Service
	Bodies   *chunkstore.Store
	// WaitForFormerReplicas returns nil once Host lists the replicas in every quarantined metadata directory.
	WaitForFormerReplicas func(context.Context) error
	// AuditLog, unless nil, gets a record of each change.
	AuditLog *audit.Log
	// ResumeBucketOperation finishes the operation that a bucket's record has in progress.
	ResumeBucketOperation func(context.Context, *cluster.Bucket) error
	// UpdateBucket changes a bucket's record and delivers it to every shard.
	UpdateBucket func(ctx context.Context, request *object.BucketRequest, name string, update func(*cluster.Bucket) error) error
	// Gateway serves the console's objects, and stores what an import reads over the connections of Dial.
	Gateway s3api.Backend
	Dial    remote.Dialer
	// RootKeys may sign requests and log in to the console.
	RootKeys []cluster.AccessKey
	// Registry is served at /metrics.
	Registry *prometheus.Registry
	// Activity has the metrics of S3, the gateway and repair. Unlike Registry, it reads no disk.
	Activity prometheus.Gatherer
	// LabelsBuckets gives the usage metrics the names of buckets.
	LabelsBuckets bool
	Logger        *slog.Logger
}

// Server implements the admin operations and is the http.Handler of the admin address.
type Server struct {
	config   Config
	observer *observer.Observer
	recovery *recovery.Service
	// unproven is nil on a gateway-only node.
	unproven  *unproven.Service
	release   string
	handler   http.Handler
	console   *console.Console
	verifier  sigv4.Verifier
	nonces    nonceSet
	overviews singleflight.Group
	history   *history.Recorder

	// lifetime ends in Close, under mutex, so that no request is added to requests afterwards.
	lifetime context.Context
	cancel   context.CancelFunc
	mutex    sync.Mutex
	requests sync.WaitGroup
}

// New registers the server's peer methods and metrics. Call it before the endpoint starts.
func New(config Config) *Server {
	s := &Server{config: config, release: GetRelease()}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.observer = &observer.Observer{Endpoint: config.Endpoint, Control: config.Control, Clock: config.Clock}
	s.recovery = recovery.New(recovery.Config{
		Name: config.Name, Endpoint: config.Endpoint, Control: config.Control, Clock: config.Clock, Host: config.Host, Logger: config.Logger,
		WaitForFormerReplicas: config.WaitForFormerReplicas, ResumeBucketOperation: config.ResumeBucketOperation, CountObjects: s.countObjects,
	})
	if config.Host != nil {
		s.unproven = unproven.New(unproven.Config{
			Name: config.Name, Endpoint: config.Endpoint, Maps: config.Control, Host: config.Host, Shards: config.Shards, Logger: config.Logger,
		})
		s.requests.Go(func() { s.unproven.Run(s.lifetime) })
	}
	s.history = history.NewRecorder(config.Name, config.Clock.Now())
	s.requests.Go(s.recordHistory)
	s.handler = s.buildRoutes()
	s.registerPeerMethods()
	config.Registry.MustRegister(newCollector(s), newUsageCollector(s))
	return s
}

// ServeHTTP answers 503 after Close, which also makes /readyz fail.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mutex.Lock()
	isClosed := s.lifetime.Err() != nil
	if !isClosed {
		s.requests.Add(1)
	}
	s.mutex.Unlock()
	if isClosed {
		writeError(w, newError(http.StatusServiceUnavailable, "%s is stopping; ask another node", s.config.Name))
		return
	}
	defer s.requests.Done()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	s.handler.ServeHTTP(w, r.WithContext(ctx))
}

// Close cancels the HTTP requests in progress and waits for them. Peer methods are served until the endpoint closes.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.requests.Wait()
}

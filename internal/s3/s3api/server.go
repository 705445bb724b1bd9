// Package s3api serves the S3 protocol over HTTP: addressing, signatures, authorization, body decoding and XML.
// It stores nothing itself; a Backend holds the buckets and objects.
package s3api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/audit"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/headerlimit"
	"github.com/kavrel/kavrel/internal/s3/policy"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/s3/webidentity"
)

// DefaultMaxConnections is the default of Config.MaxConnections.
const DefaultMaxConnections = 16384

const (
	maxHeaderBytes = headerlimit.MaxHeaderBytes
	headerTimeout  = 20 * time.Second
	idleTimeout    = 2 * time.Minute
	// stallTimeout bounds one read of a request body and one write of at most maxWriteBytes.
	stallTimeout = time.Minute
	// defaultKeepAliveInterval is half of the shortest default read timeout among the AWS SDKs.
	defaultKeepAliveInterval = 15 * time.Second
	// failureLogsPerSecond and failureLogBurst keep an outage from flooding the log. Metrics count every failure.
	failureLogsPerSecond = 1
	failureLogBurst      = 10
)

// Config configures a Server.
type Config struct {
	Backend Backend
	Clock   cluster.Clock
	// WaitForTime, unless nil, replaces Clock as the time of a request's arrival and of later checks of its key.
	WaitForTime func(context.Context) (cluster.TimeInterval, error)
	// CheckMap, unless nil, returns an error while the map of Backend must not authorize a request with the given
	// value of cluster.RecoveryHeader, which may be empty.
	CheckMap func(recoveryHeader string) error
	// PrepareReplication returns template with its ID, once the destination is ready. isOperator is true for the root key.
	PrepareReplication func(ctx context.Context, bucket *cluster.Bucket, template cluster.Replication, isOperator bool) (*cluster.Replication, error)
	// RootKeys are accepted in addition to the keys of the cluster map. Several may share an ID during a rotation.
	RootKeys []cluster.AccessKey
	// Domains enable virtual-host addressing: a request to the host BUCKET.DOMAIN names that bucket.
	Domains []string
	// TrustedProxies are the networks whose X-Forwarded-For and X-Forwarded-Proto describe the client.
	TrustedProxies []netip.Prefix
	// AuditLog, unless nil, gets a record of each request.
	AuditLog *audit.Log
	// TLSCertificateFile and TLSKeyFile, if set, enable HTTPS. Changed files take effect within ten seconds.
	TLSCertificateFile string
	TLSKeyFile         string
	// Above MaxConnections requests in progress, a request gets 503 and its connection is closed. Above as many open
	// connections, a new one replaces those that have been idle longest. At most twice as many are open.
	MaxConnections int
	// DocumentMemoryBytes bounds the large XML bodies and responses of running requests, and separately the responses
	// that are being built from the cluster map. At least 16 MiB are used for each.
	DocumentMemoryBytes int64
	// Logger defaults to a logger that discards.
	Logger *slog.Logger
	// Registerer receives the metrics unless it is nil.
	Registerer prometheus.Registerer
}

// Server is an S3 endpoint.
type Server struct {
	backend            Backend
	clock              cluster.Clock
	waitForTime        func(context.Context) (cluster.TimeInterval, error)
	checkMap           func(string) error
	prepareReplication func(context.Context, *cluster.Bucket, cluster.Replication, bool) (*cluster.Replication, error)
	rootKeys           []cluster.AccessKey
	// domains are in lower case and ordered longest first.
	domains           []string
	maxConnections    int64
	keepAliveInterval time.Duration
	disconnectTimeout time.Duration
	logger            *slog.Logger
	logLimiter        *rate.Limiter
	metrics           *metrics
	router            router
	verifier          sigv4.Verifier
	documents         partialDocuments
	documentMemory    *documentMemory
	encodingMemory    *semaphore.Weighted
	trustedProxies    []netip.Prefix
	policies          *policy.Cache
	identities        webidentity.Verifier
	auditLog          *audit.Log

	httpServer       *http.Server
	usesTLS          bool
	getCertificate   func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	cancelRequests   context.CancelFunc
	requestsCanceled <-chan struct{}
	connectionCount  atomic.Int64
	connections      *connectionTracker
	transfers        transferTracker
	pauses           pauseMeter
	// startPauseMeter starts the one goroutine of pauses, which ends in Shutdown.
	startPauseMeter func()

	isKeepAliveDisabled atomic.Bool

	// mutex orders additions to activeRequests before the wait in Shutdown.
	mutex          sync.Mutex
	isClosed       bool
	activeRequests sync.WaitGroup
}

// NewServer validates config and loads the TLS certificate. It starts no goroutine.
func NewServer(config Config) (*Server, error) {
	for index, key := range config.RootKeys {
		if key.ID == "" || key.Secret == "" {
			return nil, fmt.Errorf("root key %d has an empty ID or secret", index)
		}
	}
	server := &Server{
		backend:            config.Backend,
		clock:              config.Clock,
		waitForTime:        config.WaitForTime,
		checkMap:           config.CheckMap,
		rootKeys:           slices.Clone(config.RootKeys),
		maxConnections:     int64(cmp.Or(config.MaxConnections, DefaultMaxConnections)),
		keepAliveInterval:  defaultKeepAliveInterval,
		disconnectTimeout:  defaultDisconnectTimeout,
		logger:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		logLimiter:         rate.NewLimiter(failureLogsPerSecond, failureLogBurst),
		router:             newRouter(),
		documentMemory:     newDocumentMemory(max(config.DocumentMemoryBytes, minDocumentMemoryBytes)),
		encodingMemory:     semaphore.NewWeighted(max(config.DocumentMemoryBytes, minDocumentMemoryBytes)),
		connections:        newConnectionTracker(),
		trustedProxies:     config.TrustedProxies,
		policies:           policy.NewCache(max(config.DocumentMemoryBytes, minDocumentMemoryBytes) / 2),
		auditLog:           config.AuditLog,
		usesTLS:            config.TLSCertificateFile != "" || config.TLSKeyFile != "",
		prepareReplication: config.PrepareReplication,
	}
	for index := range server.rootKeys {
		server.rootKeys[index].CanConfigure = true
		server.rootKeys[index].CanReplicate = true
	}
	for _, domain := range config.Domains {
		server.domains = append(server.domains, strings.ToLower(strings.Trim(domain, ".")))
	}
	slices.SortFunc(server.domains, func(a, b string) int { return len(b) - len(a) })
	server.httpServer = &http.Server{
		Handler:                      http.HandlerFunc(server.serveHTTP),
		DisableGeneralOptionsHandler: true,
		ReadHeaderTimeout:            headerTimeout,
		IdleTimeout:                  idleTimeout,
		MaxHeaderBytes:               maxHeaderBytes,
		Protocols:                    new(http.Protocols),
		ConnContext:                  server.newConnectionContext,
		ConnState:                    server.countConnection,
		ErrorLog:                     slog.NewLogLogger(server.logger.Handler(), slog.LevelDebug),
	}
	// HTTP/2 stays off: net/http buffers up to 1 MiB per connection for a request that waits for its memory budget.
	// See journal/s3-compatibility.md.
	server.httpServer.Protocols.SetHTTP1(true)
	if server.usesTLS {
		loader, err := newCertificateLoader(config.TLSCertificateFile, config.TLSKeyFile, server.logger)
		if err != nil {
			return nil, err
		}
		server.getCertificate = loader.getCertificate
		server.httpServer.TLSConfig = &tls.Config{GetCertificate: loader.getCertificate, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
	}
	server.metrics = newMetrics(config.Registerer, &server.connectionCount)
	baseContext, cancel := context.WithCancel(context.Background())
	server.httpServer.BaseContext = func(net.Listener) context.Context { return baseContext }
	server.cancelRequests, server.requestsCanceled = cancel, baseContext.Done()
	server.startPauseMeter = sync.OnceFunc(func() { go server.pauses.measurePauses(baseContext) })
	return server, nil
}

// Serve accepts connections from listener, which it closes. It returns nil after Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	defer s.connections.addListener(listener)()
	s.startPauseMeter()
	limitUnsentBytes(listener)
	if s.usesTLS {
		listener = tls.NewListener(listener, s.httpServer.TLSConfig)
	}
	err := s.httpServer.Serve(headerlimit.NewListener(listener))
	if errors.Is(err, http.ErrServerClosed) || s.isKeepAliveDisabled.Load() && errors.Is(err, net.ErrClosed) {
		return nil
	}
	return fmt.Errorf("serve S3 on %s: %w", listener.Addr(), err)
}

// Shutdown stops accepting connections and lets running requests finish until ctx ends. It then breaks the
// remaining connections and returns the error of ctx. The backend is not in use once Shutdown has returned.
// After DisableKeepAlives, it also serves the requests that are on their way on open connections.
func (s *Server) Shutdown(ctx context.Context) error {
	if s.isKeepAliveDisabled.Load() {
		s.connections.drainConnections(ctx, s.logger)
	}
	err := s.httpServer.Shutdown(ctx)
	if err != nil {
		err = errors.Join(err, s.httpServer.Close())
	}
	s.cancelRequests()
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.activeRequests.Wait()
	return err
}

// DisableKeepAlives makes each later response close its connection. Idle connections stay open, because closing one
// races with the client's next request.
func (s *Server) DisableKeepAlives() { s.isKeepAliveDisabled.Store(true) }

// addActiveRequest reports whether the server is open, in which case the caller must call activeRequests.Done.
func (s *Server) addActiveRequest() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.activeRequests.Add(1)
	}
	return !s.isClosed
}

func (s *Server) countConnection(connection net.Conn, state http.ConnState) {
	s.connections.recordState(connection, state)
	headerlimit.RecordState(connection, state)
	switch state {
	case http.StateNew:
		s.connectionCount.Add(1)
		for evicted := s.connections.evictIdleConnection(s.maxConnections); evicted != nil; evicted = s.connections.evictIdleConnection(s.maxConnections) {
			// Closing the TLS layer would wait for a client that does not read.
			_ = getRawConnection(evicted).Close()
		}
	case http.StateClosed:
		s.connectionCount.Add(-1)
	}
}

package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/admin"
	"github.com/kavrel/kavrel/internal/s3/headerlimit"
	"github.com/kavrel/kavrel/internal/s3/s3api"
)

const adminIdleTimeout = time.Minute

// memoryPerS3Connection lowers the connection limit of a small node, whose budgets do not count connections.
// One with a request in progress takes about 45 KiB, and twice that with TLS.
const memoryPerS3Connection = 128 << 10

// minS3ConnectionCount is the limit at the lowest --memory. Only a simulated node has less memory.
const minS3ConnectionCount = 1024

// removalAnswerTimeout is how long a removed node lets its admin requests finish.
const removalAnswerTimeout = 3 * time.Second

func (n *Node) startServers() error {
	if err := n.startS3Server(); err != nil {
		return err
	}
	return n.startAdminServers()
}

func (n *Node) startS3Server() (err error) {
	config := n.config
	n.registerAuditMetrics()
	connectionCount := max(int(config.MemoryBytes/memoryPerS3Connection), minS3ConnectionCount)
	if config.TLSCertificateFile != "" {
		connectionCount /= 2
	}
	n.s3, err = s3api.NewServer(s3api.Config{
		PrepareReplication: n.Feed.PrepareReplication,
		Backend:            n.Gateway, RootKeys: config.RootKeys, Domains: config.S3Domains, Clock: config.Clock, WaitForTime: n.clock.WaitForTime,
		CheckMap: n.Control.CheckRequest, TLSCertificateFile: config.TLSCertificateFile, TLSKeyFile: config.TLSKeyFile,
		MaxConnections: min(connectionCount, cmp.Or(config.MaxS3Connections, s3api.DefaultMaxConnections)),
		TrustedProxies: config.TrustedProxies, AuditLog: config.AuditLog,
		DocumentMemoryBytes: n.getMemoryShare(documentMemoryPercent),
		Logger:              config.Logger, Registerer: n.activity,
	})
	if err != nil {
		return err
	}
	listener, err := n.environment.ServerNetwork.Listen(config.S3Address)
	if err != nil {
		return fmt.Errorf("listen on --s3-addr: %w", err)
	}
	go func() { n.serveErrors <- n.s3.Serve(listener) }()
	n.deferClose(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		// The only error is that of ctx.
		_ = n.s3.Shutdown(ctx)
	})
	return nil
}

// startAdminServers serves the admin address and any metrics address, which share one limit of connections.
func (n *Node) startAdminServers() error {
	network, connections := n.environment.ServerNetwork, &connectionLimiter{maxCount: maxAdminConnections}
	listener, err := network.Listen(n.config.AdminAddress)
	if err != nil {
		return fmt.Errorf("listen on --admin-addr: %w", err)
	}
	servePlainRequest := admin.RestrictToOpenPaths(n.serveAdminRequest, "use https://, because the node has a certificate")
	n.startAdminServer(admin.AcceptTLS(listener, n.s3.GetCertificateSource()), connections, func(w http.ResponseWriter, r *http.Request) {
		connection := r.Context().Value(connectionKey{}).(*headerlimit.Connection).Conn
		if r.TLS = admin.GetTLSState(connection); admin.SkipsTLS(connection) && !n.config.IsAdminInsecure {
			servePlainRequest(w, r)
		} else {
			n.serveAdminRequest(w, r)
		}
	})
	if n.config.MetricsAddress == "" {
		return nil
	}
	if listener, err = network.Listen(n.config.MetricsAddress); err != nil {
		return fmt.Errorf("listen on --metrics-addr: %w", err)
	}
	n.startAdminServer(listener, connections, admin.RestrictToOpenPaths(n.serveAdminRequest, "commands and the console need the node's --admin-addr"))
	return nil
}

func (n *Node) startAdminServer(listener net.Listener, connections *connectionLimiter, handler http.HandlerFunc) {
	server := &http.Server{
		Handler: connections.wrapHandler(handler), ReadHeaderTimeout: adminIdleTimeout, IdleTimeout: adminIdleTimeout,
		MaxHeaderBytes: headerlimit.MaxHeaderBytes, ConnContext: connections.admitConnection,
		ConnState: func(connection net.Conn, state http.ConnState) {
			headerlimit.RecordState(connection, state)
			connections.recordState(connection, state)
		},
		ErrorLog: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
	}
	go func() { n.serveErrors <- server.Serve(headerlimit.NewListener(listener)) }()
	n.closers = append(n.closers, func() error {
		if n.Control.IsRemoved() {
			// The command that removed this node may wait for its answer here.
			ctx, cancel := context.WithTimeout(context.Background(), removalAnswerTimeout)
			defer cancel()
			_ = server.Shutdown(ctx) // Close ends the remaining requests.
		}
		return server.Close()
	})
}

// canLabelBuckets reports whether metrics may name buckets. Whoever reaches them needs no key.
func (c *Config) canLabelBuckets() bool {
	return c.PublishesBucketNames || admin.IsLoopback(c.AdminAddress) && c.MetricsAddress == ""
}

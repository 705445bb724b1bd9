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
const memoryPerS3Connection = 64 << 10

// removalAnswerTimeout is how long a removed node lets its admin requests finish.
const removalAnswerTimeout = 3 * time.Second

func (n *Node) startServers() error {
	if err := n.startS3Server(); err != nil {
		return err
	}
	return n.startAdminServer()
}

func (n *Node) startS3Server() (err error) {
	config := n.config
	n.s3, err = s3api.NewServer(s3api.Config{
		Backend: n.Gateway, RootKeys: config.RootKeys, Domains: config.S3Domains, Clock: config.Clock, WaitForTime: n.nodeClock.WaitForTime,
		GetMajorityTime: n.nodeClock.GetMajorityTime, CheckMap: n.Control.CheckMap, TLSCertificateFile: config.TLSCertificateFile, TLSKeyFile: config.TLSKeyFile,
		MaxConnections:      min(int(config.MemoryBytes/memoryPerS3Connection), cmp.Or(config.MaxS3Connections, s3api.DefaultMaxConnections)),
		DocumentMemoryBytes: n.getMemoryShare(documentMemoryPercent),
		Logger:              config.Logger, Registerer: n.Registry,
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

func (n *Node) startAdminServer() error {
	listener, err := n.environment.ServerNetwork.Listen(n.config.AdminAddress)
	if err != nil {
		return fmt.Errorf("listen on --admin-addr: %w", err)
	}
	connections := &connectionLimiter{maxCount: maxAdminConnections}
	server := &http.Server{
		Handler: connections.wrapHandler(n.serveAdminRequest), ReadHeaderTimeout: adminIdleTimeout, IdleTimeout: adminIdleTimeout,
		MaxHeaderBytes: headerlimit.MaxHeaderBytes, ConnContext: connections.admitConnection,
		ConnState: func(connection net.Conn, state http.ConnState) {
			headerlimit.RecordState(connection, state)
			connections.recordState(connection, state)
		},
		ErrorLog: slog.NewLogLogger(n.config.Logger.Handler(), slog.LevelDebug),
	}
	listener = admin.AcceptTLS(listener, n.s3.GetCertificateSource())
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
	return nil
}

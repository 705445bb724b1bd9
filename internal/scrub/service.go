// Package scrub finds damaged metadata. It rereads the node's metadata files, and compares the state of each group
// between its voters.
package scrub

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// Config configures Start.
type Config struct {
	Endpoint *peer.Endpoint
	Metadata *metastore.Store
	Host     *multiraft.Host
	Maps     cluster.MapSource
	Logger   *slog.Logger
}

// Service is the metadata scrub of one node.
type Service struct {
	config Config
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// mismatchMutex serializes the updates of mismatch rows, and mismatchAdded wakes runResolver.
	mismatchMutex  sync.Mutex
	mismatchAdded  chan struct{}
	snapshotChecks *semaphore.Weighted
}

// Start registers the peer methods and starts the periodic passes.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, cancel: cancel, mismatchAdded: make(chan struct{}, 1), snapshotChecks: semaphore.NewWeighted(maxSnapshotCheckCount)}
	VerifyFile.Handle(config.Endpoint, s.handleVerifyFile)
	compareMethod.Handle(config.Endpoint, s.handleCompare)
	digestMethod.Handle(config.Endpoint, s.handleDigest)
	mismatchMethod.Handle(config.Endpoint, s.handleMismatch)
	s.tasks.Go(func() { s.runPasses(ctx, s.scrubFiles) })
	s.tasks.Go(func() { s.runPasses(ctx, s.scrubStates) })
	s.tasks.Go(func() { s.runResolver(ctx) })
	s.tasks.Go(func() { s.runSnapshotChecks(ctx) })
	return s
}

// Close stops the passes.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

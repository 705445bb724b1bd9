// Package scrub finds damaged metadata. It rereads the node's metadata files, checks each replica's rows against their
// digest, and compares the digests of each group's voters.
package scrub

import (
	"context"
	"log/slog"
	"sync"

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
	// mismatchMutex serializes the updates of mismatch rows.
	mismatchMutex sync.Mutex
	// resolvers maps each running *multiraft.Group to its *resolver.
	resolvers sync.Map
}

// Start registers the peer methods and starts the periodic passes.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, cancel: cancel}
	VerifyFile.Handle(config.Endpoint, s.handleVerifyFile)
	compareMethod.Handle(config.Endpoint, s.handleCompare)
	sumMethod.Handle(config.Endpoint, s.handleSum)
	pageMethod.Handle(config.Endpoint, s.handlePage)
	mismatchMethod.Handle(config.Endpoint, s.handleMismatch)
	s.tasks.Go(func() { s.runPasses(ctx, s.scrubFiles) })
	s.tasks.Go(func() { s.runPasses(ctx, s.scrubRows) })
	s.tasks.Go(func() { s.runPasses(ctx, s.compareSums) })
	s.tasks.Go(func() { s.runDegradedComparisons(ctx) })
	s.tasks.Go(func() { config.Host.RunTasks(ctx, s.startResolver) })
	return s
}

// Close stops the passes.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

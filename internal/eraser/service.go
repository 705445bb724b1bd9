// Package eraser removes the names, metadata and chunk keys of deleted versions from a node's files.
//
// A pass truncates the Raft logs and rewrites the database. The periodic pass gives the bound, and a job proves the
// result for `kavrel cluster erase-deleted`. Both need cluster.Version5.
package eraser

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// defaultPassInterval leaves 13 hours of a day for the rewrite: garbage lasts two hours, and the logs one more.
	defaultPassInterval = 8 * time.Hour
	// A periodic pass deletes the entries that are older than 1/logAgeDivisor of the interval. A member that was absent for less needs no snapshot.
	logAgeDivisor = 8
	retryDelay    = time.Minute
	// pauseFactor times the duration of a compaction follows it.
	pauseFactor = 3
	// maxStepDelay bounds the wait of a compaction for the Pacer.
	maxStepDelay = 2 * time.Second
)

// Config configures Start.
type Config struct {
	Endpoint *peer.Endpoint
	Metadata *metastore.Store
	Host     *multiraft.Host
	Maps     cluster.MapSource
	Pacer    *pace.Pacer
	// PassInterval is the longest time between the starts of two periodic passes. Zero selects the default.
	// Each is up to a quarter shorter, so that the voters of a shard rarely compact together.
	PassInterval time.Duration
	// HasSpace reports whether the metadata volume has room for compactions.
	HasSpace func() bool
	// ListKeptPaths returns the directories with rows that the node keeps outside Metadata.
	ListKeptPaths func() ([]string, error)
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Service runs the passes of one node.
type Service struct {
	config      Config
	ctx         context.Context
	cancel      context.CancelFunc
	tasks       sync.WaitGroup
	erasedUntil prometheus.Gauge

	mutex sync.Mutex
	jobs  map[string]*job
}

// schedule is stored, so that restarts do not postpone the periodic pass.
type schedule struct {
	// StartUnixMilli is the start of the latest complete pass, or zero.
	StartUnixMilli int64 `cbor:"1,keyasint,omitempty"`
	DueUnixMilli   int64 `cbor:"2,keyasint,omitempty"`
}

func makeScheduleKey() []byte { return metastore.SpaceNode.MakeNamedKey("erasure-schedule") }

// Start registers Poll and begins the periodic passes.
func Start(config Config) *Service {
	config.PassInterval = cmp.Or(config.PassInterval, defaultPassInterval)
	s := &Service{config: config, jobs: map[string]*job{}}
	s.erasedUntil = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "kavrel_erase_pass_timestamp_seconds", Help: "Start of the latest complete periodic pass that erases deleted versions from the metadata files, or 0.",
	})
	s.ctx, s.cancel = context.WithCancel(context.Background())
	Poll.Handle(config.Endpoint, s.handlePoll)
	s.tasks.Go(func() {
		for async.Sleep(s.ctx, retryDelay) {
			if err := s.runPeriodicPass(s.ctx); err != nil && s.ctx.Err() == nil {
				config.Logger.Warn("could not erase deleted versions from the metadata files", "error", err)
			}
		}
	})
	return s
}

// Close stops the passes, and waits for them.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
}

// runPeriodicPass waits until the next pass is due, and runs it.
func (s *Service) runPeriodicPass(ctx context.Context) error {
	if m := s.config.Maps.GetMap(); m == nil || m.ClusterVersion < cluster.Version5 {
		return nil
	}
	var stored schedule
	isFound, err := metastore.GetRow(s.config.Metadata, makeScheduleKey(), &stored)
	if err != nil {
		return err
	} else if !isFound {
		return s.saveSchedule(schedule{}, time.Now())
	}
	s.erasedUntil.Set(float64(stored.StartUnixMilli / 1000))
	// A later time comes from a wrong clock, so the pass may be overdue.
	if delay := time.Until(time.UnixMilli(stored.DueUnixMilli)); delay <= s.config.PassInterval && !async.Sleep(ctx, delay) {
		return ctx.Err()
	}
	startTime, indexes := time.Now(), s.readAppliedIndexes(ctx)
	if !async.Sleep(ctx, s.config.PassInterval/logAgeDivisor) {
		return ctx.Err()
	}
	// One replica that keeps its log must not delay the others.
	truncationCtx, cancel := context.WithTimeout(ctx, s.config.PassInterval/logAgeDivisor)
	defer cancel()
	if err := s.truncateLogs(truncationCtx, indexes, func(string) {}); err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("a replica keeps the names of deleted versions until the next pass", "error", err)
	}
	if err := s.rewriteFiles(ctx, func(string) {}); err != nil {
		return err
	}
	s.config.Logger.Info("erased deleted versions from the metadata files", "deleted_before", startTime)
	return s.saveSchedule(schedule{StartUnixMilli: startTime.UnixMilli()}, startTime)
}

func (s *Service) saveSchedule(next schedule, startTime time.Time) error {
	next.DueUnixMilli = startTime.Add(s.config.PassInterval - rand.N(s.config.PassInterval/4)).UnixMilli()
	return s.config.Metadata.Set(makeScheduleKey(), codec.Marshal(&next), pebble.NoSync)
}

// listShards omits the control group, which has no object keys.
func (s *Service) listShards() (shards []*multiraft.Group) {
	for _, group := range s.config.Host.ListGroups() {
		if group.ID() != cluster.ControlGroup {
			shards = append(shards, group)
		}
	}
	return shards
}

// readAppliedIndexes omits a replica that has ended, and all of them once ctx has.
func (s *Service) readAppliedIndexes(ctx context.Context) map[*multiraft.Group]uint64 {
	indexes := map[*multiraft.Group]uint64{}
	for _, group := range s.listShards() {
		if index, err := group.ReadAppliedIndex(ctx); err == nil {
			indexes[group] = index
		}
	}
	return indexes
}

// truncateLogs deletes each replica's entries through its index, and waits until no snapshot is staged. It empties indexes.
func (s *Service) truncateLogs(ctx context.Context, indexes map[*multiraft.Group]uint64, report func(string)) error {
	return waitUntilClear(ctx, report, func() (obstacle string, err error) {
		for group, index := range indexes {
			if isTruncated, _ := group.TruncateLogThrough(ctx, index); isTruncated || group.Context().Err() != nil {
				delete(indexes, group)
			} else {
				obstacle = "shard " + group.ID().String() + " keeps its log for a snapshot, a start-up check or a mismatch"
			}
		}
		hasFiles, err := s.config.Host.DiscardAbandonedSnapshots()
		if hasFiles {
			obstacle = stagedSnapshotObstacle
		}
		return obstacle, err
	})
}

func (s *Service) rewriteFiles(ctx context.Context, report func(string)) error {
	waitForSpace := func() error {
		defer report("the metadata files are being rewritten")
		return waitUntilClear(ctx, report, func() (string, error) {
			if !s.config.HasSpace() {
				return "the metadata volume has too little free space for a rewrite", nil
			}
			return "", nil
		})
	}
	if err := waitForSpace(); err != nil {
		return err
	}
	var resumeTime time.Time
	return s.config.Metadata.EraseDeletedRows(ctx, func(ctx context.Context, byteCount int64, compact func() error) error {
		if !async.Sleep(ctx, time.Until(resumeTime)) {
			return ctx.Err()
		} else if err := waitForSpace(); err != nil {
			return err
		}
		return s.config.Pacer.Run(ctx, pace.Work{Class: chunkstore.ClassScrub, ByteCount: byteCount, MaxDelay: maxStepDelay}, func() error {
			startTime := time.Now()
			defer func() { resumeTime = time.Now().Add(pauseFactor * time.Since(startTime)) }()
			return compact()
		})
	})
}

// Package holder stores and serves a node's fragments, rebuilds those that it lacks, and collects those that are garbage.
//
// A holder is no member of the shard. The map names its slots, and the shard's stripe table says which fragments they
// have. Its missing work is the difference between that table and its body index (I3).
package holder

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/repair/background"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// spaceCheckInterval is how often the node looks for fragments of shards in which it has no slot.
const spaceCheckInterval = 20 * time.Second

// Control is what a holder needs from the control group.
type Control interface {
	cluster.MapSource
	CompleteHolderMove(ctx context.Context, shard cluster.GroupID, set cluster.HolderSet) error
}

// Config configures New.
type Config struct {
	Endpoint *peer.Endpoint
	Control  Control
	Client   *fragments.Client
	Repair   *repair.Service
	Pace     fragments.PaceFunc
	// MemoryBytes bounds the decodes for any node. Half as much bounds the fragments that this one fetches.
	// ReadMemoryBytes bounds those that it rehashes, or has read for background work and not sent yet.
	MemoryBytes, ReadMemoryBytes int64
	Logger                       *slog.Logger
	Registerer                   prometheus.Registerer
}

// Service is the holder on one storage node.
type Service struct {
	config  Config
	bodies  *chunkstore.Store
	metrics metrics
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	// fetches admits the missing fragments of all shards, nearest to loss first. Work in one of these budgets waits only
	// for later ones, of any node, so it cannot deadlock.
	fetches, decodes, reads *fragments.Budget
	// custody orders the answers with which the node confirms that it keeps a fragment, which read-lock it, with deletions.
	custody    sync.RWMutex
	mismatches mismatchSet

	mutex   sync.Mutex
	workers map[cluster.GroupID]*worker
}

type metrics struct{ rebuiltFragments, rebuiltBytes, deletedFragments prometheus.Counter }

// New returns a service whose Wake can be given to the chunk store's hooks. It does nothing until Start.
func New(config Config) *Service {
	s := &Service{
		config: config, workers: map[cluster.GroupID]*worker{},
		fetches: fragments.NewBudget(config.MemoryBytes / 2), decodes: fragments.NewBudget(config.MemoryBytes), reads: fragments.NewBudget(config.ReadMemoryBytes),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	factory := promauto.With(config.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "kavrel_coding_" + name + "_total", Help: help})
	}
	s.metrics = metrics{
		rebuiltFragments: newCounter("rebuilt_fragments", "Missing fragments that this node has decoded or copied."),
		rebuiltBytes:     newCounter("rebuilt_bytes", "Size of the missing fragments that this node has decoded or copied."),
		deletedFragments: newCounter("deleted_fragments", "Fragments that this node has deleted as garbage or after a move."),
	}
	newGauge := func(name, help string, get func(Backlog) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kavrel_coding_" + name, Help: help}, func() (sum float64) {
			for _, report := range s.ListLatestReports() {
				sum += float64(get(report.Backlog))
			}
			return sum
		})
	}
	newGauge("missing_fragments", "Fragments that this node's slots lack.", func(b Backlog) int64 { return b.MissingCount })
	newGauge("unavailable_chunks", "Coded chunks of this node's slots that its latest pass could not decode.", func(b Backlog) int64 { return b.LostChunkCount + b.UnreachableChunkCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kavrel_coding_absent_holders", Help: "Most holders of one shard and code that are down, lost or being rebuilt in this node's map.",
	}, func() float64 { return float64(countAbsentHolders(config.Control.GetMap())) })
	newGauge("missing_bytes", "Size of the fragments that this node's slots lack.", func(b Backlog) int64 { return b.MissingBytes })
	return s
}

// countAbsentHolders accepts a nil map.
func countAbsentHolders(m *cluster.Map) (maxCount int) {
	if m == nil {
		return 0
	}
	for _, placement := range m.Shards {
		for _, set := range placement.HolderSets {
			count := 0
			for _, slot := range set.Slots {
				if node := m.Nodes[slot.Holder]; node == nil || node.IsDown || slot.Reason == cluster.HolderMoveRebuild {
					count++
				}
			}
			maxCount = max(maxCount, count)
		}
	}
	return maxCount
}

// Start registers the peer methods and starts the background work. The repair service has its bodies by then.
func (s *Service) Start() {
	s.bodies = s.config.Repair.GetStore().Bodies
	s.registerPeerMethods()
	s.tasks.Go(s.superviseWorkers)
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

// Wake makes the node check its fragments in space, if that has any. It never blocks.
func (s *Service) Wake(space chunkstore.SpaceID) {
	if shard, hasFragments := space.GetFragmentShard(); hasFragments {
		if w := s.getWorker(shard); w != nil {
			async.Signal(w.wakeup)
		}
	}
}

// WakeAll is Wake for every space.
func (s *Service) WakeAll() {
	for _, w := range s.listWorkers() {
		async.Signal(w.wakeup)
	}
}

func (s *Service) getWorker(shard cluster.GroupID) *worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.workers[shard]
}

func (s *Service) listWorkers() []*worker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.workers))
}

// getSlots returns the slot of this node in each holder set of shard.
func (s *Service) getSlots(m *cluster.Map, shard cluster.GroupID) map[cluster.CodeID]int {
	if m == nil || m.GetPlacement(shard) == nil {
		return nil
	}
	return m.GetPlacement(shard).GetSlotsOf(s.config.Endpoint.Node())
}

// superviseWorkers gives a worker to each shard of which the node has a slot or a fragment, and wakes it when the
// shard's placement changes.
func (s *Service) superviseWorkers() {
	var previous []*cluster.Placement
	spaceCheck := time.NewTimer(0)
	defer spaceCheck.Stop()
	for {
		m, mapChanged := s.config.Control.WatchMap()
		if m != nil {
			for index, placement := range m.Shards {
				if shard := cluster.GroupID(index); index >= len(previous) || placement != previous[index] {
					s.wakeWorker(shard, len(s.getSlots(m, shard)) > 0)
				}
			}
			previous = m.Shards
		}
		select {
		case <-s.ctx.Done():
			return
		case <-mapChanged:
		case <-spaceCheck.C:
			spaceCheck.Reset(async.GetTickDelay(spaceCheckInterval))
			s.logError("list the spaces of fragments", s.startWorkersForSpaces())
		}
	}
}

func (s *Service) startWorkersForSpaces() error {
	spaces, err := s.bodies.ListSpaces()
	if err != nil {
		return err
	}
	quarantined, err := s.bodies.ListQuarantinedChunks(1)
	for _, space := range slices.AppendSeq(spaces, maps.Keys(quarantined)) {
		if shard, hasFragments := space.GetFragmentShard(); hasFragments && s.getWorker(shard) == nil {
			s.wakeWorker(shard, true)
		}
	}
	return err
}

// wakeWorker starts the worker of shard if it has none and isNeeded.
func (s *Service) wakeWorker(shard cluster.GroupID, isNeeded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w := s.workers[shard]; w != nil {
		async.Signal(w.wakeup)
	} else if isNeeded {
		s.workers[shard] = s.newWorker(shard)
		s.tasks.Go(s.workers[shard].run)
	}
}

// removeWorker reports whether the worker of shard may end, because the node still has no slot of it.
func (s *Service) removeWorker(shard cluster.GroupID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.getSlots(s.config.Control.GetMap(), shard)) > 0 {
		return false
	}
	delete(s.workers, shard)
	return true
}

func (s *Service) logError(operation string, err error) {
	background.LogError(s.ctx, s.config.Logger, operation, err)
}

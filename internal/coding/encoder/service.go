// Package encoder is the part of erasure coding that runs on a shard's replicas. Its leader codes the queued chunks
// and the stripes with dead bytes, and every voter answers the holders' questions about stripes.
package encoder

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/coding/fragments"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/shard"
)

// roundInterval is how often a node looks for work in its replicas.
const roundInterval = 3 * time.Second

// Control is what a shard's leader needs from the control group.
type Control interface {
	cluster.MapSource
	AddHolderSet(ctx context.Context, shard cluster.GroupID, code cluster.CodeID) error
	RemoveHolderSet(ctx context.Context, shard cluster.GroupID, set cluster.HolderSet) error
}

// Config configures Start.
type Config struct {
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Control  Control
	Client   *fragments.Client
	Repair   *repair.Service
	Pace     fragments.PaceFunc
	// Propose commits a maintenance command on the leader of group, and returns its refusal as an error.
	Propose func(ctx context.Context, group *multiraft.Group, command *object.Command) error
	// MemoryBytes bounds the fragments of the stripes that are being coded, unless one alone needs more.
	// A stripe above MaxStripeBytes is refused.
	MemoryBytes, MaxStripeBytes int64
	Logger                      *slog.Logger
	Registerer                  prometheus.Registerer
}

// Service is the encoder on one storage node.
type Service struct {
	config  Config
	metrics metrics
	memory  *fragments.Budget
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	// resumeTime holds the earliest start of a deferrable stripe during a rebuild. It is empty while one waits for that time or runs.
	resumeTime chan time.Time

	mutex  sync.Mutex
	shards map[*multiraft.Group]*shardEncoder
}

type metrics struct {
	// memberBytes and writtenBytes have the label cause.
	memberBytes, writtenBytes    *prometheus.CounterVec
	failedStripes, rescuedBodies prometheus.Counter
}

// stripeCause is the reason for a new stripe.
type stripeCause struct {
	// label is the value of the metrics' label cause.
	label string
	// isUrgent means that the stripe restores redundancy.
	isUrgent bool
}

var (
	causeTransition = stripeCause{label: "transition"}
	causeRecoding   = stripeCause{label: "recoding"}
	causeDamage     = stripeCause{label: causeRecoding.label, isUrgent: true}
)

// Start registers the peer methods and starts the background work.
func Start(config Config) *Service {
	s := &Service{config: config, memory: fragments.NewBudget(config.MemoryBytes), shards: map[*multiraft.Group]*shardEncoder{}}
	s.resumeTime = make(chan time.Time, 1)
	s.resumeTime <- time.Time{}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	factory := promauto.With(config.Registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "kavrel_coding_" + name + "_total", Help: help}
	}
	s.metrics = metrics{
		memberBytes:   factory.NewCounterVec(describe("member_bytes", "Size of the chunks in the stripes that this node has committed."), []string{"cause"}),
		writtenBytes:  factory.NewCounterVec(describe("written_bytes", "Size of the fragments of the stripes that this node has committed."), []string{"cause"}),
		failedStripes: factory.NewCounter(describe("failed_stripes", "Stripes that this node has begun and abandoned. Their chunks stay as they were.")),
		rescuedBodies: factory.NewCounter(describe("rescued_bodies", "Copies that this node has restored from fragments without a stripe.")),
	}
	for _, cause := range []string{causeTransition.label, causeRecoding.label} {
		s.metrics.memberBytes.WithLabelValues(cause)
		s.metrics.writtenBytes.WithLabelValues(cause)
	}
	fragments.ListMethod.Handle(config.Endpoint, s.handleList)
	fragments.StripesMethod.Handle(config.Endpoint, s.handleStripes)
	fragments.RecodeMethod.Handle(config.Endpoint, s.handleRecode)
	RescueMethod.Handle(config.Endpoint, s.handleRescue)
	s.tasks.Go(s.runRounds)
	s.tasks.Go(s.runRescues)
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

// getState returns the zero state for the control group.
func getState(group *multiraft.Group) shard.State {
	if machine, isShard := group.GetStateMachine().(interface{ GetState() shard.State }); isShard {
		return machine.GetState()
	}
	return shard.State{}
}

// runRounds starts an encoder for each shard that this node leads and that uses erasure coding. Others cost no goroutine.
func (s *Service) runRounds() {
	for async.WaitForTick(s.ctx, roundInterval) {
		m := s.config.Control.GetMap()
		if m == nil || m.ClusterVersion < cluster.Version5 {
			continue
		}
		for _, group := range s.config.Host.ListGroups() {
			if placement := m.GetPlacement(group.ID()); placement.IsServing() && group.GetStatus().IsLeader &&
				(getState(group).Coding != shard.CodingState{} || len(placement.HolderSets) > 0) {
				s.startEncoder(group)
			}
		}
	}
}

func (s *Service) startEncoder(group *multiraft.Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shards[group] != nil {
		return
	}
	e := &shardEncoder{Service: s, group: group, damagedIDs: make(chan []chunk.ID, maxHintCount)}
	s.shards[group] = e
	s.tasks.Go(func() {
		e.run()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.shards, group)
	})
}

func (s *Service) getEncoder(group *multiraft.Group) *shardEncoder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shards[group]
}

// getStallReason says why this node, as the leader of group, has coded nothing in its latest round. It is empty otherwise.
func (s *Service) getStallReason(group *multiraft.Group) string {
	if e := s.getEncoder(group); e != nil {
		if reason := e.stallReason.Load(); reason != nil {
			return *reason
		}
	}
	return ""
}

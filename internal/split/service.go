// Package split divides a shard while it serves. The parent's leader drives the split that the map has requested.
//
// It keeps no durable state. Each step follows from the map, the parent's state and the child's state, so any leader continues,
// also after a recovery has undone a part of one of them. docs/splits.md has the protocol.
package split

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const (
	// pollInterval is the pause while a split waits for something other than a change of the map.
	pollInterval = 500 * time.Millisecond
	// callTimeout bounds one request to another node.
	callTimeout = 5 * time.Second
)

// Control is what a leader needs from the control group.
type Control interface {
	cluster.MapSource
	SyncMap(ctx context.Context) (*cluster.Map, error)
	AdvanceSplit(ctx context.Context, step control.SplitStep) error
}

// Config configures Start.
type Config struct {
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Metadata *metastore.Store
	Replicas *replica.Service
	Control  Control
	Pacer    *pace.Pacer
	Logger   *slog.Logger
}

// Service drives the splits of the shards that one node leads, and serves the steps of their children.
type Service struct {
	config Config
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// drivers maps each running *multiraft.Group to the *multiraft.Task of its driver.
	drivers sync.Map
}

// Start registers the peer method and starts the background work.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, cancel: cancel}
	childMethod.Handle(config.Endpoint, s.handleChildRequest)
	s.tasks.Go(func() { config.Host.RunTasks(ctx, s.startDriver) })
	s.tasks.Go(func() { s.followMap(ctx) })
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.tasks.Wait()
}

// followMap wakes the drivers of the shards whose placement has changed, or that of one of their children.
func (s *Service) followMap(ctx context.Context) {
	for previous := (&cluster.Map{}); ; {
		m, changed := s.config.Control.WatchMap()
		for index := 0; m != nil && index < len(m.Shards); index++ {
			id, placement := cluster.GroupID(index), m.Shards[index]
			if placement == previous.GetPlacement(id) {
				continue
			}
			if s.wakeDriver(id); placement.Split != nil {
				s.wakeDriver(placement.Split.Parent)
			}
		}
		previous = cmp.Or(m, previous)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (s *Service) wakeDriver(id cluster.GroupID) {
	if group := s.config.Host.GetGroup(id); group != nil && group.GetStatus().IsLeader {
		if task, isRunning := s.drivers.Load(group); isRunning {
			task.(*multiraft.Task).Wake()
		}
	}
}

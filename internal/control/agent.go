// Package control maintains the cluster map: the control group's state machine and reconciler, joining and
// initialization, and each node's persisted copy of the map.
package control

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/liveness"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/peer"
)

// Config configures NewAgent.
type Config struct {
	Metadata      *metastore.Store
	Node          cluster.NodeID
	Name, Zone    string
	IsGatewayOnly bool
	Clock         cluster.Clock
	// JoinAddresses are the peer addresses of the seeds. They may include this node's own.
	JoinAddresses []string
	// RepairBytesPerSecond is this node's --repair-rate, which estimates how long a rebuild takes.
	RepairBytesPerSecond int64
	Logger               *slog.Logger
}

// Services are the parts of the node that exist only after the agent.
type Services struct {
	Endpoint *peer.Endpoint
	// Host is nil on a gateway-only node.
	Host *multiraft.Host
	// HasUsableDisk reports whether the node can store bodies. If not, it counts as down. Nil means yes.
	HasUsableDisk func() bool
	// HasSpace reports whether the metadata may grow. Nil means yes.
	HasSpace func() bool
	// GetShardBytes returns the total size of a shard's chunks.
	GetShardBytes func(ctx context.Context, shard cluster.GroupID) (int64, error)
	// ResumeBucketOperation finishes or undoes the deletion attempt or change of settings that bucket records.
	// The control leader calls it for those left pending, until they are gone.
	ResumeBucketOperation func(ctx context.Context, bucket *cluster.Bucket) error
}

// Agent is a node's access to the cluster map. Its methods work on any node and are safe for concurrent use.
// A change that returns nil is visible in GetMap. After ErrUnavailable its outcome is unknown.
type Agent struct {
	config   Config
	services Services
	self     cluster.Node
	detector *liveness.Detector

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failure    chan error

	// history holds the persisted map. The holder of storeLock is its writer, and that of the init vote.
	history        *history
	storeLock      chan struct{}
	machineChanged chan struct{}
	syncRequests   chan chan error
	invitations    chan string

	mu sync.Mutex
	// leaderHint is the node that last answered for the control group.
	leaderHint cluster.NodeID
	// disconnected is nil unless updates from the control leader reach this node, and is closed when they stop.
	disconnected chan struct{}
	// candidates holds the nodes that wait for cluster init at this seed, keyed by peer address.
	candidates map[string]*candidate
	// probedNodes are the nodes whose liveness the leader is confirming.
	probedNodes map[cluster.NodeID]bool
}

// NewAgent loads the persisted map. It returns an error of the kind that Failure delivers if that map does not
// admit this node.
func NewAgent(config Config) (*Agent, error) {
	a := &Agent{
		config: config,
		self: cluster.Node{
			ID: config.Node, Name: config.Name, Zone: config.Zone,
			IsGatewayOnly: config.IsGatewayOnly, SupportedVersion: cluster.SupportedVersion,
		},
		failure:        make(chan error, 1),
		history:        newHistory(),
		storeLock:      make(chan struct{}, 1),
		machineChanged: make(chan struct{}, 1),
		syncRequests:   make(chan chan error),
		invitations:    make(chan string, 1),
		candidates:     map[string]*candidate{},
		probedNodes:    map[cluster.NodeID]bool{},
	}
	m, err := readMap(config.Metadata, makeLocalMapPrefix())
	if err != nil {
		return nil, fmt.Errorf("load the cluster map: %w", err)
	}
	if m != nil {
		if refused := checkAdmission(m, &a.self, true); refused != nil {
			return nil, refused
		}
		a.history.publish(m, nil)
	}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	return a, nil
}

// NewStateMachine returns a state machine for this node's replica of cluster.ControlGroup.
func (a *Agent) NewStateMachine() multiraft.StateMachine {
	return newMachine(func() { async.Signal(a.machineChanged) })
}

// Start registers the peer methods and begins to join, follow the map, probe and reconcile.
// Only GetMap, WatchMap, NewStateMachine and Close may be called before it.
func (a *Agent) Start(services Services) {
	a.services = services
	a.self.PeerAddress = services.Endpoint.Address()
	a.detector = liveness.NewDetector(liveness.Config{
		Endpoint: services.Endpoint, Maps: a, HasUsableDisk: services.HasUsableDisk,
		Report: a.reportLiveness, OnReplaced: a.inviteSuccessor,
	})
	a.registerHandlers()
	a.goroutines.Go(a.runSyncs)
	a.goroutines.Go(func() {
		wasMember := a.GetMap() != nil
		if !wasMember && !a.join() {
			return
		}
		if wasMember || !a.isRegistered(a.GetMap()) {
			a.goroutines.Go(a.updateRegistration)
		}
		a.goroutines.Go(a.followUpstream)
		a.goroutines.Go(func() { a.detector.Run(a.ctx) })
		if services.Host != nil {
			a.goroutines.Go(a.followMachine)
			a.goroutines.Go(a.runReconciler)
			a.goroutines.Go(a.resumeBucketOperations)
			a.bootstrapGroups()
		}
	})
}

// Close stops the agent. It does not touch the metadata store afterwards, even if peers still call it.
func (a *Agent) Close() {
	if a.ctx.Err() != nil {
		return
	}
	a.cancel()
	a.goroutines.Wait()
	a.storeLock <- struct{}{}
}

// Failure delivers the error after which the node must stop. With ErrNodeReplaced it quarantines its metadata
// and restarts empty. ErrNodeRemoved, ErrDuplicateName, ErrReleaseTooOld and others need the operator.
func (a *Agent) Failure() <-chan error { return a.failure }

// GetMap implements cluster.MapSource.
func (a *Agent) GetMap() *cluster.Map { return a.history.getMap() }

// WatchMap implements cluster.MapSource.
func (a *Agent) WatchMap() (*cluster.Map, <-chan struct{}) { return a.history.watch() }

func (a *Agent) fail(err error) { async.TrySend(a.failure, err) }

// runWithStore calls action as the only user of the agent's rows, unless the agent is closed.
func (a *Agent) runWithStore(ctx context.Context, action func() error) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-a.ctx.Done():
		return fmt.Errorf("%w: the node is stopping", ErrUnavailable)
	case a.storeLock <- struct{}{}:
	}
	defer func() { <-a.storeLock }()
	return action()
}

// install persists and publishes change, unless it is nil or the node's map is already as new.
func (a *Agent) install(ctx context.Context, change *delta) error {
	if change == nil {
		return nil
	}
	return a.runWithStore(ctx, func() error {
		current := a.GetMap()
		if current != nil && current.ClusterID != change.Header.ClusterID {
			return newRefusal(ErrAlreadyInitialized, "node %q belongs to cluster %x", a.self.Name, uint64(current.ClusterID))
		}
		if change.Header.Version <= getVersion(current) {
			return nil
		}
		if change.BaseVersion > getVersion(current) {
			return fmt.Errorf("delta has base version %d, expected at most %d", change.BaseVersion, getVersion(current))
		}
		next := change.applyTo(current)
		if current == nil && next.Nodes[a.self.ID] == nil {
			return newRefusal(ErrNoSuchNode, "map version %d does not name node %s", next.Version, a.self.ID)
		}
		if refused := checkAdmission(next, &a.self, true); refused != nil {
			a.fail(refused)
			return refused
		}
		if err := a.persist(change); err != nil {
			a.fail(err)
			return err
		}
		a.history.publish(next, change)
		return nil
	})
}

func (a *Agent) persist(change *delta) error {
	batch := a.config.Metadata.NewBatch()
	defer batch.Close()
	err := writeDelta(batch, makeLocalMapPrefix(), change)
	if err == nil {
		err = metastore.RaiseFormat(a.config.Metadata, batch, change.Header.ClusterVersion)
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err != nil {
		return fmt.Errorf("persist map version %d: %w", change.Header.Version, err)
	}
	return nil
}

// getControlGroup returns this node's replica of the control group, or nil.
func (a *Agent) getControlGroup() *multiraft.Group {
	if a.services.Host == nil {
		return nil
	}
	return a.services.Host.GetGroup(cluster.ControlGroup)
}

func getMachineHistory(group *multiraft.Group) *history {
	return group.GetStateMachine().(*machine).history
}

package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// localNode is what the parts of an Agent share: the node's identity, its lifetime and its persisted copy of the map.
type localNode struct {
	config   Config
	services Services
	self     cluster.Node

	ctx     context.Context
	cancel  context.CancelFunc
	failure chan error
	// isRemoved is set before failure delivers ErrNodeRemoved.
	isRemoved atomic.Bool

	// history holds the persisted map. The holder of storeLock is its writer, and that of the init vote.
	history   *history
	storeLock chan struct{}
	// readmissions has the address of a control node whose recovered map lacks this node.
	readmissions chan string
	// forkedMap and forkSources have the arguments of recordFork.
	forkedMap   atomic.Pointer[cluster.Map]
	forkSources chan string
	// laterRecovery is a peer's map of another branch with more recoveries, until a recovery changes this node's map.
	laterRecovery atomic.Pointer[cluster.Map]
	// discardedPosition is that of the last map of another branch which a recovery has superseded in this process.
	discardedPosition atomic.Pointer[cluster.MapPosition]
}

func newLocalNode(config Config) (*localNode, error) {
	n := &localNode{
		config: config,
		self: cluster.Node{
			ID: config.Node, Name: config.Name, Zone: config.Zone,
			IsGatewayOnly: config.IsGatewayOnly, SupportedVersion: cmp.Or(config.MaxClusterVersion, cluster.SupportedVersion),
		},
		failure:   make(chan error, 1),
		history:   newHistory(),
		storeLock: make(chan struct{}, 1),

		readmissions: make(chan string, 1),
		forkSources:  make(chan string, 1),
	}
	m, err := readMap(config.Metadata, makeLocalMapPrefix())
	if err != nil {
		return nil, fmt.Errorf("load the cluster map: %w", err)
	}
	if m != nil {
		if refused := checkAdmission(m, &n.self, true); refused != nil {
			return nil, refused
		}
		n.history.publish(m, nil)
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n, nil
}

// Failure delivers the error after which the node must stop. With ErrNodeReplaced it quarantines its metadata
// and restarts empty. ErrNodeRemoved, ErrDuplicateName, ErrReleaseTooOld and others need the operator.
func (n *localNode) Failure() <-chan error { return n.failure }

// GetMap implements cluster.MapSource.
func (n *localNode) GetMap() *cluster.Map { return n.history.getMap() }

// WatchMap implements cluster.MapSource.
func (n *localNode) WatchMap() (*cluster.Map, <-chan struct{}) { return n.history.watch() }

// IsRemoved reports whether the node has learned that the operator removed it. GetMap never says so.
func (n *localNode) IsRemoved() bool { return n.isRemoved.Load() }

func (n *localNode) fail(err error) {
	if errors.Is(err, ErrNodeRemoved) {
		n.isRemoved.Store(true)
	}
	async.TrySend(n.failure, err)
}

// runWithStore calls action as the only user of the agent's rows, unless the agent is closed.
func (n *localNode) runWithStore(ctx context.Context, action func() error) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return fmt.Errorf("%w: the node is stopping", ErrUnavailable)
	case n.storeLock <- struct{}{}:
	}
	defer func() { <-n.storeLock }()
	return action()
}

// install persists and publishes change, unless it is nil or the node's map is already as new.
// It returns ErrForkedMap if change is of another branch.
func (n *localNode) install(ctx context.Context, change *delta) error {
	return n.installDelta(ctx, change, false)
}

// installFromControlGroup is install for a change from the control leader, a registration or this node's control replica.
// Only that may supersede another branch by a recovery.
func (n *localNode) installFromControlGroup(ctx context.Context, change *delta) error {
	return n.installDelta(ctx, change, true)
}

func (n *localNode) installDelta(ctx context.Context, change *delta, maySupersede bool) error {
	if change == nil {
		return nil
	}
	return n.runWithStore(ctx, func() error {
		current := n.GetMap()
		if current != nil && current.ClusterID != change.Header.ClusterID {
			return newRefusal(ErrAlreadyInitialized, "node %q belongs to cluster %x", n.self.Name, uint64(current.ClusterID))
		}
		if current != nil && isForkedFrom(current, cluster.MapPosition{Version: change.Header.Version, Epoch: change.Header.Epoch}) {
			return ErrForkedMap
		}
		if change.Header.Version <= getVersion(current) {
			return nil
		}
		if change.BaseVersion > getVersion(current) {
			return fmt.Errorf("delta has base version %d, expected at most %d", change.BaseVersion, getVersion(current))
		}
		next := change.applyTo(current)
		isOtherBranch := current != nil && !change.continuesMap(current)
		if isOtherBranch {
			if !change.isFull() || !hasMoreRecoveries(next.Version, current.Version) {
				return ErrForkedMap
			}
			if !maySupersede || n.isRestoredBeforeRecovery(current, next) {
				n.recordLaterRecovery(next)
				return ErrForkedMap
			}
		}
		if current == nil && next.Nodes[n.self.ID] == nil {
			return newRefusal(ErrNoSuchNode, "map version %d does not name node %s", next.Version, n.self.ID)
		}
		if next.Nodes[n.self.ID] == nil && countRecoveries(next) > countRecoveries(current) {
			// The node joined in changes that the recovery lost, and its replicas may be the only ones.
			async.TrySend(n.readmissions, next.Nodes[chooseRandom(next.Control.Nodes)].PeerAddress)
			return newRefusal(ErrNoSuchNode, "the recovered map version %d lacks node %s, which registers again", next.Version, n.self.ID)
		}
		if refused := checkAdmission(next, &n.self, true); refused != nil {
			n.fail(refused)
			return refused
		}
		if err := n.persist(change); err != nil {
			n.fail(err)
			return err
		}
		if isOtherBranch {
			n.discardedPosition.Store(new(current.GetPosition()))
		}
		n.history.publish(next, change)
		if hasMoreRecoveries(next.Version, getVersion(current)) {
			n.laterRecovery.Store(nil)
		}
		return nil
	})
}

func (n *localNode) installOrLog(change *delta, maySupersede bool) (isForked bool) {
	err := n.installDelta(n.ctx, change, maySupersede)
	if isForked = errors.Is(err, ErrForkedMap); err != nil && !isForked && n.ctx.Err() == nil {
		n.config.Logger.Warn("install the cluster map", "error", err)
	}
	return isForked
}

func (n *localNode) persist(change *delta) error {
	batch := n.config.Metadata.NewBatch()
	defer batch.Close()
	err := writeDelta(batch, makeLocalMapPrefix(), change)
	if err == nil {
		err = metastore.RaiseFormat(n.config.Metadata, batch, change.Header.ClusterVersion)
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err != nil {
		return fmt.Errorf("persist map version %d: %w", change.Header.Version, err)
	}
	return nil
}

// IsLeader reports whether this node believes that it leads the control group.
func (n *localNode) IsLeader() bool {
	group := n.getControlGroup()
	return group != nil && group.GetStatus().IsLeader
}

// getControlGroup returns this node's replica of the control group, or nil.
func (n *localNode) getControlGroup() *multiraft.Group {
	if n.services.Host == nil {
		return nil
	}
	return n.services.Host.GetGroup(cluster.ControlGroup)
}

func getMachineHistory(group *multiraft.Group) *history {
	return group.GetStateMachine().(*machine).history
}

func (n *localNode) waitForVersion(ctx context.Context, version uint64) error {
	for {
		m, changed := n.WatchMap()
		if getVersion(m) >= version {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
	}
}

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
	"github.com/kavrel/kavrel/internal/network/liveness"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// localNode is what the parts of an Agent share: the node's identity, its lifetime and its persisted copy of the map.
type localNode struct {
	config   Config
	services Services
	self     cluster.Node
	links    *liveness.Links

	ctx     context.Context
	cancel  context.CancelFunc
	failure chan error
	// isRemoved is set before failure delivers ErrNodeRemoved.
	isRemoved atomic.Bool

	// history holds the persisted map. The holder of storeLock is its writer, and that of the init vote.
	history   *history
	storeLock chan struct{}
	// forkedMap and forkSources have the arguments of recordFork.
	forkedMap   atomic.Pointer[cluster.Map]
	forkSources chan string
	// exclusion is the last one, which may have ended: see GetExclusion.
	exclusion atomic.Pointer[Exclusion]
	// unprovenMaps and foreignNodes are hints for checkForeignNodes.
	unprovenMaps chan *cluster.Map
	foreignNodes chan transport.ForeignNode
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

		unprovenMaps: make(chan *cluster.Map, 1),
		foreignNodes: make(chan transport.ForeignNode, 1),
		forkSources:  make(chan string, 1),
	}
	b, err := readBranch(config.Metadata, makeLocalMapPrefix())
	if err != nil {
		return nil, fmt.Errorf("load the cluster map: %w", err)
	}
	var exclusion Exclusion
	if isFound, err := metastore.GetRow(config.Metadata, makeExclusionKey(), &exclusion); err != nil {
		return nil, fmt.Errorf("load the node's exclusion: %w", err)
	} else if isFound {
		n.exclusion.Store(&exclusion)
	}
	if b.Map != nil {
		if refused := checkAdmission(b.Map, &n.self, true); refused != nil {
			return nil, refused
		}
		n.history.publish(b, nil)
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
// It is accepted even if its chain does not reach back to this node's map.
func (n *localNode) installFromControlGroup(ctx context.Context, change *delta) error {
	return n.installDelta(ctx, change, true)
}

func (n *localNode) installDelta(ctx context.Context, change *delta, isFromControlGroup bool) error {
	if change == nil {
		return nil
	}
	return n.runWithStore(ctx, func() error {
		current, isReplacement := n.history.getBranch(), false
		if change.BaseVersion > getVersion(current.Map) {
			return fmt.Errorf("delta has base version %d, expected at most %d", change.BaseVersion, getVersion(current.Map))
		}
		if current.Map != nil {
			isNewer, err := n.checkSuccessor(current, change, isFromControlGroup)
			if !isNewer || err != nil {
				return err
			}
			isReplacement = change.compareBase(current.Map) == ancestryDisproven
		}
		next := current.applyDelta(change)
		next.Chain = next.Chain[max(len(next.Chain)-maxRecentLinkCount, 0):]
		if current.Map == nil && next.Map.Nodes[n.self.ID] == nil {
			return newRefusal(ErrNoSuchNode, "map version %d does not name node %s", next.Map.Version, n.self.ID)
		}
		if refused := checkAdmission(next.Map, &n.self, true); refused != nil {
			n.fail(refused)
			return refused
		}
		if err := n.persist(current, next, change, isReplacement); err != nil {
			n.fail(err)
			return err
		}
		n.history.publish(next, change)
		return nil
	})
}

// checkSuccessor reports whether the result of change takes the place of current. It returns false and nil if current
// includes that result. The caller holds storeLock.
func (n *localNode) checkSuccessor(current Branch, change *delta, isFromControlGroup bool) (bool, error) {
	if current.Map.ClusterID != change.Header.ClusterID {
		return false, newRefusal(ErrAlreadyInitialized, "node %q belongs to cluster %x", n.self.Name, uint64(current.Map.ClusterID))
	}
	position, base := change.getPosition(), change.compareBase(current.Map)
	if base == ancestryUnknown && isFromControlGroup {
		base = ancestryProven
	}
	switch {
	case lacksRecoveryOf(current.Map, position):
		return true, n.checkRecovery(current.Map, change, base, isFromControlGroup)
	case current.Includes(position):
		return false, nil
	case base == ancestryDisproven || position.RecoveryID != current.Map.RecoveryID:
		return false, ErrForkedMap
	case base == ancestryUnknown:
		async.TrySend(n.unprovenMaps, change.applyTo(current.Map))
		return false, errUnprovenMap
	}
	return true, nil
}

func (n *localNode) installOrLog(change *delta, isFromControlGroup bool) (isForked bool) {
	err := n.installDelta(n.ctx, change, isFromControlGroup)
	if isForked = errors.Is(err, ErrForkedMap); err != nil && !isForked && !errors.Is(err, errUnprovenMap) && n.ctx.Err() == nil {
		n.config.Logger.Warn("install the cluster map", "error", err)
	}
	return isForked
}

// persist stores next, the result of change. With isReplacement, it keeps previous for ReadReplacedMap.
func (n *localNode) persist(previous, next Branch, change *delta, isReplacement bool) error {
	batch := n.config.Metadata.NewBatch()
	defer batch.Close()
	err := writeBranch(batch, makeLocalMapPrefix(), previous, next, change)
	if err == nil && isReplacement && next.Map.ClusterVersion >= cluster.Version4 {
		err = writeDelta(batch, makeReplacedMapPrefix(), newFullDelta(previous.Map))
	}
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

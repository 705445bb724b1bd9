package control

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

const (
	// reconcileInterval is the period of the timeouts below. A map change starts a round immediately.
	reconcileInterval = time.Second
	// reconcilePause merges a long series of map changes into few rounds.
	reconcilePause = 10 * time.Millisecond
	// retargetAfter is how long the target of a move may be down. It allows for a restart.
	retargetAfter = 30 * time.Second
	// rebalanceDelay keeps balancing moves from competing with the tail of a rebuild or with a series of failures.
	rebalanceDelay = 30 * time.Second
	// limitCheckInterval is how often the leader checks whether the volume of a node with a replica limit has grown.
	limitCheckInterval = time.Minute
	// pruneAfter is how long the record of a gone node is kept at least.
	pruneAfter = 30 * 24 * time.Hour
)

// reconciler is the state of one term of control leadership.
type reconciler struct {
	*leader
	group    *multiraft.Group
	rebuilds *rebuildTracker
	// idleMap and idleOptions are the latest inputs for which the planner had nothing to do.
	idleMap     *cluster.Map
	idleOptions placement.Options
	// waitingMap is that of the latest plan, at waitingTime, if that had no move while a rebuild ran.
	waitingMap  *cluster.Map
	waitingTime time.Time
	// usages is the round of reports that ended at usageTime.
	usages    map[cluster.NodeID]*placement.Usage
	usageTime time.Time
	// idleHolderInputs are the latest for which no holder had to change.
	idleHolderInputs holderPlanInputs
	// keyScanTime is the time of the last search for expired access keys.
	keyScanTime time.Time
	// replicaLimits result from all rounds of this term.
	replicaLimits placement.ReplicaLimits
	// receiveRates were measured in the latest rebuild.
	receiveRates map[cluster.NodeID]float64
	// progress was last sampled at progressTime.
	progress     placement.RebuildProgress
	progressTime time.Time
	// lateNodes were found at latenessTime.
	lateNodes    map[cluster.NodeID]bool
	latenessTime time.Time
	// hasPlannedRebuild is false while any running rebuild is that of an earlier leader, whose receiveRates are lost.
	hasPlannedRebuild bool
	splits            splitTracker
	// hasPeerOutages means that a peer has reported how long it has known each outage.
	hasPeerOutages bool
}

// rebuildTracker knows when a rebuild last ran. Every node has one, so that a new leader observes rebalanceDelay too.
type rebuildTracker struct {
	mapVersion uint64
	isRunning  bool
	lastTime   time.Time
}

// observeMap accepts a nil map.
func (t *rebuildTracker) observeMap(m *cluster.Map) {
	wasRunning := t.isRunning
	if m != nil && m.Version != t.mapVersion {
		t.mapVersion = m.Version
		t.isRunning = slices.ContainsFunc(m.Shards, (*cluster.Placement).IsRebuilding)
	}
	if wasRunning || t.isRunning {
		t.lastTime = time.Now()
	}
}

func (l *leader) runReconciler() {
	var current *reconciler
	var rebuilds rebuildTracker
	rounds := rate.NewLimiter(rate.Every(reconcilePause), updateBurstCount)
	for rounds.Wait(l.ctx) == nil {
		// Until there is a replica, it is a change of the node's map that announces one.
		localMap, mapChanged := l.WatchMap()
		rebuilds.observeMap(localMap)
		l.outages.observeMap(localMap)
		var statusChanged <-chan struct{}
		var progressDue <-chan time.Time
		if group := l.getControlGroup(); group != nil {
			status := group.GetStatus()
			statusChanged = status.Changed
			if !status.IsLeader {
				current = nil
			} else {
				var m *cluster.Map
				m, mapChanged = getMachineHistory(group).watch()
				if current == nil || current.group != group {
					current = &reconciler{
						leader: l, group: group, rebuilds: &rebuilds,
						receiveRates: map[cluster.NodeID]float64{}, replicaLimits: placement.ReplicaLimits{}, progress: placement.InheritProgress(m, time.Now()),
					}
				}
				if err := current.reconcile(l.ctx, m); err != nil && l.ctx.Err() == nil {
					l.config.Logger.Warn("reconcile the cluster map", "error", err)
				}
				if targets, dueTime := current.getProgressRound(m); len(targets) > 0 && time.Until(dueTime) > 0 {
					progressDue = time.After(time.Until(dueTime))
				}
			}
		}
		select {
		case <-l.ctx.Done():
		case <-mapChanged:
		case <-statusChanged:
		case <-progressDue:
		case <-time.After(async.GetTickDelay(reconcileInterval)):
		}
	}
}

// reconcile proposes the next steps for m, which is nil before the first command.
func (r *reconciler) reconcile(ctx context.Context, m *cluster.Map) error {
	if err := r.checkHistory(ctx, r.group, cluster.MapPosition{}); err != nil || r.GetExclusion() != nil {
		return err
	}
	if m == nil {
		// The node's map is newer than the first only if a command is committed, and then this one does nothing.
		return propose(ctx, r.group, command{Initialize: r.GetMap()})
	}
	if m.IsObsolete() {
		return r.raiseObsoleteVersion(ctx, m)
	}
	r.outages.observeMap(m)
	// A failed request for splits must not delay a rebuild.
	m, splitErr := r.splitShards(ctx, m)
	if err := errors.Join(splitErr, r.moveReplicas(ctx, m)); err != nil {
		return err
	}
	if err := r.moveHolders(ctx, m); err != nil {
		return err
	}
	r.adoptPeerOutages(ctx, m)
	overdue := slices.DeleteFunc(r.outages.listDownNodes(m.Settings.ReplaceAfter), func(id cluster.NodeID) bool {
		// The map of a deposed leader may be older than its node's.
		return m.Nodes[id] == nil || m.Nodes[id].State == cluster.NodeLost || m.Nodes[id].IsInMaintenance
	})
	r.confirmLiveness(ctx, r.group, overdue, true)
	if version := getCommonVersion(m.Nodes); version > m.ClusterVersion && !m.Settings.IsUpgradeHeld {
		return propose(ctx, r.group, command{RaiseVersion: &version})
	}
	if prunable := listPrunableNodes(m, time.Now()); len(prunable) > 0 {
		return propose(ctx, r.group, command{PruneNodes: prunable})
	}
	return r.deleteExpiredKeys(ctx, m)
}

func (r *reconciler) moveReplicas(ctx context.Context, m *cluster.Map) error {
	r.rebuilds.observeMap(m)
	if r.replicaLimits.RemoveExpired(time.Now()) || len(r.replicaLimits) > 0 && time.Since(r.usageTime) >= limitCheckInterval {
		r.isUsageRoundRequested.Store(true)
	}
	options := placement.Options{
		ReplicaLimits:       r.replicaLimits,
		Progress:            r.progress,
		StalledNodes:        map[cluster.NodeID]bool{},
		IsRebalanceDeferred: r.isRebalanceDeferred(),
	}
	for _, id := range r.outages.listDownNodes(retargetAfter) {
		options.StalledNodes[id] = true
	}
	if m == r.idleMap && options.IsRebalanceDeferred == r.idleOptions.IsRebalanceDeferred &&
		maps.Equal(options.StalledNodes, r.idleOptions.StalledNodes) && !r.isUsageRoundRequested.Load() {
		return nil
	}
	if isSampled := r.refreshProgress(ctx, m); !isSampled && r.isAwaitingRebuild(m) {
		return nil
	}
	r.waitingMap = nil
	options.Successors, options.ReceiveRates = r.findSuccessors(ctx, m), r.receiveRates
	// A rebuild does not wait for the reports of all nodes. The next round corrects a target that lacks space.
	if moves := r.planAroundLateNodes(ctx, m, options, placement.PlanRepairs); len(moves) > 0 {
		// A node that was too slow to get a shard would otherwise never be measured again.
		clear(r.receiveRates)
		r.hasPlannedRebuild = true
		return r.startMoves(ctx, moves)
	}
	if !r.needsUsages(m) && len(placement.Plan(m, options)) == 0 {
		r.idleMap, r.idleOptions = m, options
		return nil
	}
	if capacities := r.refreshUsages(ctx, m); len(capacities) > 0 {
		r.config.Logger.Info("recording capacities", "node_count", len(capacities))
		return propose(ctx, r.group, command{SetCapacities: capacities})
	}
	options.Usages = r.usages
	moves := r.planAroundLateNodes(ctx, m, options, placement.Plan)
	if len(moves) == 0 && r.rebuilds.isRunning {
		r.waitingMap, r.waitingTime = m, time.Now()
	}
	return r.startMoves(ctx, moves)
}

// isAwaitingRebuild reports whether the next plan can wait, because the previous one is recent and only the placements
// of a running rebuild may have changed. Each settlement is a map change, and a plan compares each rebuild with each node.
func (r *reconciler) isAwaitingRebuild(m *cluster.Map) bool {
	return r.waitingMap != nil && r.rebuilds.isRunning && time.Since(r.waitingTime) < reconcileInterval/2 && maps.Equal(m.Nodes, r.waitingMap.Nodes)
}

func (r *reconciler) isRebalanceDeferred() bool {
	return time.Since(r.rebuilds.lastTime) < rebalanceDelay || r.splits.hasPrecedence()
}

func (r *reconciler) startMoves(ctx context.Context, moves []placement.Move) error {
	if len(moves) == 0 {
		return nil
	}
	r.config.Logger.Info("changing placements", "count", len(moves), "reason", moves[0].Reason)
	return propose(ctx, r.group, command{Moves: moves})
}

// listPrunableNodes returns the nodes that have been gone for pruneAfter and that no placement names.
// A node that the map lacks rejoins as a new incarnation, so a removed one keeps its record. A recovered map keeps all,
// so that no node that it has ended can have it excluded.
func listPrunableNodes(m *cluster.Map, now time.Time) (nodes []cluster.NodeID) {
	if IsRecovered(m) || m.RecoveryID != 0 {
		return nil
	}
	for id, node := range m.Nodes {
		if node.State == cluster.NodeGone && !node.IsRemoved && now.Sub(time.UnixMilli(node.GoneUnixMilli)) >= pruneAfter &&
			placement.GetDrainProgress(m, id).IsSafeToRemove() {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

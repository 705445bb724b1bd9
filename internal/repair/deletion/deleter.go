package deletion

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/background"
	"github.com/kavrel/kavrel/internal/repair/inspection"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	cleanupInterval = 20 * time.Second
	// maxQuarantinedCount bounds the bad copies of each shard that one round examines.
	maxQuarantinedCount = 1024
	// maxMovedShardCount bounds the moved shards that are deleted at once. Each waits for the reads of another node.
	maxMovedShardCount = 8
)

// Config configures New.
type Config struct {
	Node  cluster.NodeID
	Store *inventory.Store
	Maps  cluster.MapSource
	// IsCompleteVoter asks node whether it has a complete voter of the shard. No answer counts as false.
	IsCompleteVoter func(ctx context.Context, node cluster.NodeID, shard cluster.GroupID) bool
	// Inspect runs inspection.Inspector.Inspect on the replica of node.
	Inspect    func(ctx context.Context, node cluster.NodeID, request *inspection.Request) (*inspection.Result, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Deleter deletes the bodies of one node.
type Deleter struct {
	config  Config
	orphans prometheus.Counter
}

// New returns a deleter. Run starts its background work.
func New(config Config) *Deleter {
	return &Deleter{config, promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "kavrel_repair_orphan_bodies_total", Help: "Unreferenced bodies that the reference scan deleted.",
	})}
}

// selectDeletable returns the IDs of the bodies that Decide does not keep.
func (d *Deleter) selectDeletable(shard Shard, bodies []Body) (ids []chunk.ID) {
	for _, body := range bodies {
		if Decide(shard, body) != Keep {
			ids = append(ids, body.ID)
		}
	}
	return ids
}

// deleteNow deletes the bodies that Decide does not keep, and returns their number.
func (d *Deleter) deleteNow(ctx context.Context, shard Shard, bodies []Body) (int, error) {
	ids := d.selectDeletable(shard, bodies)
	return len(ids), d.config.Store.Bodies.DeleteNow(ctx, chunkstore.GetShardSpace(shard.ID), ids...)
}

// describeBodies returns a copy of facts for each of ids.
func describeBodies(ids []chunk.ID, facts Body) []Body {
	bodies := make([]Body, len(ids))
	for index, id := range ids {
		facts.ID = id
		bodies[index] = facts
	}
	return bodies
}

// QueueReleased takes the chunks whose references a committed batch of group has removed, and the placement version of the
// membership in that batch, which the status of group may still lack. It waits for no body disk and no peer.
// It is a hint: the reference scan finds the bodies whose hint is dropped or refused.
func (d *Deleter) QueueReleased(group *multiraft.Group, placementVersion uint64, ids []chunk.ID) {
	shard := d.observeShard(group.Context(), group.ID(), group)
	shard.Replica.PlacementVersion = max(shard.Replica.PlacementVersion, placementVersion)
	ids = d.selectDeletable(shard, describeBodies(ids, Body{IsReleased: true}))
	d.config.Store.Bodies.DeleteLater(chunkstore.GetShardSpace(shard.ID), ids...)
}

// DeleteOrphans takes states that were read from the rows of group, in ascending order.
// Unless canWait is set, it keeps the bodies that another node would have to hash first.
func (d *Deleter) DeleteOrphans(ctx context.Context, group *multiraft.Group, states []inventory.ReferenceState, canWait bool) error {
	if len(states) == 0 {
		return nil
	}
	bodies := make([]Body, len(states))
	for index, state := range states {
		bodies[index].ReferenceState = state
	}
	observeFamily := func() Shard {
		shard := d.observeShard(ctx, group.ID(), group)
		if slices.ContainsFunc(states, func(state inventory.ReferenceState) bool { return state.IsOrphan() && shard.MayBeInherited(state.ID) }) {
			shard.AreDescendantsComplete = d.areDescendantsComplete(ctx, shard)
		}
		return shard
	}
	shard := observeFamily()
	if canWait && d.rehashRemoteCopies(ctx, shard, bodies) {
		shard = observeFamily()
	}
	count, err := d.deleteNow(ctx, shard, bodies)
	d.orphans.Add(float64(count))
	return err
}

// observeShard takes the node's replica, or nil. It asks peers only if their answer can change a verdict.
func (d *Deleter) observeShard(ctx context.Context, id cluster.GroupID, group *multiraft.Group) Shard {
	shard := Shard{ID: id, Self: d.config.Node, Map: d.config.Maps.GetMap()}
	if group != nil {
		// A refuted replica stops before its mismatch is cleared.
		isTrusted := scrub.IsStateTrusted(d.config.Store.Metadata, group) && group.Context().Err() == nil
		status := group.GetStatus()
		shard.Replica = &Replica{
			IsTrusted: isTrusted, IsBodyTarget: slices.Contains(status.Membership.ListBodyTargets(), status.ID),
			PlacementVersion: status.Membership.PlacementVersion,
		}
	}
	// A replica saves that log before it is destroyed, or overwrites the entries.
	shard.HasUnprovenLog = multiraft.HasUnprovenLog(d.config.Store.Metadata, id)
	shard.HasCompleteVoter = shard.isSettledElsewhere() && slices.ContainsFunc(shard.Map.GetPlacement(id).Nodes, func(node cluster.NodeID) bool {
		return d.config.IsCompleteVoter(ctx, node, id)
	})
	return shard
}

// areDescendantsComplete requires a complete voter of each descendant, which is this node's own if it is placed here.
// Otherwise the descendant must be settled on other nodes, as for the deletion of its own bodies.
func (d *Deleter) areDescendantsComplete(ctx context.Context, shard Shard) bool {
	return !slices.Contains(async.Map(shard.Map.ListDescendants(shard.ID), func(id cluster.GroupID) bool {
		nodes := shard.Map.Shards[id].Nodes
		if slices.Contains(nodes, shard.Self) {
			nodes = []cluster.NodeID{shard.Self}
		} else if !(Shard{ID: id, Self: shard.Self, Map: shard.Map}).isSettledElsewhere() {
			return false
		}
		return !multiraft.HasUnprovenLog(d.config.Store.Metadata, id) &&
			slices.ContainsFunc(nodes, func(node cluster.NodeID) bool { return d.config.IsCompleteVoter(ctx, node, id) })
	}), false)
}

// Run deletes the bodies of the shards that have moved away from this node, and the bad copies of orphans, until ctx ends.
func (d *Deleter) Run(ctx context.Context, host *multiraft.Host) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	replicaStopped := make(chan struct{}, 1)
	watcher.Go(func() {
		host.RunForEachGroup(ctx, func(_ context.Context, group *multiraft.Group) {
			context.AfterFunc(group.Context(), func() { async.Signal(replicaStopped) })
		})
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-replicaStopped:
		case <-time.After(cleanupInterval):
		}
		shards, err := d.listShardsWithRows()
		var deletions errgroup.Group
		deletions.SetLimit(maxMovedShardCount)
		for _, id := range shards {
			deletions.Go(func() error { return d.deleteMovedShard(ctx, host, id) })
		}
		background.LogError(ctx, d.config.Logger, "delete the bodies of a moved shard", errors.Join(err, deletions.Wait(), d.deleteQuarantined(ctx, host)))
	}
}

func (d *Deleter) listShardsWithRows() ([]cluster.GroupID, error) {
	shards, err := d.config.Store.ListGroups()
	spaces, spacesErr := d.config.Store.Bodies.ListSpaces()
	for _, space := range spaces {
		shards = append(shards, space.GetShard())
	}
	slices.Sort(shards)
	return slices.Compact(shards), errors.Join(err, spacesErr)
}

// runIfMoved runs action if the shard is complete on other nodes. The node gets no replica of it meanwhile.
func (d *Deleter) runIfMoved(ctx context.Context, host *multiraft.Host, id cluster.GroupID, action func(Shard) error) error {
	// This waits for the destruction of a replica that has just stopped, which may first save an unproven log.
	isAbsent := false
	if err := host.RunWithoutReplica(id, func() error { isAbsent = true; return nil }); err != nil || !isAbsent {
		return err
	}
	shard := d.observeShard(ctx, id, nil)
	shard.AreDescendantsComplete = shard.HasCompleteVoter && d.areDescendantsComplete(ctx, shard)
	if Decide(shard, Body{IsRehashed: true}) != DeleteMoved {
		return nil
	}
	return host.RunWithoutReplica(id, func() error { return action(shard) })
}

// deleteIfMoved deletes the bodies that listIDs returns in ascending order, and reports whether there were any.
// It calls listIDs as the action of runIfMoved.
func (d *Deleter) deleteIfMoved(ctx context.Context, host *multiraft.Host, id cluster.GroupID, listIDs func() ([]chunk.ID, error)) (hasBodies bool, err error) {
	var observed Shard
	var bodies []Body
	if err := d.runIfMoved(ctx, host, id, func(shard Shard) error {
		ids, err := listIDs()
		observed, bodies = shard, describeBodies(ids, Body{})
		return err
	}); err != nil || len(bodies) == 0 {
		return false, err
	}
	// The shard may return to this node meanwhile.
	d.rehashRemoteCopies(ctx, observed, bodies)
	var startTime time.Time
	err = d.runIfMoved(ctx, host, id, func(shard Shard) error {
		startTime = time.Now()
		_, err := d.deleteNow(ctx, shard, bodies)
		return err
	})
	if !startTime.IsZero() {
		background.YieldAfter(startTime)
	}
	return true, err
}

// deleteMovedShard deletes a page at a time, and stops if the shard returns to this node.
func (d *Deleter) deleteMovedShard(ctx context.Context, host *multiraft.Host, id cluster.GroupID) (err error) {
	bodies, after := d.config.Store.GetShard(id), chunk.ID{}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = d.deleteIfMoved(ctx, host, id, func() ([]chunk.ID, error) {
			ids, err := bodies.ListStored(after)
			if err != nil {
				return nil, err
			}
			if len(ids) == 0 {
				return nil, bodies.DeleteRows()
			}
			after = ids[len(ids)-1]
			return ids, nil
		})
	}
	return err
}

// deleteQuarantined frees the bad copies of moved shards and of orphans, which the body index does not list.
func (d *Deleter) deleteQuarantined(ctx context.Context, host *multiraft.Host) error {
	store := d.config.Store
	chunks, err := store.Bodies.ListQuarantinedChunks(maxQuarantinedCount)
	for space, ids := range chunks {
		if group := host.GetGroup(space.GetShard()); group != nil {
			states, readErr := store.GetShard(group.ID()).ReadReferenceStates(ids)
			err = errors.Join(err, readErr, d.DeleteOrphans(ctx, group, states, true))
		} else {
			_, deleteErr := d.deleteIfMoved(ctx, host, space.GetShard(), func() ([]chunk.ID, error) { return ids, nil })
			err = errors.Join(err, deleteErr)
		}
	}
	return err
}

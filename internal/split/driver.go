package split

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/pace"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	// A pending split is abandoned after minFailureCount failed steps over abandonTimeout, or at a failure after
	// cutAbandonTimeout while neither side serves the child's range.
	minFailureCount   = 5
	abandonTimeout    = time.Minute
	cutAbandonTimeout = 3 * time.Second
	// maxPaceDelay gives the copy a floor of one page in that time.
	maxPaceDelay = 20 * time.Millisecond
	// purgeCostBytes is what one row of a purge counts for the pacer.
	purgeCostBytes = 256
	// countCostBytes is the same for one entry of a count.
	countCostBytes = 256 * purgeCostBytes
	// A client's entry waits for the purge entry before it. Until the shard has had no other for idleDelay, that entry
	// therefore has one row for each commitTimePerPurgeRow of the previous one, within these bounds. A row takes a third of that to apply.
	minBusyPurgeRowCount, maxBusyPurgeRowCount = 16, 64
	commitTimePerPurgeRow                      = 100 * time.Microsecond
	idleDelay                                  = time.Second
	// maxPurgeDelay is maxPaceDelay for one purge entry.
	maxPurgeDelay = 5 * time.Millisecond
)

// driver takes the steps of one shard while the node's replica leads it.
type driver struct {
	*Service
	task  *multiraft.Task
	shard replica.Shard
	// progress belongs to the child of the latest step.
	progress progress
}

// progress is what a leader remembers of the split of one child. All of it is a hint.
type progress struct {
	child            shardClient
	firstFailureTime time.Time
	failureCount     int
	requiredIndexes  map[cluster.NodeID]uint64
}

// errWaiting means that the next step is not possible yet, which is no failure.
var errWaiting = errors.New("the split waits")

// fatalError is a failure that a repetition would not overcome.
type fatalError struct{ error }

func (s *Service) startDriver(task *multiraft.Task) multiraft.Step {
	if task.Group.ID() == cluster.ControlGroup {
		return func() time.Duration { return 0 }
	}
	s.drivers.Store(task.Group, task)
	task.OnEnd(func() { s.drivers.Delete(task.Group) })
	return (&driver{Service: s, task: task, shard: s.config.Replicas.OpenShard(task.Group)}).runStep
}

func (d *driver) runStep() time.Duration {
	m := d.config.Control.GetMap()
	switch {
	case !d.shard.GetStatus().IsLeader || m == nil || m.ClusterVersion < cluster.Version5:
		d.progress = progress{}
		return 0
	case !d.hasWork(m, d.shard.GetShardState().Split) && d.shard.GetTermView().IsLeading:
		return 0
	case !d.hasWork(m, d.shard.GetShardState().Split):
		// A new leader may not have applied its log.
		return 6 * pollInterval
	}
	err := d.takeStep(d.task.Context)
	if err == nil {
		return 1
	}
	if !errors.Is(err, errWaiting) && d.task.Context.Err() == nil {
		d.config.Logger.Info("a step of a split failed", "shard", d.shard.ID().String(), "error", err)
	}
	return pollInterval
}

// getExpectedRange returns the shard.SplitState.Range of a shard that serves its range of m.
func getExpectedRange(m *cluster.Map, id cluster.GroupID) cluster.PositionRange {
	if served := m.GetRange(id); m.Shards[id].Split != nil || served != m.GetInitialRange(id) {
		return served
	}
	return cluster.PositionRange{}
}

func (d *driver) hasWork(m *cluster.Map, state shard.SplitState) bool {
	if !m.GetPlacement(d.shard.ID()).IsServing() {
		return false
	}
	_, hasChild := m.FindUnfinishedChild(d.shard.ID())
	return hasChild || state.Phase != 0 || state.HasOtherCounts() || state.Range != getExpectedRange(m, d.shard.ID())
}

// takeStep decides by a map that is newer than the state, and a state that has every entry of earlier leaders.
func (d *driver) takeStep(ctx context.Context) error {
	readCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := d.shard.ReadIndex(readCtx); err != nil {
		return err
	}
	state := d.shard.GetShardState()
	m, err := d.config.Control.SyncMap(readCtx)
	if err != nil || !d.hasWork(m, state.Split) {
		return err
	}
	placement, served := m.Shards[d.shard.ID()], m.GetRange(d.shard.ID())
	childID, hasChild := m.FindUnfinishedChild(d.shard.ID())
	switch split := state.Split; {
	case placement.Split != nil && !split.HasRange() && needsCopy(state) && (placement.IsUnfinishedChild() || d.mayParentHaveRows(ctx, placement)):
		// A recovery has undone the activation, and the parent still has the rows.
		return errWaiting
	case placement.Split != nil && !split.HasRange():
		d.config.Logger.Warn("a recovery has undone the split that created the shard, and its parent no longer has the rows", "shard", d.shard.ID().String())
		return d.propose(ctx, &object.Split{Step: object.SplitForceActivate, Range: served, SequenceBase: placement.Split.SequenceBase, IsRecovery: true})
	case !d.shard.IsServing():
		// A recovery has undone a cut whose child serves.
		return d.cutRange(ctx, served)
	case hasChild && (split.Phase < shard.PhaseSharing || split.Range != served || m.Shards[childID].IsServing()):
		err := d.driveChild(ctx, m, childID, state)
		if err != nil && split.Phase == shard.PhaseSharing && m.Shards[childID].IsServing() {
			// A child may wait for a lost chunk without end, and a sibling without its rows serves nothing meanwhile.
			siblings := slices.DeleteFunc(slices.Clone(placement.Children), func(id cluster.GroupID) bool { return id == childID })
			if isNeeded, offerErr := d.offerRowsToChildren(ctx, m, siblings, state); isNeeded {
				return offerErr
			}
		}
		return err
	case split.Range != getExpectedRange(m, d.shard.ID()):
		return d.reopenRange(ctx, m, split.Attempt)
	case split.Phase == shard.PhaseCut:
		return d.propose(ctx, &object.Split{Step: object.SplitConfirm, Attempt: split.Attempt})
	case split.Phase == 0:
		// A split was abandoned after its halves were counted.
		return d.propose(ctx, &object.Split{Step: object.SplitCount})
	case split.Phase == shard.PhaseSharing:
		if isNeeded, err := d.offerRowsToChildren(ctx, m, placement.Children, state); isNeeded || err != nil {
			return err
		}
	}
	return d.purgeRows(ctx, state.Split.Attempt)
}

// mayParentHaveRows reports whether the parent of a finished child has, or may receive, all rows of its range. That follows a recovery of both.
func (d *driver) mayParentHaveRows(ctx context.Context, child *cluster.Placement) bool {
	status, err := (&shardClient{Service: d.Service, id: child.Split.Parent}).call(ctx, nil)
	if err != nil {
		return true
	}
	parent := status.State.Split
	return !parent.HasRange() || parent.Range.Contains(child.StartPosition) || parent.Phase == shard.PhaseCut || parent.Phase == shard.PhaseSharing
}

// offerRowsToChildren precedes a purge. It takes a step towards refilling the first of children that has lost its rows, and reports
// whether there is one. Without one, the error names the children that have not answered.
func (d *driver) offerRowsToChildren(ctx context.Context, m *cluster.Map, children []cluster.GroupID, state shard.State) (isNeeded bool, err error) {
	parent := m.Shards[d.shard.ID()]
	for _, id := range children {
		if !m.Shards[id].IsServing() {
			continue
		}
		status, callErr := (&shardClient{Service: d.Service, id: id}).call(ctx, nil)
		if err = errors.Join(err, callErr); callErr != nil || !needsCopy(status.State) {
			continue
		}
		if m.Shards[id].IsUnfinishedChild() {
			return true, d.driveChild(ctx, m, id, state)
		}
		step := control.SplitStep{Child: id, Next: cluster.Split{Phase: cluster.SplitInheriting, Epoch: uint32(d.shard.GetShardState().Epoch)}, RepeatsCopy: true}
		if index := slices.IndexFunc(parent.Children, func(id cluster.GroupID) bool { return !m.Shards[id].IsServing() }); index >= 0 {
			step = control.SplitStep{Child: parent.Children[index], Next: cluster.Split{Phase: cluster.SplitAbandoned, AbandonReason: "a recovery has undone an earlier split"}}
		}
		step.ParentVersion = parent.Version
		return true, d.config.Control.AdvanceSplit(ctx, step)
	}
	return false, err
}

// needsCopy is false for a child that has lost only its state row.
func needsCopy(child shard.State) bool {
	return !child.Split.HasRange() && (child.Split.Phase == shard.PhaseImporting || child.ObjectCount == 0 && child.ChunkCount == 0)
}

// driveChild abandons a pending child after a lasting failure.
func (d *driver) driveChild(ctx context.Context, m *cluster.Map, childID cluster.GroupID, state shard.State) error {
	p, child := &d.progress, m.Shards[childID]
	if p.child.Service == nil || p.child.id != childID {
		*p = progress{child: shardClient{Service: d.Service, id: childID}, requiredIndexes: map[cluster.NodeID]uint64{}}
	}
	if child.IsServing() {
		return d.finishChild(ctx, m, state)
	}
	isCut := state.Split.HasRange() && !state.Split.Range.Contains(child.StartPosition)
	if isCut && state.Split.Phase != shard.PhaseCut {
		// The child has served, and a recovery of the control group has undone that.
		return d.publishChild(ctx, m)
	}
	startTime := time.Now()
	err := d.advancePendingChild(ctx, m, isCut)
	if err == nil || ctx.Err() != nil || !d.shard.GetStatus().IsLeader {
		return err
	}
	if p.failureCount++; p.failureCount == 1 {
		p.firstFailureTime = startTime
	}
	duration := time.Since(p.firstFailureTime)
	isLasting := p.failureCount >= minFailureCount && duration >= abandonTimeout || isCut && time.Since(startTime) >= cutAbandonTimeout
	if isLasting || errors.As(err, new(fatalError)) || errors.Is(err, object.ErrInsufficientStorage) {
		d.config.Logger.Warn("abandoning a split", "shard", d.shard.ID().String(), "child", childID.String(), "error", err)
		return d.advanceMap(ctx, m, cluster.Split{Phase: cluster.SplitAbandoned, AbandonReason: fmt.Sprintf("%.200s", err)})
	}
	// A cut is undone without a pause.
	if d.shard.GetShardState().Split.Phase == shard.PhaseCut && !isCut {
		return nil
	}
	return err
}

func (d *driver) advancePendingChild(ctx context.Context, m *cluster.Map, isCut bool) error {
	child := &d.progress.child
	if parentNodes := m.Shards[d.shard.ID()].Nodes; !isCut && !slices.Equal(slices.Sorted(slices.Values(parentNodes)), slices.Sorted(slices.Values(m.Shards[child.id].Nodes))) {
		return fatalError{errors.New("the shard has moved")}
	}
	status, err := child.call(ctx, nil)
	if err != nil {
		return err
	}
	if !isCut {
		if err := d.countHalves(ctx, m); err != nil {
			return err
		}
	}
	if !isCut || !status.State.Split.HasRange() {
		if err := d.copyRows(ctx, m, isCut); err != nil {
			return err
		}
	}
	return d.publishChild(ctx, m)
}

// countHalves precedes the copy, whose journal would otherwise keep the key of each row that the count writes.
func (d *driver) countHalves(ctx context.Context, m *cluster.Map) error {
	if _, err := d.addRoutes(ctx); err != nil {
		return err
	}
	halves := [2]cluster.PositionRange{m.GetRange(d.shard.ID()), m.GetRange(d.progress.child.id)}
	halves[0].Last = halves[1].First - 1
	for {
		buckets, err := shard.ListUncountedBuckets(d.config.Metadata, d.shard.ID(), halves)
		if err != nil || len(buckets) == 0 {
			return err
		}
		for _, bucket := range buckets {
			count := &object.Split{Step: object.SplitCount, Halves: halves, Bucket: bucket}
			if err := d.runPaced(ctx, countCostBytes, maxPurgeDelay, func() error { return d.propose(ctx, count) }); err != nil {
				return err
			}
		}
	}
}

// publishChild follows the activation of the child, so the parent's epoch and sequences are not below those that it has inherited.
func (d *driver) publishChild(ctx context.Context, m *cluster.Map) error {
	return d.advanceMap(ctx, m, cluster.Split{Phase: cluster.SplitInheriting, Epoch: uint32(d.shard.GetShardState().Epoch), SequenceBase: d.computeSequenceLimit()})
}

func (d *driver) computeSequenceLimit() uint64 {
	status := d.shard.GetStatus()
	return shard.ComputeSequenceLimit(d.shard.GetShardState(), status.Membership.Generation, status.AppliedIndex)
}

// finishChild takes a step for a child that the map has published.
func (d *driver) finishChild(ctx context.Context, m *cluster.Map, state shard.State) error {
	if state.Split.Phase == shard.PhaseCut {
		return d.propose(ctx, &object.Split{Step: object.SplitConfirm, Attempt: state.Split.Attempt})
	}
	p := &d.progress
	switch status, err := p.child.call(ctx, nil); {
	case err != nil:
		return err
	case needsCopy(status.State):
		clear(p.requiredIndexes)
		return d.copyRows(ctx, m, true)
	case !status.State.Split.HasRange() || !p.child.isComplete(ctx, m.Shards[p.child.id], p.requiredIndexes):
		return errWaiting
	}
	d.config.Logger.Info("split a shard", "shard", d.shard.ID().String(), "child", p.child.id.String())
	return d.advanceMap(ctx, m, cluster.Split{Phase: cluster.SplitFinished})
}

// advanceMap has no effect if the parent's placement is no longer that of m.
func (d *driver) advanceMap(ctx context.Context, m *cluster.Map, next cluster.Split) error {
	return d.config.Control.AdvanceSplit(ctx, control.SplitStep{Child: d.progress.child.id, Next: next, ParentVersion: m.Shards[d.shard.ID()].Version})
}

func (d *driver) propose(ctx context.Context, operation *object.Split) error {
	_, err := d.shard.ProposeSplit(ctx, operation)
	return err
}

// reopenRange takes back the positions that no other shard of m serves.
func (d *driver) reopenRange(ctx context.Context, m *cluster.Map, attempt uint64) error {
	return d.propose(ctx, &object.Split{Step: object.SplitReopen, Attempt: attempt, Range: getExpectedRange(m, d.shard.ID())})
}

// cutRange gives up the positions that the map has given to other shards, whatever the buckets are.
func (d *driver) cutRange(ctx context.Context, served cluster.PositionRange) error {
	attempt, err := d.shard.ProposeSplit(ctx, &object.Split{Step: object.SplitBegin})
	if err != nil {
		return err
	}
	absent, err := d.addRoutes(ctx)
	if err != nil && !errors.As(err, new(fatalError)) {
		return err
	}
	return d.propose(ctx, &object.Split{Step: object.SplitCut, Attempt: attempt, Range: served, AbsentBuckets: absent})
}

// addRoutes gives the shard the route of each bucket that has rows, and returns those that the map lacks.
// If one of those has versions, the error is a fatalError.
func (d *driver) addRoutes(ctx context.Context) (absent []cluster.BucketID, err error) {
	unrouted, err := shard.ListUnroutedBuckets(d.config.Metadata, d.shard.ID())
	if err != nil {
		return nil, err
	}
	routes, absent, err := d.findRoutes(ctx, unrouted)
	for page := range slices.Chunk(routes, object.MaxPageSize) {
		if err := d.propose(ctx, &object.Split{Step: object.SplitAddRoutes, Routes: page}); err != nil {
			return nil, err
		}
	}
	return absent, err
}

// findRoutes returns the routes of unrouted, and the buckets that the map lacks.
// If one of those has versions, it returns both with a fatalError.
func (d *driver) findRoutes(ctx context.Context, unrouted []shard.UnroutedBucket) (routes []object.BucketRoute, absent []cluster.BucketID, err error) {
	if len(unrouted) == 0 {
		return nil, nil, nil
	}
	// Only a map that is newer than the rows proves that a bucket is absent.
	m, err := d.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, nil, err
	}
	buckets := make(map[cluster.BucketID]*cluster.Bucket, len(m.Buckets))
	for _, bucket := range m.Buckets {
		buckets[bucket.ID] = bucket
	}
	for _, found := range unrouted {
		if bucket := buckets[found.ID]; bucket != nil {
			routes = append(routes, object.BucketRoute{Bucket: found.ID, Routing: bucket.GetRouting()})
		} else if absent = append(absent, found.ID); found.HasVersions && control.IsRecovered(m) {
			err = fatalError{fmt.Errorf("it has versions of the orphaned bucket %016x; import or purge that bucket", uint64(found.ID))}
		}
	}
	return routes, absent, err
}

// purgeRows runs only while no child of the shard needs them.
func (d *driver) purgeRows(ctx context.Context, attempt uint64) error {
	var expectedIndex uint64
	var busyTime time.Time
	var commitTime time.Duration
	for d.shard.GetShardState().Split.Phase >= shard.PhaseSharing {
		index := d.shard.GetStatus().AppliedIndex
		if index > expectedIndex {
			busyTime = time.Now()
		}
		expectedIndex = max(expectedIndex, index) + 1
		rowCount := min(max(int(commitTime/commitTimePerPurgeRow), minBusyPurgeRowCount), maxBusyPurgeRowCount)
		purge := &object.Split{Step: object.SplitPurge, Attempt: attempt, RowCount: rowCount}
		if time.Since(busyTime) >= idleDelay {
			purge.RowCount = shard.MaxPurgeRowCount
		}
		err := d.runPaced(ctx, purge.RowCount*purgeCostBytes, maxPurgeDelay, func() error {
			startTime := time.Now()
			defer func() { commitTime = time.Since(startTime) }()
			return d.propose(ctx, purge)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *driver) runPaced(ctx context.Context, byteCount int, maxDelay time.Duration, run func() error) error {
	return d.config.Pacer.Run(ctx, pace.Work{Class: chunkstore.ClassMove, ByteCount: int64(byteCount), MaxDelay: maxDelay}, run)
}

package control

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/control/splitplan"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// sizeCheckInterval is how often the leader asks for the sizes of the shards while no split is due.
	sizeCheckInterval = time.Minute
	// The wait after an abandoned split starts at minSplitBackoff and doubles up to maxSplitBackoff, because each uses a shard ID.
	minSplitBackoff = time.Minute
	maxSplitBackoff = 24 * time.Hour
	// splitPrecedenceTimeout is how long after the last request an unfinished split defers the moves for balance.
	splitPrecedenceTimeout = 10 * time.Minute
)

// splitTracker follows the splits during one term of control leadership.
type splitTracker struct {
	// runningChildren were unfinished in the latest map.
	runningChildren []cluster.GroupID
	// backoff is zero unless a split was abandoned, and none that began later has finished.
	backoff   time.Duration
	retryTime time.Time
	// firstProbeID is the lowest ID that a child can get after the latest abandoned split.
	firstProbeID cluster.GroupID
	requestTime  time.Time
}

func (t *splitTracker) observeMap(m *cluster.Map, now time.Time) {
	for _, child := range t.runningChildren {
		if child < t.firstProbeID {
			// The splits of one batch count as one attempt.
			continue
		}
		switch m.GetPlacement(child).GetSplitPhase() {
		case cluster.SplitAbandoned:
			t.backoff = min(max(2*t.backoff, minSplitBackoff), maxSplitBackoff)
			t.retryTime, t.firstProbeID = now.Add(t.backoff), cluster.GroupID(len(m.Shards))
		case cluster.SplitFinished:
			t.backoff = 0
		default:
		}
	}
	t.runningChildren = t.runningChildren[:0]
	for index, shard := range m.Shards {
		if shard.IsUnfinishedChild() {
			t.runningChildren = append(t.runningChildren, cluster.GroupID(index))
		}
	}
}

// hasPrecedence reports whether moves for balance wait. Shards that move after their split get more distinct sets of
// voters, and so a rebuild gets more sources.
func (t *splitTracker) hasPrecedence() bool {
	return len(t.runningChildren) > 0 && time.Since(t.requestTime) < splitPrecedenceTimeout
}

// splitShards requests the automatic splits that are due, and returns the map that follows.
func (r *reconciler) splitShards(ctx context.Context, m *cluster.Map) (*cluster.Map, error) {
	r.rebuilds.observeMap(m)
	r.splits.observeMap(m, time.Now())
	if time.Now().Before(r.splits.retryTime) || time.Since(r.rebuilds.lastTime) < rebalanceDelay || !splitplan.IsEnabled(m) || splitplan.FindObstacle(m) != "" {
		return m, nil
	}
	options := splitplan.Options{
		Usages: r.usages, IsProbing: r.splits.backoff > 0,
		CanSplit: func(shard cluster.GroupID) bool { return checkSplit(m, shard) == nil },
	}
	if time.Since(r.usageTime) < sizeCheckInterval && len(splitplan.Plan(m, options)) == 0 {
		return m, nil
	}
	if capacities := r.refreshUsages(ctx, m); len(capacities) > 0 {
		if err := propose(ctx, r.group, command{SetCapacities: capacities}); err != nil {
			return m, err
		}
	}
	// A node may have failed during the round.
	m, options.Usages = getMachineHistory(r.group).getMap(), r.usages
	shards := splitplan.Plan(m, options)
	if len(shards) == 0 {
		return m, nil
	}
	if err := r.confirmSplitNodes(ctx, m, shards...); err != nil {
		r.config.Logger.Info("postponing splits", "cause", err)
		r.splits.retryTime = time.Now().Add(minSplitBackoff)
		return m, nil
	}
	r.config.Logger.Info("splitting shards", "count", len(shards), "shard_count", m.CountShards())
	r.splits.requestTime = time.Now()
	err := propose(ctx, r.group, *newSplitCommand(shards...))
	m = getMachineHistory(r.group).getMap()
	r.splits.observeMap(m, time.Now())
	return m, err
}

package repair

import (
	"context"

	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// GetBacklog returns the missing work of the node's replica of a shard.
func (s *Service) GetBacklog(group *multiraft.Group) (backlog Backlog) {
	// The order matters: resolving damage requires a scan before it ends, and a scan adds its rows before it ends.
	hasUncountedLoss := s.store.Bodies.HasUnresolvedDamage() || !s.store.Bodies.IsUsable()
	if w := s.getWorker(group.ID()); w != nil {
		backlog = w.getFailures()
		backlog.BodyCount, backlog.ByteCount = max(w.missingBodies.Load(), 0), max(w.missingBytes.Load(), 0)
	}
	backlog.HasUncountedLoss = hasUncountedLoss
	_, backlog.IsScanRequired, _ = s.readScanBasis(group)
	// The unverified set is filled before a scan ends.
	backlog.HasUnverifiedBodies = s.store.GetShard(group.ID()).HasUnverifiedBodies()
	return backlog
}

// HasAllBodies reports whether the replica's backlog is exact, and it has the body of every chunk that was referenced
// at or before logIndex, which it has applied. It waits briefly for bodies that are in flight.
func (s *Service) HasAllBodies(ctx context.Context, group *multiraft.Group, logIndex uint64) bool {
	backlog, bodies, indexes := s.GetBacklog(group), s.store.GetShard(group.ID()), inventory.LogRange{Last: logIndex}
	if !backlog.IsExact() {
		return false
	}
	if w := s.getWorker(group.ID()); w != nil && backlog.BodyCount > inventory.MaxInFlightCount {
		// No wait would be brief, but the whole backlog may have been referenced after logIndex.
		return w.isMissingSetEmpty(ctx, indexes)
	}
	endGracePeriod := func() {
		if w := s.getWorker(group.ID()); w != nil {
			w.endGracePeriod(logIndex)
		}
	}
	hasAll := true
	err := bodies.WalkMissing(ctx, indexes, func(missing []inventory.Body) (err error) {
		if len(missing) <= inventory.MaxInFlightCount {
			missing, err = bodies.WaitForBodies(ctx, missing, endGracePeriod)
		} else {
			// So many bodies are not in flight: the replica has caught up on entries whose uploads skipped it.
			endGracePeriod()
		}
		if hasAll = len(missing) == 0; !hasAll && err == nil {
			return inventory.ErrStopWalk
		}
		return err
	})
	return hasAll && err == nil
}

func (w *worker) isMissingSetEmpty(ctx context.Context, indexes inventory.LogRange) bool {
	w.mutex.Lock()
	resumeID := w.resumeID
	w.mutex.Unlock()
	isEmpty := w.inventory.IsMissingSetEmpty(ctx, indexes, &resumeID)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.resumeID = resumeID
	return isEmpty
}

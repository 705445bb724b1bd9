package repair

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

// GetBacklog returns the missing work of the node's replica of a shard.
func (s *Service) GetBacklog(group *multiraft.Group) (backlog Backlog) {
	// The order matters: resolving damage requires a scan before it ends, and a scan adds its rows before it ends.
	hasUncountedLoss := s.store.Bodies.HasUnresolvedDamage() || !s.store.Bodies.IsUsable()
	w := s.getWorker(group.ID())
	// A scan has added its bodies to the counts before the worker counts as checked.
	isChecked := w != nil && w.group == group && w.isChecked()
	if w != nil {
		backlog = w.getFailures()
		backlog.BodyCount, backlog.ByteCount = max(w.missingBodies.Load(), 0), max(w.missingBytes.Load(), 0)
	}
	backlog.HasUncountedLoss = hasUncountedLoss
	if isChecked {
		return backlog
	}
	_, backlog.IsScanRequired, _ = s.readScanBasis(group)
	// The unverified set is filled before a scan ends.
	backlog.HasUnverifiedBodies = s.store.GetShard(group.ID()).HasUnverifiedBodies()
	return backlog
}

// checkBasis is everything whose change can make a worker's replica require a scan or a verification of adopted bodies.
type checkBasis struct{ indexEventCount, snapshotIndex uint64 }

func (w *worker) getCheckBasis() checkBasis {
	return checkBasis{w.service.indexEventCount.Load(), w.group.GetStatus().SnapshotIndex}
}

// isChecked reports, without reading the database, that the replica requires no scan and has no unverified body.
// It may be false although both hold.
func (w *worker) isChecked() bool {
	checked := w.checkedBasis.Load()
	return checked != nil && *checked == w.getCheckBasis()
}

// updateCheckedBasis takes a basis that was read before chunkstore.Store.WaitForIndexUpdate.
func (w *worker) updateCheckedBasis(basis checkBasis) {
	if _, isScanRequired, _ := w.service.readScanBasis(w.group); !isScanRequired && !w.inventory.HasUnverifiedBodies() {
		w.checkedBasis.Store(&basis)
	}
}

// CountMissingBodies returns the BodyCount of GetBacklog without reading the database.
func (s *Service) CountMissingBodies(shard cluster.GroupID) int64 {
	if w := s.getWorker(shard); w != nil {
		return max(w.missingBodies.Load(), 0)
	}
	return 0
}

// HasAllBodies reports whether the replica's backlog is exact, and it has the body of every chunk that was referenced
// at or before logIndex, which it has applied. It waits briefly for bodies that are in flight.
func (s *Service) HasAllBodies(ctx context.Context, group *multiraft.Group, logIndex uint64) bool {
	eventCount := s.indexEventCount.Load()
	if w := s.getWorker(group.ID()); w == nil || !w.isChecked() {
		s.store.Bodies.WaitForIndexUpdate(ctx)
	}
	// The walk of the missing set inherits bodies, and would count one that has become unverified since GetBacklog.
	return s.hasExactBacklogAndBodies(ctx, group, logIndex) && s.indexEventCount.Load() == eventCount
}

func (s *Service) hasExactBacklogAndBodies(ctx context.Context, group *multiraft.Group, logIndex uint64) bool {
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

package holder

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/repair/inventory"
)

const (
	// pollInterval is how often a holder looks at the stripes of the open epochs. Losses and moves wake it sooner.
	pollInterval = 15 * time.Second
	// minRetryDelay and maxRetryDelay bound the backoff after passes that failed or obtained nothing.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 8 * time.Second
	// A scan of all stripes pauses scanIdleFactor times as long as the previous one took. It looks for garbage
	// once a stripe was removed, and otherwise after idleScanInterval.
	scanIdleFactor   = 32
	idleScanInterval = 10 * time.Minute
)

// worker keeps the node's fragments of one shard equal to its slots of the stripes.
type worker struct {
	service *Service
	shard   cluster.GroupID
	local   inventory.Fragments
	wakeup  chan struct{}

	// The next four fields belong to run. removalCount and hasGarbage are from the latest scan of all stripes.
	removalCount     uint64
	hasGarbage       bool
	fullScanTime     time.Time
	fullScanDuration time.Duration

	mutex sync.Mutex
	// reports is the state after the latest census, for slots. Healing reduces its backlogs.
	slots   map[cluster.CodeID]int
	reports map[cluster.CodeID]SlotReport
}

func (s *Service) newWorker(shard cluster.GroupID) *worker {
	return &worker{service: s, shard: shard, local: s.config.Repair.GetStore().GetFragments(shard), wakeup: make(chan struct{}, 1)}
}

func (w *worker) run() {
	s := w.service
	for retryDelay := time.Duration(0); s.ctx.Err() == nil; {
		// The loss hooks wake the worker before their batch is committed.
		s.bodies.WaitForIndexUpdate(s.ctx)
		slots := s.getSlots(s.config.Control.GetMap(), w.shard)
		if len(slots) == 0 && w.isEmpty() && s.removeWorker(w.shard) {
			s.logError("delete the rows of a former slot", errors.Join(w.local.ResetCursor(true), w.local.DeleteRows()))
			return
		}
		delay, wakeup := async.GetTickDelay(pollInterval), w.wakeup
		switch hasAdvanced, err := w.runPass(s.ctx, slots); {
		case hasAdvanced:
			retryDelay, delay = 0, 0
		case err != nil:
			s.config.Logger.Debug("the fragments of a shard are incomplete", "shard", w.shard.String(), "error", err)
			retryDelay = min(max(2*retryDelay, minRetryDelay), maxRetryDelay)
			delay, wakeup = retryDelay, nil
		default:
			retryDelay = 0
		}
		select {
		case <-s.ctx.Done():
		case <-wakeup:
		case <-time.After(delay):
		}
	}
}

// isEmpty reports whether the node has no fragment of the shard, not even a bad one.
func (w *worker) isEmpty() bool {
	ids, err := w.local.ListStored(chunk.ID{})
	quarantined, quarantineErr := w.service.bodies.ListQuarantinedChunks(1)
	return err == nil && quarantineErr == nil && len(ids) == 0 && len(quarantined[w.local.Space]) == 0
}

// runPass reports whether it has stored or deleted a fragment. Without that and without an error, the slots are complete.
func (w *worker) runPass(ctx context.Context, slots map[cluster.CodeID]int) (hasAdvanced bool, err error) {
	if w.service.config.Control.GetMap() == nil {
		return false, errors.New("the node has no cluster map yet")
	}
	if err := w.local.ResetCursor(false); err != nil {
		return false, err
	}
	startTime := time.Now()
	c, err := w.takeCensus(ctx, slots, w.hasGarbage && w.canScanAll(), false)
	if err == nil && c.startEpoch > 0 && w.canScanAll() && (c.first.Coding.RemovalCount != w.removalCount || time.Since(w.fullScanTime) > idleScanInterval) {
		c, err = w.takeCensus(ctx, slots, true, false)
	}
	if err != nil {
		return false, err
	}
	if c.startEpoch == 0 {
		w.removalCount, w.hasGarbage, w.fullScanTime, w.fullScanDuration = c.first.Coding.RemovalCount, false, time.Now(), time.Since(startTime)
	}
	w.publishCensus(slots, c)
	if len(c.backlogs) > 0 {
		if c.startEpoch == 0 {
			// The stored cursor may skip a fragment that this scan has found missing.
			err = w.local.ResetCursor(true)
		}
		if hasAdvanced, healErr := w.healSlots(ctx, slots, c.startEpoch); hasAdvanced || !c.hasGarbage {
			return hasAdvanced, errors.Join(err, healErr)
		} else if healErr != nil {
			err = healErr
		}
	} else {
		err = errors.Join(w.local.WriteCursor(c.cursor), w.completeSlots(ctx, slots))
	}
	if w.hasGarbage = w.hasGarbage || c.hasGarbage; c.hasGarbage || c.startEpoch == 0 {
		deletedCount, collectErr := w.collectGarbage(ctx, slots, c)
		hasAdvanced, err = deletedCount > 0, errors.Join(err, collectErr)
	}
	if err == nil && len(slots) == 0 && w.hasGarbage && !hasAdvanced {
		// A drain ends only when its node has no fragment left.
		err = errors.New("the node keeps fragments of a former slot")
	}
	return hasAdvanced, err
}

func (w *worker) canScanAll() bool {
	return time.Since(w.fullScanTime) >= scanIdleFactor*w.fullScanDuration
}

// findLocalDefect returns why a fragment that the index counts may not be good, or nil.
func (w *worker) findLocalDefect() error {
	switch bodies := w.service.bodies; {
	case !bodies.IsUsable():
		return errors.New("the node has no usable disk")
	case bodies.HasUnresolvedDamage():
		return errors.New("the node is checking a damaged file")
	case w.local.HasUnverifiedBodies():
		return errors.New("the node has not hashed the fragments that it has adopted")
	}
	return nil
}

// completeSlots follows a census without a missing fragment. It ends the moves of which this node is the target.
func (w *worker) completeSlots(ctx context.Context, slots map[cluster.CodeID]int) (err error) {
	s := w.service
	if w.local.HasUnverifiedBodies() {
		// A bad fragment leaves the index meanwhile, so only the next census can complete the slots.
		defer async.Signal(w.wakeup)
		return errors.Join(s.config.Repair.VerifyAdoptedFragments(ctx, w.local), errors.New("the node has hashed adopted fragments"))
	}
	if err := w.findLocalDefect(); err != nil {
		return err
	}
	w.updateReports(func(report *SlotReport) { report.IsComplete = true })
	m := s.config.Control.GetMap()
	if !maps.Equal(slots, s.getSlots(m, w.shard)) {
		return nil
	}
	for code, slot := range slots {
		if set, _ := m.GetPlacement(w.shard).GetHolderSet(code); set.Slots[slot].Incoming == s.config.Endpoint.Node() {
			// Whether or not the set was still the same, the change of the map wakes the worker.
			err = errors.Join(err, s.config.Control.CompleteHolderMove(ctx, w.shard, set))
		}
	}
	return err
}

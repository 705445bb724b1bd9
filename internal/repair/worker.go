package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/repair/holders"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/schedule"
)

const (
	// inFlightGracePeriod is how long backfill leaves a new reference alone, since its body is usually in flight.
	inFlightGracePeriod = time.Second
	// minRetryDelay and maxRetryDelay bound the backoff after passes that obtained nothing.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 8 * time.Second
	// maxQueuedBatchCount bounds the batches of one walk that wait for their first fetch.
	maxQueuedBatchCount = 4
	// maxSampleCount bounds Backlog.Unavailable.
	maxSampleCount = 16
)

// worker backfills one replica. Each pass walks the missing set, so it keeps no queue. It sleeps until it is woken.
type worker struct {
	service   *Service
	group     *multiraft.Group
	inventory inventory.Inventory
	// ctx ends with the replica.
	ctx context.Context
	// wakeup asks for a pass. referenced tells runGraceTimer that pendingIndex has risen.
	wakeup, referenced chan struct{}
	// adopted wakes runVerifier.
	adopted chan struct{}
	// missingBodies and missingBytes are counted at the start of a pass and reduced as it stores bodies.
	missingBodies, missingBytes atomic.Int64
	// settledIndex bounds the references that backfill fetches. Later ones, up to pendingIndex, are in their grace period.
	settledIndex, pendingIndex atomic.Uint64

	mutex sync.Mutex
	// failures belongs to the latest finished pass. Only its fields about unavailable chunks and stalls are set.
	failures Backlog
	// resumeID is that of inventory.Inventory.IsMissingSetEmpty.
	resumeID chunk.ID
}

func (s *Service) runWorker(ctx context.Context, group *multiraft.Group) {
	if group.ID() == cluster.ControlGroup {
		return
	}
	w := &worker{
		service: s, group: group, inventory: s.store.GetShard(group.ID()), ctx: ctx,
		wakeup: make(chan struct{}, 1), referenced: make(chan struct{}, 1), adopted: make(chan struct{}, 1),
	}
	s.workers.Store(group.ID(), w)
	defer s.workers.CompareAndDelete(group.ID(), w)
	defer w.setBacklog(0, 0)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(w.runGraceTimer)
	tasks.Go(w.runVerifier)
	raiseIndex(&w.settledIndex, group.GetStatus().AppliedIndex)
	// The entries that were being applied during the worker's registration have not told it.
	async.Signal(w.referenced)
	w.run()
}

func (w *worker) run() {
	for retryDelay := time.Duration(0); w.ctx.Err() == nil; {
		changed := w.group.GetStatus().Changed
		wakeup, retry := w.wakeup, (<-chan time.Time)(nil)
		switch w.backfill() {
		case passFinished:
			retryDelay = 0
		case passAdvanced:
			retryDelay, retry = 0, time.After(minRetryDelay)
		case passStalled:
			retryDelay = min(max(2*retryDelay, minRetryDelay), maxRetryDelay)
			wakeup, retry = nil, time.After(retryDelay)
		}
		select {
		case <-w.ctx.Done():
		case <-changed:
		case <-wakeup:
		case <-retry:
		}
	}
}

// backfill runs the reference scan if the replica requires one, and then a pass.
func (w *worker) backfill() passResult {
	if !w.isBodyTarget() {
		w.setBacklog(0, 0)
		return passFinished
	}
	// The loss hooks wake the worker before their batch is committed.
	w.inventory.Bodies.WaitForIndexUpdate(w.ctx)
	isAdopted, err := w.inventory.AdoptStoredBodies(w.ctx, w.group.GetStatus().ID)
	if isAdopted {
		async.Signal(w.adopted)
	}
	result := passStalled
	if err == nil {
		err = w.scanIfRequired()
	}
	if err == nil {
		result, err = w.runPass()
	}
	w.service.logError("backfill shard "+w.group.ID().String(), err)
	return result
}

// runVerifier empties the unverified set. It runs beside backfill, which is more urgent.
func (w *worker) runVerifier() {
	for w.ctx.Err() == nil {
		var retry <-chan time.Time
		// The hook signals before its batch is committed.
		w.inventory.Bodies.WaitForIndexUpdate(w.ctx)
		if w.inventory.HasUnverifiedBodies() {
			w.service.logError("verify the adopted bodies of shard "+w.group.ID().String(), w.service.scrubber.VerifyAdoptedBodies(w.ctx, w.inventory))
			retry = time.After(maxRetryDelay)
		}
		select {
		case <-w.ctx.Done():
		case <-w.adopted:
		case <-retry:
		}
	}
}

// runGraceTimer passes each reference without a body to backfill, one to two grace periods after it was applied.
func (w *worker) runGraceTimer() {
	for {
		select {
		case <-w.ctx.Done():
			return
		case <-w.referenced:
		}
		index := w.pendingIndex.Load()
		if !async.Sleep(w.ctx, inFlightGracePeriod) {
			return
		}
		appliedIndex := w.group.GetStatus().AppliedIndex
		if appliedIndex < index {
			async.Signal(w.referenced)
		}
		w.endGracePeriod(min(cmp.Or(index, appliedIndex), appliedIndex))
	}
}

// beginGracePeriod notes that the entry at logIndex has referenced a chunk without a body.
func (w *worker) beginGracePeriod(logIndex uint64) {
	raiseIndex(&w.pendingIndex, logIndex)
	async.Signal(w.referenced)
}

// endGracePeriod lets backfill fetch the chunks that were referenced up to logIndex, which has been applied.
func (w *worker) endGracePeriod(logIndex uint64) {
	if raiseIndex(&w.settledIndex, logIndex) {
		async.Signal(w.wakeup)
	}
}

// raiseIndex reports whether index was below value.
func raiseIndex(index *atomic.Uint64, value uint64) bool {
	for previous := index.Load(); previous < value; previous = index.Load() {
		if index.CompareAndSwap(previous, value) {
			return true
		}
	}
	return false
}

func (w *worker) isBodyTarget() bool {
	status := w.group.GetStatus()
	return slices.Contains(status.Membership.ListBodyTargets(), status.ID)
}

// canFetch reports whether the replica can be expected to obtain the bodies that it lacks.
func (w *worker) canFetch() bool {
	return w.isBodyTarget() && w.inventory.Bodies.IsUsable() && w.getFailures().StallReason == ""
}

func (w *worker) getFailures() Backlog {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.failures
}

// setBacklog is not called while the worker has batches.
func (w *worker) setBacklog(bodyCount, byteCount int64) {
	w.addBacklog(bodyCount-w.missingBodies.Load(), byteCount-w.missingBytes.Load())
}

func (w *worker) addBacklog(bodyCount, byteCount int64) {
	w.missingBodies.Add(bodyCount)
	w.missingBytes.Add(byteCount)
	w.service.missingBodies.Add(bodyCount)
	w.service.missingBytes.Add(byteCount)
}

// fetchOne fetches a body ahead of the backlog, unless it is stored or not referenced.
func (w *worker) fetchOne(id chunk.ID) error {
	row, isMissing, err := w.inventory.FindMissing(id)
	if err != nil || !isMissing || !w.isBodyTarget() {
		return err
	}
	fetchFrom := func(list peerList) *batch {
		b := w.newBatch(list, chunkLocation{priority: schedule.PriorityReader})
		b.addChunk(row)
		// A pass reports the chunk if this fails.
		b.run(w.ctx, func() {})
		return b
	}
	list := w.listPeers()
	if b := fetchFrom(list); len(b.chunks) > 0 && b.hasAnswer && b.storeError == nil {
		if nodes := w.service.findFormerHolders(w.ctx, list, &holders.Request{Shard: w.group.ID(), IDs: []chunk.ID{id}}, nil); len(nodes) > 0 {
			fetchFrom(peerList{peers: nodes})
		}
	}
	return nil
}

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
	// Waking graceTask says that pendingIndex has risen.
	backfillTask, graceTask, verifierTask *multiraft.Task
	// isPassRequested is set by requestPass.
	isPassRequested atomic.Bool
	// finishedRole is that of the latest pass if it has left no body missing, and otherwise nil.
	finishedRole *replicaRole
	// checkedBasis is the latest one at which the replica required no scan and had no unverified body, or nil.
	checkedBasis atomic.Pointer[checkBasis]
	// retryDelay is zero unless the latest pass has stalled. Until retryTime, only a status other than that of
	// statusChanged then starts another.
	retryDelay    time.Duration
	retryTime     time.Time
	statusChanged chan struct{}
	// missingBodies and missingBytes are counted at the start of a pass and reduced as it stores bodies.
	missingBodies, missingBytes atomic.Int64
	// settledIndex bounds the references that backfill fetches. Later ones, up to pendingIndex, are in their grace period.
	settledIndex, pendingIndex atomic.Uint64
	predictor                  holders.Predictor

	mutex sync.Mutex
	// failures belongs to the latest finished pass. Only its fields about unavailable chunks and stalls are set.
	failures Backlog
	// resumeID is that of inventory.Inventory.IsMissingSetEmpty.
	resumeID chunk.ID
}

// replicaRole is the part of a replica's status on which its missing bodies depend.
type replicaRole struct {
	isBodyTarget  bool
	snapshotIndex uint64
}

func (s *Service) startWorker(task *multiraft.Task) multiraft.Step {
	group := task.Group
	if group.ID() == cluster.ControlGroup {
		return func() time.Duration { return 0 }
	}
	w := &worker{service: s, group: group, inventory: s.store.GetShard(group.ID()), ctx: task.Context, backfillTask: task}
	w.graceTask, w.verifierTask = task.NewSubtask(w.runGracePeriod), task.NewSubtask(w.runVerifier)
	s.workers.Store(group.ID(), w)
	task.OnEnd(func() {
		w.setBacklog(0, 0)
		s.workers.CompareAndDelete(group.ID(), w)
	})
	raiseIndex(&w.settledIndex, group.GetStatus().AppliedIndex)
	// The entries that were being applied during the worker's registration have not told it.
	w.graceTask.Wake()
	w.verifierTask.Wake()
	return w.runStep
}

// requestPass makes a pass start after the call, or after the retry delay. It never blocks.
func (w *worker) requestPass() {
	w.isPassRequested.Store(true)
	w.backfillTask.Wake()
}

func (w *worker) runStep() time.Duration {
	status := w.group.GetStatus()
	changed, role := status.Changed, replicaRole{w.isBodyTarget(), status.SnapshotIndex}
	// A replica's status changes about ten times in a rebuild, and twice in each election.
	if !w.isPassRequested.Swap(false) && w.finishedRole != nil && *w.finishedRole == role {
		return 0
	}
	if delay := time.Until(w.retryTime); w.retryDelay > 0 && changed == w.statusChanged && delay > 0 {
		return delay
	}
	w.statusChanged, w.finishedRole = changed, nil
	switch w.backfill() {
	case passFinished:
		w.retryDelay, w.finishedRole = 0, &role
	case passAdvanced:
		w.retryDelay = 0
		return minRetryDelay
	case passStalled:
		w.retryDelay = min(max(2*w.retryDelay, minRetryDelay), maxRetryDelay)
		w.retryTime = time.Now().Add(w.retryDelay)
	}
	return w.retryDelay
}

// backfill runs a pass if the replica stores bodies.
func (w *worker) backfill() passResult {
	if !w.isBodyTarget() {
		w.setBacklog(0, 0)
		return passFinished
	}
	basis, isChecked := w.getCheckBasis(), w.isChecked()
	// The loss hooks wake the worker before their batch is committed.
	w.inventory.Bodies.WaitForIndexUpdate(w.ctx)
	var isAdopted bool
	var err error
	if !isChecked {
		isAdopted, err = w.inventory.AdoptStoredBodies(w.ctx, w.group.GetStatus().ID)
	}
	if isAdopted {
		w.verifierTask.Wake()
	}
	result := passStalled
	if err == nil {
		result, err = w.runPass()
	}
	if err == nil && !isChecked && w.ctx.Err() == nil {
		w.updateCheckedBasis(basis)
	}
	w.service.logError("backfill shard "+w.group.ID().String(), err)
	return result
}

// runVerifier empties the unverified set. It runs beside backfill, which is more urgent.
func (w *worker) runVerifier() time.Duration {
	// The hook wakes it before its batch is committed.
	w.inventory.Bodies.WaitForIndexUpdate(w.ctx)
	if !w.inventory.HasUnverifiedBodies() {
		return 0
	}
	w.service.logError("verify the adopted bodies of shard "+w.group.ID().String(), w.service.scrubber.VerifyAdoptedBodies(w.ctx, w.inventory))
	return maxRetryDelay
}

// runGracePeriod passes each reference without a body to backfill, one to two grace periods after it was applied.
func (w *worker) runGracePeriod() time.Duration {
	index := w.pendingIndex.Load()
	if async.Sleep(w.ctx, inFlightGracePeriod) {
		appliedIndex := w.group.GetStatus().AppliedIndex
		if appliedIndex < index {
			w.graceTask.Wake()
		}
		w.endGracePeriod(min(cmp.Or(index, appliedIndex), appliedIndex))
	}
	return 0
}

// beginGracePeriod notes that the entry at logIndex has referenced a chunk without a body.
func (w *worker) beginGracePeriod(logIndex uint64) {
	raiseIndex(&w.pendingIndex, logIndex)
	w.graceTask.Wake()
}

// endGracePeriod lets backfill fetch the chunks that were referenced up to logIndex, which has been applied.
func (w *worker) endGracePeriod(logIndex uint64) {
	if raiseIndex(&w.settledIndex, logIndex) {
		w.requestPass()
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

package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// inFlightGracePeriod is how long backfill leaves a new reference alone, since its body is usually in flight.
	inFlightGracePeriod = time.Second
	// maxPassInterval bounds the backoff after passes that obtained nothing.
	maxPassInterval = 8 * time.Second
	// maxBatchBytes and maxBatchBodyCount bound one fetch, unless it has a single body.
	maxBatchBytes     = 1 << 20
	maxBatchBodyCount = 128
	// maxFetchesPerReplica bounds the fetches in flight for one replica.
	maxFetchesPerReplica = 64
	// maxSampleCount bounds Backlog.Unavailable.
	maxSampleCount = 16
)

// worker backfills one replica. Each pass walks the missing set, so it keeps no queue.
type worker struct {
	service *Service
	group   *multiraft.Group
	sources sourceTable
	// missingBodies and missingBytes are counted at the start of a pass and reduced as it stores bodies.
	missingBodies, missingBytes atomic.Int64
	// settledIndex bounds the references that backfill fetches. Later ones are in their grace period.
	settledIndex atomic.Uint64
	// isAborted ends the running pass, because no source answers or no disk takes bodies.
	isAborted atomic.Bool
	nextScan  time.Time

	mutex sync.Mutex
	// failures belong to the latest finished pass and newFailures to the running one.
	// Only their fields about unavailable chunks and stalls are set.
	failures, newFailures Backlog
}

func (s *Service) runWorker(ctx context.Context, group *multiraft.Group) {
	if group.ID() == cluster.ControlGroup {
		return
	}
	w := &worker{service: s, group: group, nextScan: time.Now().Add(minScanInterval/2 + rand.N(minScanInterval))}
	s.mutex.Lock()
	s.workers[group.ID()] = w
	s.mutex.Unlock()
	w.run(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.workers[group.ID()] == w {
		delete(s.workers, group.ID())
	}
}

func (w *worker) run(ctx context.Context) {
	// References up to settledIndex were applied at least inFlightGracePeriod ago.
	settledIndex := w.group.GetStatus().AppliedIndex
	observedIndex, observedTime := settledIndex, time.Now()
	for interval := inFlightGracePeriod; ; {
		status := w.group.GetStatus()
		if time.Since(observedTime) >= inFlightGracePeriod {
			settledIndex, observedIndex, observedTime = observedIndex, status.AppliedIndex, time.Now()
		}
		w.settledIndex.Store(settledIndex)
		isStalled := false
		if slices.Contains(status.Membership.ListBodyTargets(), status.ID) {
			err := w.scanIfDue(ctx)
			if err == nil {
				isStalled, err = w.runPass(ctx, settledIndex)
			}
			w.service.logError("backfill shard "+w.group.ID().String(), err)
		} else {
			w.resetBacklog(0, 0)
		}
		if interval = min(2*interval, maxPassInterval); !isStalled {
			interval = inFlightGracePeriod
		}
		select {
		case <-ctx.Done():
			return
		case <-status.Changed:
		case <-time.After(max(interval-time.Since(observedTime), time.Millisecond)):
		}
	}
}

func (w *worker) resetBacklog(bodyCount, byteCount int64) {
	w.missingBodies.Store(bodyCount)
	w.missingBytes.Store(byteCount)
}

// runPass counts the missing bodies and then asks for each once. It reports whether it obtained none of them.
func (w *worker) runPass(ctx context.Context, maxLogIndex uint64) (isStalled bool, err error) {
	var bodyCount, byteCount int64
	err = w.service.walkMissing(ctx, w.group.ID(), maxLogIndex, func(chunks []shard.ChunkRow) error {
		bodyCount, byteCount = bodyCount+int64(len(chunks)), byteCount+sumSizes(chunks)
		return nil
	})
	if err != nil {
		return false, err
	}
	w.resetBacklog(bodyCount, byteCount)
	w.isAborted.Store(false)
	if bodyCount > 0 {
		err = w.fetchMissing(ctx, maxLogIndex)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failures, w.newFailures = w.newFailures, Backlog{}
	isStalled = bodyCount > 0 && w.missingBodies.Load() == bodyCount
	if !isStalled {
		w.failures.StallReason = ""
	}
	if err == nil && w.failures.UnavailableCount == 0 && !w.isAborted.Load() {
		// What remains of the count was stored by an urgent fetch or lost its reference.
		w.resetBacklog(0, 0)
		isStalled = false
	}
	return isStalled, err
}

// fetchMissing fetches in batches, paced by the node's rate and bounded by its window and its memory.
func (w *worker) fetchMissing(ctx context.Context, maxLogIndex uint64) error {
	s := w.service
	var fetches sync.WaitGroup
	defer fetches.Wait()
	slots := make(chan struct{}, maxFetchesPerReplica)
	return s.walkMissing(ctx, w.group.ID(), maxLogIndex, func(chunks []shard.ChunkRow) error {
		for len(chunks) > 0 {
			batch := takeBatch(chunks, s.pacer.getBatchBytes())
			chunks = chunks[len(batch):]
			slots <- struct{}{}
			if w.isAborted.Load() {
				return errStopWalk
			}
			release, err := s.reserve(ctx, batch)
			if err != nil {
				return err
			}
			fetches.Go(func() {
				defer func() { release(); <-slots }()
				w.recordOutcome(w.fetchBatch(ctx, batch))
			})
		}
		return nil
	})
}

// reserve waits until the node may fetch chunks.
func (s *Service) reserve(ctx context.Context, chunks []shard.ChunkRow) (release func(), err error) {
	var weight int64
	for _, row := range chunks {
		// Even the smallest body occupies an aligned buffer.
		weight = min(weight+int64(buffer.AlignUp(int(row.Size))), s.config.MemoryBytes)
	}
	if err := s.memory.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	endFetch, err := s.pacer.beginFetch(ctx, sumSizes(chunks))
	if err != nil {
		s.memory.Release(weight)
		return nil, err
	}
	return func() {
		endFetch()
		s.memory.Release(weight)
	}, nil
}

func takeBatch(chunks []shard.ChunkRow, maxBytes int64) []shard.ChunkRow {
	count, byteCount := 1, int64(chunks[0].Size)
	for ; count < min(len(chunks), maxBatchBodyCount); count++ {
		if byteCount += int64(chunks[count].Size); byteCount > maxBytes {
			break
		}
	}
	return chunks[:count:count]
}

func sumSizes(chunks []shard.ChunkRow) (byteCount int64) {
	for _, row := range chunks {
		byteCount += int64(row.Size)
	}
	return byteCount
}

func (w *worker) recordOutcome(outcome fetchOutcome) {
	w.missingBodies.Add(-outcome.storedCount)
	w.missingBytes.Add(-outcome.storedBytes)
	if outcome.isFutile {
		w.isAborted.Store(true)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if outcome.err != nil {
		w.newFailures.StallReason = outcome.err.Error()
	}
	if outcome.hasSilentSource && len(outcome.unavailable) > 0 {
		w.newFailures.HasSilentSource = true
	}
	w.newFailures.UnavailableCount += int64(len(outcome.unavailable))
	for _, row := range outcome.unavailable {
		damage := describeDamage(row, chunk.ErrMissing)
		if failure := outcome.readFailures[row.ID]; failure != nil {
			damage.IsUnreadable, w.newFailures.ReadFailure = true, failure
			w.newFailures.UnreadableCount++
		}
		if len(w.newFailures.Unavailable) < maxSampleCount {
			w.newFailures.Unavailable = append(w.newFailures.Unavailable, damage)
		}
	}
}

// fetchOne fetches a body ahead of the backlog, unless it is stored or not referenced.
func (w *worker) fetchOne(ctx context.Context, id chunk.ID) error {
	status := w.group.GetStatus()
	row, isMissing, err := w.service.findMissingChunk(w.group.ID(), id)
	if err != nil || !isMissing || !slices.Contains(status.Membership.ListBodyTargets(), status.ID) {
		return err
	}
	if err := w.service.pacer.waitUrgently(ctx, int64(row.Size)); err != nil {
		return err
	}
	w.fetchBatch(ctx, []shard.ChunkRow{row})
	return nil
}

// describeDamage takes the error of a read of the chunk.
func describeDamage(row shard.ChunkRow, cause error) Damage {
	return Damage{
		ID: row.ID, Bucket: row.Bucket, Key: row.Key,
		IsCorrupt: errors.Is(cause, chunk.ErrCorrupt), IsUnreadable: errors.Is(cause, chunk.ErrUnreadable),
	}
}

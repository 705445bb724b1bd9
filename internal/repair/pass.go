package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/repair/inventory"
	"github.com/kavrel/kavrel/internal/repair/schedule"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

type passResult uint8

const (
	// passFinished leaves no body missing, passAdvanced has obtained some, and passStalled none.
	passFinished passResult = iota
	passAdvanced
	passStalled
)

// pass asks once for each body that a replica lacks.
type pass struct {
	worker                         *worker
	isAborted, hasOneCopyWalkEnded atomic.Bool
	// bodyCount is the number of bodies that the pass has added to the backlog.
	bodyCount int64

	mutex    sync.Mutex
	failures Backlog
}

func (w *worker) countMissing(indexes inventory.LogRange) (bodyCount, byteCount int64, err error) {
	err = w.inventory.WalkMissing(w.ctx, indexes, func(chunks []inventory.Body) error {
		bodyCount, byteCount = bodyCount+int64(len(chunks)), byteCount+inventory.SumSizes(chunks)
		return nil
	})
	return bodyCount, byteCount, err
}

// startScan starts the reference scan if the replica requires one. If that finds over a page of missing bodies, it returns
// at once, and adds them to the backlog as it continues. Otherwise waitForScan is nil, and the scan has ended.
func (p *pass) startScan() (waitForScan func() error, err error) {
	w := p.worker
	if w.isChecked() {
		return nil, nil
	}
	basis, isRequired, err := w.service.readScanBasis(w.group)
	if err != nil || !isRequired {
		return nil, err
	}
	w.setBacklog(0, 0)
	var scan errgroup.Group
	hasBacklog := make(chan bool, 1)
	scan.Go(func() error {
		defer close(hasBacklog)
		return w.runRequiredScan(basis, func(page inventory.ScannedPage) {
			w.addBacklog(page.MissingCount, page.MissingBytes)
			if p.bodyCount += page.MissingCount; p.bodyCount > inventory.PageSize {
				async.TrySend(hasBacklog, true)
			}
		})
	})
	if <-hasBacklog {
		return scan.Wait, nil
	}
	return nil, scan.Wait()
}

func (p *pass) fetchAll() error {
	w := p.worker
	waitForScan, err := p.startScan()
	if err != nil {
		return err
	}
	indexes := inventory.LogRange{Last: w.settledIndex.Load()}
	if waitForScan != nil {
		return p.fetchByRisk(indexes, waitForScan)
	}
	bodyCount, byteCount, err := w.countMissing(indexes)
	if err != nil {
		return err
	}
	w.setBacklog(bodyCount, byteCount)
	if p.bodyCount = bodyCount; bodyCount > inventory.PageSize {
		return p.fetchByRisk(indexes, func() error { return nil })
	} else if bodyCount > 0 {
		return p.fetchMissing(indexes, func(*batch) bool { return true })
	}
	return nil
}

func (w *worker) runPass() (passResult, error) {
	p := &pass{worker: w}
	err := p.fetchAll()
	if err != nil && p.bodyCount == 0 {
		return passStalled, err
	}
	result := passAdvanced
	switch remainingCount := w.missingBodies.Load(); {
	case err != nil || remainingCount > 0 && remainingCount == p.bodyCount:
		result = passStalled
	case p.bodyCount == 0:
		result = passFinished
	case p.failures.UnavailableCount == 0 && !p.isAborted.Load():
		// Both walks skip a chunk whose priority changes between them, so only a count of zero ends the backfill.
		w.requestPass()
	}
	if result != passStalled {
		p.failures.StallReason = ""
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failures = p.failures
	return result, err
}

// fetchByRisk gives the chunks with one copy a walk of their own, which finds them however far behind the others they are.
// That walk needs the whole missing set, and the other follows a running scan.
func (p *pass) fetchByRisk(indexes inventory.LogRange, waitForScan func() error) error {
	var walks errgroup.Group
	walks.Go(func() error {
		defer p.hasOneCopyWalkEnded.Store(true)
		if err := waitForScan(); err != nil {
			return err
		}
		return p.fetchOneCopyChunks(indexes)
	})
	err := p.fetchMissing(indexes, func(b *batch) bool { return !b.hasOneCopy() || p.hasOneCopyWalkEnded.Load() })
	return errors.Join(err, walks.Wait())
}

// fetchOneCopyChunks walks indexes. At doubling intervals and at the end, it adds the references that were applied since.
// The peers leave this replica its part of those too, so they wait neither for the next pass nor for a grace period.
func (p *pass) fetchOneCopyChunks(indexes inventory.LogRange) (err error) {
	walkCtx, cancel := context.WithCancel(p.worker.ctx)
	var walk errgroup.Group
	walk.Go(func() error {
		defer cancel()
		return p.fetchMissing(indexes, (*batch).hasOneCopy)
	})
	added := indexes
	for delay, isWalking := inFlightGracePeriod, true; isWalking && err == nil; delay *= 2 {
		isWalking = async.Sleep(walkCtx, delay)
		if added = (inventory.LogRange{First: added.Last + 1, Last: p.worker.group.GetStatus().AppliedIndex}); added.First <= added.Last && !p.isAborted.Load() {
			err = p.addReferences(added)
		}
	}
	return errors.Join(err, walk.Wait())
}

// addReferences adds the missing bodies of indexes to the backlog, and fetches those of chunks with one copy.
func (p *pass) addReferences(indexes inventory.LogRange) error {
	bodyCount, byteCount, err := p.worker.countMissing(indexes)
	if err != nil || bodyCount == 0 {
		return err
	}
	p.bodyCount += bodyCount
	p.worker.addBacklog(bodyCount, byteCount)
	return p.fetchMissing(indexes, (*batch).hasOneCopy)
}

func (b *batch) hasOneCopy() bool { return b.job.Priority == schedule.PriorityOneCopy }

// fetchMissing walks the missing set and runs the selected batches.
func (p *pass) fetchMissing(indexes inventory.LogRange, isSelected func(*batch) bool) error {
	w := p.worker
	var batches sync.WaitGroup
	defer batches.Wait()
	queued := make(chan struct{}, maxQueuedBatchCount)
	return w.inventory.WalkMissing(w.ctx, indexes, func(chunks []inventory.Body) error {
		for _, b := range w.planBatches(w.ctx, chunks) {
			if !isSelected(b) {
				continue
			}
			// A target that has lost its rebuild would compete with its successor for the sources.
			if queued <- struct{}{}; p.isAborted.Load() || !w.isBodyTarget() {
				return inventory.ErrStopWalk
			}
			batches.Go(func() {
				dequeue := sync.OnceFunc(func() { <-queued })
				defer dequeue()
				p.runBatch(b, dequeue)
			})
		}
		return nil
	})
}

func (p *pass) runBatch(b *batch, onStart func()) {
	w := p.worker
	bodyCount, byteCount := len(b.chunks), inventory.SumSizes(b.chunks)
	b.run(w.ctx, onStart)
	if b.storedCount > 0 {
		w.mutex.Lock()
		w.failures.StallReason = ""
		if b.isUnlocated {
			// A new source has appeared, so the failures of the previous pass are outdated. This pass counts them again.
			w.failures = Backlog{}
		}
		w.mutex.Unlock()
	}
	// A peer has lost copies since their walk ended, so a new pass has to look for more of them.
	isOrderOutdated := b.hasOneCopy() && b.storedCount > 0 && p.hasOneCopyWalkEnded.Load()
	if isOrderOutdated || b.shouldAbortPass() {
		p.isAborted.Store(true)
	}
	// A source that has applied more of the log may have collected a chunk that this replica has dropped since.
	b.chunks = slices.DeleteFunc(b.chunks, func(row inventory.Body) bool {
		_, isMissing, err := w.inventory.FindMissing(row.ID)
		return !isMissing && err == nil
	})
	if b.storeError != nil {
		w.addBacklog(-b.storedCount, -b.storedBytes)
	} else {
		w.addBacklog(int64(len(b.chunks)-bodyCount), inventory.SumSizes(b.chunks)-byteCount)
	}
	if b.storeError != nil || len(b.chunks) > 0 {
		p.recordFailure(b)
	}
}

func (p *pass) recordFailure(b *batch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failures.StallReason = cmp.Or(b.storeError, b.fetchError, errors.New("no node can supply a good copy")).Error()
	p.failures.LacksSpace = errors.Is(b.storeError, chunkstore.ErrFull)
	if b.storeError != nil {
		return
	}
	p.failures.HasSilentSource = p.failures.HasSilentSource || b.hasSilentSource
	p.failures.UnavailableCount += int64(len(b.chunks))
	for _, row := range b.chunks {
		damage := row.DescribeDamage(chunk.ErrMissing)
		if failure := b.readFailures[row.ID]; failure != nil {
			damage.IsUnreadable, p.failures.ReadFailure = true, failure
			p.failures.UnreadableCount++
		}
		if len(p.failures.Unavailable) < maxSampleCount {
			p.failures.Unavailable = append(p.failures.Unavailable, damage)
		}
	}
}

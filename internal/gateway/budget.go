package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/buffer"
)

const (
	// smallReservationBytes separates two classes. Large reservations may use three quarters of a budget,
	// so that slow transfers of full chunks leave memory for small requests.
	smallReservationBytes = 256 << 10
	// maxBudgetWait bounds the time that one reservation waits for memory.
	maxBudgetWait    = 10 * time.Second
	evictionInterval = 25 * time.Millisecond
	// newestFirstDuration is how long after an eviction newer chunks overtake older ones. The queue is then likely to
	// consist of stalled uploads, each of which would keep its memory for a stall timeout.
	newestFirstDuration = 3 * time.Second
	// evictedMark is the value of reservation.stalledSince after an eviction.
	evictedMark = -1
)

// budget bounds the memory of bodies to its capacity plus one chunk. Reservations are served oldest first.
// The extra chunk guarantees that one proceeds, even if it exceeds the capacity or others wait while holding memory.
type budget struct {
	capacity int64
	evictionPolicy

	mu sync.Mutex
	// usedBytes and largeBytes exclude overflow, the one reservation that may exceed the capacity.
	usedBytes, largeBytes int64
	overflow              *reservation
	holders               map[*reservation]struct{}
	waiters               []*reservation // ordered by sequence
	sequence              int64
	// hasReleased records a release, other than by eviction, since the last eviction pass.
	hasReleased   bool
	evictionTimer *time.Timer // non-nil while an eviction pass is scheduled
}

type evictionPolicy struct {
	// stallTimeout is how long a client may make no progress while others wait for its memory.
	// blockedStallTimeout replaces it while no request at all completes.
	stallTimeout, blockedStallTimeout time.Duration
	evictions                         prometheus.Counter
	// lastEvictionTime is a Unix time in nanoseconds, shared by the budgets that one request passes.
	lastEvictionTime *atomic.Int64
}

func newBudget(capacity int64, policy evictionPolicy) *budget {
	return &budget{capacity: capacity, evictionPolicy: policy, holders: map[*reservation]struct{}{}}
}

// reservation is one chunk buffer and its share of a budget. Its owner calls its methods sequentially.
type reservation struct {
	budget *budget
	// body may be nil. Between startStall and stopStall it belongs to the budget, which may release it.
	body *buffer.Buffer
	// startTime, unless zero, is when an upload began to read this chunk. See newestFirstDuration.
	startTime time.Time
	// isPinned means that the memory came from tryPin, so the owner may block on its client without startStall.
	isPinned bool
	// stalledSince is the Unix time in nanoseconds since which the owner has waited for its client, or zero.
	stalledSince atomic.Int64

	// The remaining fields are guarded by budget.mu.
	sequence            int64
	size, requestedSize int64
	granted             chan struct{}
}

func (b *budget) newReservation() *reservation { return &reservation{budget: b} }

func (b *budget) getUsedBytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.overflow != nil {
		return b.usedBytes + b.overflow.size
	}
	return b.usedBytes
}

// tryPin gives an empty reservation size bytes that are never evicted, if that leaves half of the budget free.
func (r *reservation) tryPin(size int) bool {
	b := r.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.isPinned = len(b.waiters) == 0 && b.usedBytes+int64(size) <= b.capacity/2; r.isPinned {
		b.resize(r, int64(size))
	}
	return r.isPinned
}

// grow waits until the reservation has at least size bytes. It returns errOutOfMemory after maxBudgetWait.
func (r *reservation) grow(ctx context.Context, size int) error {
	b := r.budget
	b.mu.Lock()
	r.requestedSize = max(int64(size), r.size)
	if r.requestedSize == r.size || b.overflow == r || len(b.waiters) == 0 && b.fitsTotal(r) && b.fitsLarge(r) {
		b.resize(r, r.requestedSize)
		b.mu.Unlock()
		return nil
	}
	b.addWaiter(r)
	b.mu.Unlock()

	timer := time.NewTimer(maxBudgetWait)
	defer timer.Stop()
	var err error
	select {
	case <-r.granted:
		return nil
	case <-timer.C:
		err = errOutOfMemory
	case <-ctx.Done():
		err = ctx.Err()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *reservation) bool { return waiter == r })
	b.grantWaiters()
	return err
}

// release frees the body and the memory. The reservation is then empty and may be used again.
func (r *reservation) release() {
	b := r.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hasReleased = b.hasReleased || r.size > 0
	b.free(r)
	b.grantWaiters()
}

// startStall makes the reservation evictable until stopStall.
func (r *reservation) startStall() { r.stalledSince.Store(time.Now().UnixNano()) }

// stopStall reports whether the reservation was evicted, in which case it is empty.
func (r *reservation) stopStall() (isEvicted bool) {
	if r.stalledSince.Swap(0) != evictedMark {
		return false
	}
	r.release() // Waits for the eviction pass to finish with r.
	return true
}

func (b *budget) free(r *reservation) {
	r.body.Release()
	b.resize(r, 0)
	r.body, r.isPinned, r.sequence = nil, false, 0
	if b.overflow == r {
		b.overflow = nil
	}
}

func (b *budget) assignSequence(r *reservation) {
	if r.sequence == 0 {
		b.sequence++
		r.sequence = b.sequence
	}
}

func getLargeBytes(size int64) int64 {
	if size > smallReservationBytes {
		return size
	}
	return 0
}

func (b *budget) resize(r *reservation, size int64) {
	b.assignSequence(r)
	if b.overflow != r {
		b.usedBytes += size - r.size
		b.largeBytes += getLargeBytes(size) - getLargeBytes(r.size)
	}
	if r.size = size; size == 0 {
		delete(b.holders, r)
	} else {
		b.holders[r] = struct{}{}
	}
}

func (b *budget) fitsTotal(r *reservation) bool {
	return b.usedBytes-r.size+r.requestedSize <= b.capacity
}

func (b *budget) fitsLarge(r *reservation) bool {
	return getLargeBytes(r.requestedSize) == 0 || b.largeBytes-getLargeBytes(r.size)+r.requestedSize <= b.capacity/4*3
}

func (b *budget) addWaiter(r *reservation) {
	b.assignSequence(r)
	if !r.startTime.IsZero() && time.Since(time.Unix(0, b.lastEvictionTime.Load())) < newestFirstDuration {
		r.sequence = -r.startTime.UnixNano()
	}
	r.granted = make(chan struct{})
	index, _ := slices.BinarySearchFunc(b.waiters, r.sequence, func(waiter *reservation, sequence int64) int {
		return cmp.Compare(waiter.sequence, sequence)
	})
	b.waiters = slices.Insert(b.waiters, index, r)
	b.grantWaiters()
	if b.evictionTimer == nil {
		b.evictionTimer = time.AfterFunc(evictionInterval, b.evictStalled)
	}
}

func (b *budget) grantWaiters() {
	isLargeBlocked := false
	for index := 0; index < len(b.waiters); {
		r := b.waiters[index]
		switch {
		case isLargeBlocked && getLargeBytes(r.requestedSize) > 0:
			index++
			continue
		case b.fitsTotal(r) && b.fitsLarge(r):
		case b.overflow == nil:
			b.resize(r, 0)
			b.overflow = r
		case !b.fitsLarge(r):
			isLargeBlocked = true
			continue
		default:
			return
		}
		b.waiters = slices.Delete(b.waiters, index, index+1)
		b.resize(r, r.requestedSize)
		close(r.granted)
	}
}

// evictStalled evicts stalled reservations, longest stall first, until no reservation waits.
func (b *budget) evictStalled() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiters) == 0 {
		b.evictionTimer = nil
		return
	}
	b.evictionTimer.Reset(evictionInterval)
	timeout := b.blockedStallTimeout
	if b.hasReleased {
		timeout = b.stallTimeout
	}
	b.hasReleased = false

	type candidate struct {
		reservation  *reservation
		stalledSince int64
	}
	var candidates []candidate
	cutoff := time.Now().Add(-timeout).UnixNano()
	for r := range b.holders {
		if since := r.stalledSince.Load(); since > 0 && since <= cutoff {
			candidates = append(candidates, candidate{r, since})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.stalledSince, b.stalledSince) })
	for _, c := range candidates {
		if len(b.waiters) > 0 && c.reservation.stalledSince.CompareAndSwap(c.stalledSince, evictedMark) {
			b.free(c.reservation)
			b.evictions.Inc()
			b.lastEvictionTime.Store(time.Now().UnixNano())
			b.grantWaiters()
		}
	}
}

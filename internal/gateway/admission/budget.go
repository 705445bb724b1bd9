package admission

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// MaxSmallBytes separates two classes of reservations. Larger ones may use three quarters of a budget, so that
	// full chunks leave memory for small requests.
	MaxSmallBytes = 320 << 10
	// maxWait bounds the time that one reservation waits for memory.
	maxWait = 10 * time.Second
)

var errOutOfMemory = object.ErrSlowDown.WithMessage("No buffer memory became free within %s. Reduce the request rate.", maxWait)

// Budget bounds memory to its capacity plus one reservation. Reservations are served oldest first. The extra one
// guarantees that a request proceeds, even if it exceeds the capacity or others wait while holding memory.
type Budget struct {
	capacity int64

	mutex sync.Mutex
	// usedBytes and largeBytes exclude overflow, the one reservation that may exceed the capacity.
	usedBytes, largeBytes  int64
	overflow               *Reservation
	waiters                []*Reservation // ordered by sequence
	sequence               int64
	smallQueue, largeQueue queueMeter
}

// Reservation is a share of a Budget. Its owner calls its methods sequentially.
type Reservation struct {
	budget *Budget
	// The remaining fields are guarded by budget.mutex.
	sequence            int64
	size, requestedSize int64
	granted             chan struct{}
}

// NewBudget returns a budget of capacity bytes.
func NewBudget(capacity int64) *Budget { return &Budget{capacity: capacity} }

// NewReservation returns an empty reservation.
func (b *Budget) NewReservation() *Reservation { return &Reservation{budget: b} }

// GetCapacity returns the argument of NewBudget.
func (b *Budget) GetCapacity() int64 { return b.capacity }

// GetUsedBytes returns the total size of the reservations.
func (b *Budget) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.overflow != nil {
		return b.usedBytes + b.overflow.size
	}
	return b.usedBytes
}

// HasWaiters reports whether a reservation waits in Grow.
func (b *Budget) HasWaiters() bool { return b.GetWaiterCount() > 0 }

// GetWaiterCount returns the number of reservations that wait in Grow.
func (b *Budget) GetWaiterCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.waiters)
}

// IsQueueMeasured reports whether large reservations wait because of the cluster, and not because of clients.
func (b *Budget) IsQueueMeasured() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.largeQueue.estimateWait() > 0
}

func (b *Budget) estimateWaits() (smallWait, largeWait time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.smallQueue.estimateWait(), b.largeQueue.estimateWait()
}

func (b *Budget) checkLargeOverload(otherWait time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.largeQueue.checkOverload(otherWait)
}

func (b *Budget) getQueue(size int64) *queueMeter {
	if size > MaxSmallBytes {
		return &b.largeQueue
	}
	return &b.smallQueue
}

// IsUnderPressure reports whether over half of the capacity is in use. Slow clients should then hold none of it.
func (b *Budget) IsUnderPressure() bool { return b.GetUsedBytes() > b.capacity/2 }

// TryReserve gives an empty reservation size bytes, unless the budget would then be under pressure.
func (r *Reservation) TryReserve(size int) bool {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.overflow != nil || b.usedBytes+int64(size) > b.capacity/2 {
		return false
	}
	b.resize(r, int64(size))
	return true
}

// Grow waits until the reservation has at least size bytes. After an error its size is unchanged. The error is that
// of ctx, or an object.ErrSlowDown after maxWait.
func (r *Reservation) Grow(ctx context.Context, size int) error {
	b := r.budget
	b.mutex.Lock()
	r.requestedSize = max(int64(size), r.size)
	if r.requestedSize == r.size || b.overflow == r || len(b.waiters) == 0 && b.isWithinCapacity(r) && b.isWithinLargeLimit(r) {
		b.resize(r, r.requestedSize)
		b.mutex.Unlock()
		return nil
	}
	b.addWaiter(r)
	b.mutex.Unlock()

	var err error
	select {
	case <-r.granted:
		return nil
	case <-time.After(maxWait):
		err = errOutOfMemory
	case <-ctx.Done():
		err = ctx.Err()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters, r)
	if index < 0 {
		return nil
	}
	b.waiters = slices.Delete(b.waiters, index, index+1)
	b.getQueue(r.requestedSize).removeWaiter(false)
	b.grantWaiters()
	return err
}

// RecordUse precedes the Release of a reservation that waited for its client during clientDuration of heldDuration.
func (r *Reservation) RecordUse(heldDuration, clientDuration time.Duration) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	queue := r.budget.getQueue(r.size)
	queue.heldDuration += heldDuration
	queue.clientDuration += clientDuration
}

// Release frees the memory. The reservation is then empty and may be used again.
func (r *Reservation) Release() {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.resize(r, 0)
	r.sequence = 0
	if b.overflow == r {
		b.overflow = nil
	}
	b.grantWaiters()
}

func (b *Budget) assignSequence(r *Reservation) {
	if r.sequence == 0 {
		b.sequence++
		r.sequence = b.sequence
	}
}

func getLargeBytes(size int64) int64 {
	if size > MaxSmallBytes {
		return size
	}
	return 0
}

func (b *Budget) resize(r *Reservation, size int64) {
	b.assignSequence(r)
	if b.overflow != r {
		b.usedBytes += size - r.size
		b.largeBytes += getLargeBytes(size) - getLargeBytes(r.size)
	}
	r.size = size
}

func (b *Budget) isWithinCapacity(r *Reservation) bool {
	return b.usedBytes-r.size+r.requestedSize <= b.capacity
}

func (b *Budget) isWithinLargeLimit(r *Reservation) bool {
	return getLargeBytes(r.requestedSize) == 0 || b.largeBytes-getLargeBytes(r.size)+r.requestedSize <= b.capacity/4*3
}

func (b *Budget) addWaiter(r *Reservation) {
	b.assignSequence(r)
	r.granted = make(chan struct{})
	b.getQueue(r.requestedSize).addWaiter()
	index, _ := slices.BinarySearchFunc(b.waiters, r.sequence, func(waiter *Reservation, sequence int64) int {
		return cmp.Compare(waiter.sequence, sequence)
	})
	b.waiters = slices.Insert(b.waiters, index, r)
	b.grantWaiters()
}

func (b *Budget) grantWaiters() {
	isLargeBlocked := false
	for index := 0; index < len(b.waiters); {
		r := b.waiters[index]
		switch {
		case isLargeBlocked && getLargeBytes(r.requestedSize) > 0:
			index++
			continue
		case b.isWithinCapacity(r) && b.isWithinLargeLimit(r):
		case b.overflow == nil:
			b.resize(r, 0)
			b.overflow = r
		case !b.isWithinLargeLimit(r):
			isLargeBlocked = true
			continue
		default:
			return
		}
		b.waiters = slices.Delete(b.waiters, index, index+1)
		b.resize(r, r.requestedSize)
		b.getQueue(r.requestedSize).removeWaiter(true)
		close(r.granted)
	}
}

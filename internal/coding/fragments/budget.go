package fragments

import (
	"container/heap"
	"context"
	"sync"
)

// minCostDivisor bounds the operations that run at once, however small they are.
const minCostDivisor = 64

// Budget admits operations while their bytes fit. The one with the lowest Priority goes first, and equal ones in the
// order of their arrival. The callers bound how many wait.
type Budget struct {
	limitBytes int64

	mutex        sync.Mutex
	usedBytes    int64
	arrivalCount uint64
	waiters      waiterHeap
}

type waiter struct {
	priority Priority
	arrival  uint64
	bytes    int64
	// index is the position in the heap, or -1 once admitted is closed.
	index    int
	admitted chan struct{}
}

// NewBudget returns a budget of limitBytes. A larger operation runs alone.
func NewBudget(limitBytes int64) *Budget { return &Budget{limitBytes: max(limitBytes, minCostDivisor)} }

// Acquire waits until byteCount fits or ctx ends. Unless there is an error, the caller calls release once.
func (b *Budget) Acquire(ctx context.Context, priority Priority, byteCount int64) (release func(), err error) {
	w := &waiter{priority: priority, bytes: min(max(byteCount, b.limitBytes/minCostDivisor), b.limitBytes), admitted: make(chan struct{})}
	b.update(func() {
		b.arrivalCount++
		w.arrival = b.arrivalCount
		heap.Push(&b.waiters, w)
	})
	release = func() {
		b.update(func() {
			if w.index < 0 {
				b.usedBytes -= w.bytes
			} else {
				heap.Remove(&b.waiters, w.index)
			}
		})
	}
	select {
	case <-w.admitted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, ctx.Err()
	}
}

// update runs change, and then admits the waiters that fit.
func (b *Budget) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
	for len(b.waiters) > 0 && b.usedBytes+b.waiters[0].bytes <= b.limitBytes {
		w := heap.Pop(&b.waiters).(*waiter)
		b.usedBytes += w.bytes
		close(w.admitted)
	}
}

// waiterHeap implements heap.Interface.
type waiterHeap []*waiter

func (h waiterHeap) Len() int { return len(h) }

func (h waiterHeap) Less(i, j int) bool {
	return h[i].priority < h[j].priority || h[i].priority == h[j].priority && h[i].arrival < h[j].arrival
}

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiterHeap) Push(element any) {
	element.(*waiter).index = len(*h)
	*h = append(*h, element.(*waiter))
}

func (h *waiterHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.index = (*h)[:len(*h)-1], -1
	return last
}

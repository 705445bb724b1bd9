package async

import (
	"context"
	"hash/maphash"
	"sync"
)

const coalescerStripeCount = 64

// Coalescer lets concurrent requests for one key share a call. Unlike singleflight, a request never joins a call
// that has already started, because that call's answer could predate a write that the requester has seen.
type Coalescer[Key comparable, Value any] struct {
	tasks   *TaskGroup
	seed    maphash.Seed
	stripes [coalescerStripeCount]coalescerStripe[Key, Value]
}

type coalescerStripe[Key comparable, Value any] struct {
	mu sync.Mutex
	// nextCalls has an entry for each key with a running call. The value is the call that follows it, or nil.
	nextCalls map[Key]*sharedCall[Value]
}

type sharedCall[Value any] struct {
	function func(ctx context.Context, isShared bool) (Value, error)
	done     chan struct{}
	value    Value
	err      error
}

// NewCoalescer returns a Coalescer that runs its shared calls in tasks.
func NewCoalescer[Key comparable, Value any](tasks *TaskGroup) *Coalescer[Key, Value] {
	c := &Coalescer[Key, Value]{tasks: tasks, seed: maphash.MakeSeed()}
	for index := range c.stripes {
		c.stripes[index].nextCalls = map[Key]*sharedCall[Value]{}
	}
	return c
}

// Call returns the result of a call of function that started after Call did. If isShared is set, several
// requests may receive the value, and the call outlives any one of them.
func (c *Coalescer[Key, Value]) Call(
	ctx context.Context, key Key, function func(ctx context.Context, isShared bool) (Value, error),
) (value Value, err error) {
	stripe := &c.stripes[maphash.Comparable(c.seed, key)%coalescerStripeCount]
	stripe.mu.Lock()
	next, isRunning := stripe.nextCalls[key]
	if isRunning && next == nil {
		next = &sharedCall[Value]{function: function, done: make(chan struct{})}
	}
	stripe.nextCalls[key] = next
	stripe.mu.Unlock()

	if !isRunning {
		defer c.startNextCall(stripe, key)
		return function(ctx, false)
	}
	select {
	case <-next.done:
		return next.value, next.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (c *Coalescer[Key, Value]) startNextCall(stripe *coalescerStripe[Key, Value], key Key) {
	stripe.mu.Lock()
	next := stripe.nextCalls[key]
	if next == nil {
		delete(stripe.nextCalls, key)
		stripe.mu.Unlock()
		return
	}
	stripe.nextCalls[key] = nil
	stripe.mu.Unlock()
	c.tasks.Go(func() {
		next.value, next.err = next.function(c.tasks.Context(), true)
		close(next.done)
		c.startNextCall(stripe, key)
	})
}

package admission

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// LeasePool is a semaphore whose permits expire. It is safe for concurrent use.
type LeasePool struct{ permits *semaphore.Weighted }

// NewLeasePool returns a pool of permitCount permits.
func NewLeasePool(permitCount int64) *LeasePool {
	return &LeasePool{semaphore.NewWeighted(permitCount)}
}

// Lease is one permit of a LeasePool. The zero value holds none.
type Lease struct {
	// WasQueued means that no permit was free at first.
	WasQueued bool

	pool   *LeasePool
	expiry *time.Timer
}

// AcquireLease waits, in order of arrival, for a permit that returns to the pool after duration at the latest.
func (p *LeasePool) AcquireLease(ctx context.Context, duration time.Duration) (Lease, error) {
	wasQueued := !p.permits.TryAcquire(1)
	if wasQueued {
		if err := p.permits.Acquire(ctx, 1); err != nil {
			return Lease{}, err
		}
	}
	return Lease{wasQueued, p, time.AfterFunc(duration, func() { p.permits.Release(1) })}, nil
}

// Release returns the permit unless it has expired or was released before.
func (l Lease) Release() {
	if l.expiry != nil && l.expiry.Stop() {
		l.pool.permits.Release(1)
	}
}

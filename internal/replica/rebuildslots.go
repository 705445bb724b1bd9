package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A leader needs one of its node's slots to add a learner. That bounds the snapshots, membership changes, scans and reports
// that a lost node starts at once.
const (
	rebuildSlotCount = 8
	// rebuildStartInterval separates the starts. Simultaneous ones would delay requests.
	rebuildStartInterval = 20 * time.Millisecond
	// A slot is held until the group has no learner. It is released after maxSlotTime, so that a long snapshot or a hung
	// receiver delays no other group for longer.
	maxSlotTime = time.Second
)

// rebuildSlots serves its waiters in order.
type rebuildSlots struct {
	semaphore chan struct{}
	starts    *rate.Limiter
}

func newRebuildSlots() rebuildSlots {
	return rebuildSlots{make(chan struct{}, rebuildSlotCount), rate.NewLimiter(rate.Every(rebuildStartInterval), 1)}
}

// rebuildSlot is held by one group. The zero value is not held.
type rebuildSlot struct {
	startTime time.Time
	free      func()
}

// acquire returns the zero value if ctx ends or interrupted is closed first.
func (s rebuildSlots) acquire(ctx context.Context, interrupted <-chan struct{}) rebuildSlot {
	select {
	case s.semaphore <- struct{}{}:
	case <-interrupted:
		return rebuildSlot{}
	case <-ctx.Done():
		return rebuildSlot{}
	}
	free := sync.OnceFunc(func() { <-s.semaphore })
	if s.starts.Wait(ctx) != nil {
		free()
		return rebuildSlot{}
	}
	time.AfterFunc(maxSlotTime, free)
	return rebuildSlot{time.Now(), free}
}

func (s *rebuildSlot) isHeld() bool { return s.free != nil && time.Since(s.startTime) < maxSlotTime }

func (s *rebuildSlot) release() {
	if s.free != nil {
		s.free()
		*s = rebuildSlot{}
	}
}

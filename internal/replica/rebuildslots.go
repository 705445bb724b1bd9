package replica

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

// A leader needs one of its node's slots to add a learner. That bounds the snapshots, membership changes, scans and reports
// that a lost node starts at once.
const (
	rebuildSlotCount = 8
	// The starts are minStartInterval apart, because simultaneous ones would delay requests. With many replicas they last
	// long enough to set the p99 of requests, so the interval grows to maxStartInterval. journal/rebuild-start-rate.md has the measurements.
	minStartInterval        = 20 * time.Millisecond
	maxStartInterval        = 50 * time.Millisecond
	startIntervalPerReplica = 250 * time.Microsecond
	// maxTotalStartTime bounds the longer intervals of all replicas of a node, so that they fit into the ten minutes of P5.
	maxTotalStartTime = 5 * time.Minute
	// A slot is held until the group has no learner. It is released after maxSlotTime, so that a long snapshot or a hung
	// receiver delays no other group for longer.
	maxSlotTime = time.Second
)

// rebuildSlots serves its waiters in order.
type rebuildSlots struct {
	semaphore chan struct{}

	mutex         sync.Mutex
	nextStartTime time.Time
}

func newRebuildSlots() *rebuildSlots {
	return &rebuildSlots{semaphore: make(chan struct{}, rebuildSlotCount)}
}

// reserveStart returns the delay until the caller's start. The next start follows after interval on average.
// One map change starts the rebuilds of all leaders, so without jitter their starts would remain simultaneous.
func (s *rebuildSlots) reserveStart(interval time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	delay := max(s.nextStartTime.Sub(now), 0)
	s.nextStartTime = now.Add(delay + interval/2 + rand.N(interval))
	return delay
}

func getStartInterval(replicaCount int) time.Duration {
	count := time.Duration(max(replicaCount, 1))
	return max(min(count*startIntervalPerReplica, maxStartInterval, maxTotalStartTime/count), minStartInterval)
}

// rebuildSlot is held by one group. The zero value is not held.
type rebuildSlot struct {
	startTime time.Time
	free      func()
}

// acquire returns the zero value if ctx ends or interrupted is closed first. replicaCount is that of the node.
func (s *rebuildSlots) acquire(ctx context.Context, interrupted <-chan struct{}, replicaCount int) rebuildSlot {
	select {
	case s.semaphore <- struct{}{}:
	case <-interrupted:
		return rebuildSlot{}
	case <-ctx.Done():
		return rebuildSlot{}
	}
	free := sync.OnceFunc(func() { <-s.semaphore })
	if !async.Sleep(ctx, s.reserveStart(getStartInterval(replicaCount))) {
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

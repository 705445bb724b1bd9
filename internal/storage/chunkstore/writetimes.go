package chunkstore

import (
	"math"
	"slices"
	"sync"
	"time"
)

// utilizationDuration is the time over which a disk's utilization by client writes is averaged.
const utilizationDuration = 4 * time.Second

// writeTimes holds the durations of a disk's latest client batches. It is safe for concurrent use.
type writeTimes struct {
	mutex      sync.Mutex
	durations  [9]time.Duration
	nextIndex  int
	updateTime time.Time
	// utilization is the mean number of client batches in flight, at updateTime.
	utilization float64
}

func (w *writeTimes) recordBatch(class Class, duration time.Duration) {
	if class != ClassClient {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.utilization = w.decayUtilization() + duration.Seconds()/utilizationDuration.Seconds()
	// Zero marks an absent sample.
	w.durations[w.nextIndex], w.updateTime = max(duration, 1), time.Now()
	w.nextIndex = (w.nextIndex + 1) % len(w.durations)
}

func (w *writeTimes) getUtilization() float64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.decayUtilization()
}

func (w *writeTimes) decayUtilization() float64 {
	return w.utilization * math.Exp(-time.Since(w.updateTime).Seconds()/utilizationDuration.Seconds())
}

// getMedian returns zero until most samples exist, and after statusLifetime without a batch.
func (w *writeTimes) getMedian() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.updateTime) >= statusLifetime {
		return 0
	}
	return slices.Sorted(slices.Values(w.durations[:]))[len(w.durations)/2]
}

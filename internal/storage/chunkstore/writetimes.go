package chunkstore

import (
	"slices"
	"sync"
	"time"
)

// writeTimes holds the durations of a disk's latest client batches. It is safe for concurrent use.
type writeTimes struct {
	mutex      sync.Mutex
	durations  [9]time.Duration
	nextIndex  int
	updateTime time.Time
}

func (w *writeTimes) recordBatch(class Class, duration time.Duration) {
	if class != ClassClient {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Zero marks an absent sample.
	w.durations[w.nextIndex], w.updateTime = max(duration, 1), time.Now()
	w.nextIndex = (w.nextIndex + 1) % len(w.durations)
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

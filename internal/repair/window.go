package repair

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/async"
)

const (
	// minWindowFetchCount covers the stages of a fetch: the source's disk, the network, the hash and the own disk.
	minWindowFetchCount = 4
	// windowSlack is how much slower than their recent mean the fetches may become before the rate falls.
	windowSlack = 1.25
	// slowFetchTime is the age at which a fetch leaves the window, so that a slow source delays only its own fetches.
	slowFetchTime = 100 * time.Millisecond
	// durationPeriod is the time over which the duration of fetches is averaged.
	durationPeriod = time.Second
)

// fetchWindow bounds a node's fetches in flight to about as many as its pace needs. The pacer reacts in hundreds of
// milliseconds. The window stops new fetches as soon as a disk or a link stalls, so that no burst follows the stall.
// A lasting delay widens the window within a period, so it cannot hold the rate below the pace.
type fetchWindow struct {
	// turn admits one waiter at a time, in order. released wakes it.
	turn, released chan struct{}

	mutex sync.Mutex
	// startTimes are those of the fetches in flight, oldest first.
	startTimes  []time.Time
	periodStart time.Time
	// durationSum and endedCount belong to the running period, and meanDuration to the previous one.
	durationSum, meanDuration time.Duration
	endedCount                int
}

func newFetchWindow() *fetchWindow {
	return &fetchWindow{turn: make(chan struct{}, 1), released: make(chan struct{}, 1)}
}

// acquire waits for room in the window that fetchesPerSecond needs. release must follow, with the returned time.
func (w *fetchWindow) acquire(ctx context.Context, fetchesPerSecond float64) (time.Time, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
	for {
		now := time.Now()
		delay := w.tryAdd(now, fetchesPerSecond)
		if delay == 0 {
			return now, nil
		}
		select {
		case <-w.released:
		case <-time.After(delay):
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	}
}

// tryAdd returns zero if it added a fetch, and otherwise the time until the oldest one leaves the window.
func (w *fetchWindow) tryAdd(now time.Time, fetchesPerSecond float64) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.startTimes = slices.DeleteFunc(w.startTimes, func(start time.Time) bool { return now.Sub(start) >= slowFetchTime })
	if len(w.startTimes) >= max(minWindowFetchCount, int(math.Ceil(windowSlack*w.meanDuration.Seconds()*fetchesPerSecond))) {
		return slowFetchTime - now.Sub(w.startTimes[0])
	}
	w.startTimes = append(w.startTimes, now)
	return 0
}

// release ends the fetch that began at start.
func (w *fetchWindow) release(start time.Time) {
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.startTimes, start); index >= 0 {
		w.startTimes = slices.Delete(w.startTimes, index, index+1)
	}
	async.Signal(w.released)
	w.durationSum += min(now.Sub(start), slowFetchTime)
	if w.endedCount++; now.Sub(w.periodStart) >= durationPeriod {
		w.meanDuration = w.durationSum / time.Duration(w.endedCount)
		w.periodStart, w.durationSum, w.endedCount = now, 0, 0
	}
}

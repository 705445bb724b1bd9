package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/async"
)

const (
	// minWindowFetchCount covers the stages of a fetch: the source's disk, the network, the hash and the own disk.
	minWindowFetchCount = 4
	// windowSlack is how much slower than the fastest recent one the fetches may become before the rate falls.
	windowSlack = 2
	// slowFetchTime is the age at which a fetch leaves the window, so that a slow source delays only its own fetches.
	slowFetchTime = 100 * time.Millisecond
	// durationPeriod is how long the duration of a fast fetch is remembered, at least.
	durationPeriod = time.Second
)

// fetchWindow bounds a node's fetches in flight to about as many as its pace needs. The pacer reacts in hundreds of
// milliseconds. The window stops new fetches as soon as a disk or a link stalls, so that no burst follows the stall.
type fetchWindow struct {
	// turn admits one waiter at a time, in order. released wakes it.
	turn, released chan struct{}

	mutex sync.Mutex
	// startTimes are those of the fetches in flight, oldest first.
	startTimes  []time.Time
	periodStart time.Time
	// minDuration and previousMinDuration belong to the running and the previous period. Zero is unknown.
	minDuration, previousMinDuration time.Duration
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
	if len(w.startTimes) >= max(minWindowFetchCount, int(windowSlack*w.previousMinDuration.Seconds()*fetchesPerSecond)) {
		return slowFetchTime - now.Sub(w.startTimes[0])
	}
	w.startTimes = append(w.startTimes, now)
	return 0
}

// release ends the fetch that began at start. Only a complete fetch shows how long one takes.
func (w *fetchWindow) release(start time.Time, isComplete bool) {
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.startTimes, start); index >= 0 {
		w.startTimes = slices.Delete(w.startTimes, index, index+1)
	}
	async.Signal(w.released)
	if !isComplete {
		return
	}
	if duration := now.Sub(start); now.Sub(w.periodStart) >= durationPeriod {
		w.periodStart, w.previousMinDuration, w.minDuration = now, w.minDuration, duration
	} else {
		w.minDuration = min(w.minDuration, duration)
	}
}

package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// maxWindowEventCount bounds the events that wait in memory or are being delivered. One key may have half of them.
	maxWindowEventCount = 1024
	// minReadEventCount is the free space in the window from which its worker reads.
	minReadEventCount = maxWindowEventCount / 4
	// maxRunningCount bounds the concurrent deliveries of one queue.
	maxRunningCount = 64
	// maxBlockedKeyCount bounds the keys that a pass skips. At the limit, the pass ends early.
	maxBlockedKeyCount = 1 << 16
	// outageFailureCount consecutive failures mean that the consumer is down. It then gets one event at a time.
	outageFailureCount           = 3
	minRetryDelay, maxRetryDelay = 250 * time.Millisecond, 5 * time.Second
)

// window decides which events of a queue are delivered when. It performs no I/O.
//
// It reads the queue in passes. The events of one key are delivered one after another, and different keys concurrently.
// After a failure, the pass skips the rest of that key, so that no event blocks another key. The next pass retries it.
type window struct {
	// getKey returns the hash of what orders event. Keys with equal hashes only delay each other.
	getKey func(event *object.FeedEvent) uint64
	// readPosition is that of the last event which the pass has seen.
	readPosition uint64
	// known has the positions of the events in waiting and delivered.
	known map[uint64]struct{}
	// waiting has the events of each key in order. The first is running, or else the key is in readyKeys.
	waiting      map[uint64][]*object.FeedEvent
	readyKeys    []uint64
	runningCount int
	blockedKeys  map[uint64]struct{}
	// delivered and failed are the positions that the next acknowledgement has.
	delivered, failed []uint64

	// previousPassEnd and lastDelivered are the highest positions that an earlier pass has seen, and that were delivered.
	previousPassEnd, lastDelivered uint64
	hasFailureInPass               bool
	passDelay                      time.Duration
	// nextPassTime is valid while there are blockedKeys.
	nextPassTime time.Time
	// failureCount counts consecutive failures. During an outage, no delivery starts before probeTime.
	failureCount int
	probeTime    time.Time
	// probed has the positions that probes of the newest event have tried in this outage.
	probed map[uint64]struct{}
}

func newWindow(getKey func(*object.FeedEvent) uint64) *window {
	return &window{
		getKey: getKey, known: map[uint64]struct{}{}, waiting: map[uint64][]*object.FeedEvent{},
		blockedKeys: map[uint64]struct{}{}, probed: map[uint64]struct{}{}, passDelay: minRetryDelay,
	}
}

func hashObjectKey(event *object.FeedEvent) uint64 { return xxh3.HashString(event.Key) }

// getFreeCount returns how many events addEvents takes.
func (w *window) getFreeCount() int {
	if len(w.blockedKeys) >= maxBlockedKeyCount || len(w.delivered) >= object.MaxPageSize {
		return 0
	}
	return maxWindowEventCount - (len(w.known) - len(w.delivered))
}

// addEvents takes the events that follow readPosition.
func (w *window) addEvents(events []*object.FeedEvent, now time.Time) {
	for _, event := range events {
		w.readPosition = event.Position
		key := w.getKey(event)
		_, isKnown := w.known[event.Position]
		if _, isBlocked := w.blockedKeys[key]; isKnown || isBlocked {
			continue
		}
		if event.IsForeign {
			// It would count as backlog until the split has finished, which waits for every node of the child.
			w.known[event.Position], w.delivered = struct{}{}, append(w.delivered, event.Position)
			continue
		}
		if len(w.waiting[key]) >= maxWindowEventCount/2 {
			w.blockKey(key, now)
			continue
		}
		if len(w.waiting[key]) == 0 {
			w.readyKeys = append(w.readyKeys, key)
		}
		w.known[event.Position], w.waiting[key] = struct{}{}, append(w.waiting[key], event)
	}
}

func (w *window) blockKey(key uint64, now time.Time) {
	if len(w.blockedKeys) == 0 {
		w.nextPassTime = now.Add(w.passDelay)
	}
	w.blockedKeys[key] = struct{}{}
}

// restartPassIfDue follows a read that has reached the end of the queue, or of the pass. It reports whether a new pass has begun.
func (w *window) restartPassIfDue(now time.Time) bool {
	if len(w.blockedKeys) == 0 || now.Before(w.nextPassTime) {
		return false
	}
	if w.passDelay = min(2*w.passDelay, maxRetryDelay); !w.hasFailureInPass {
		w.passDelay = minRetryDelay
	}
	w.restartPass()
	return true
}

func (w *window) restartPass() {
	w.previousPassEnd, w.readPosition, w.hasFailureInPass = max(w.previousPassEnd, w.readPosition), 0, false
	clear(w.blockedKeys)
}

func (w *window) isInOutage() bool { return w.failureCount >= outageFailureCount }

// startNext returns an event to deliver now, or nil. The caller passes it to recordSuccess or recordFailure.
func (w *window) startNext(now time.Time) *object.FeedEvent {
	if len(w.readyKeys) == 0 || w.runningCount >= maxRunningCount || w.isInOutage() && (w.runningCount > 0 || now.Before(w.probeTime)) {
		return nil
	}
	if w.isInOutage() && w.failureCount%2 == 1 {
		w.prioritizeNewestKey(now)
	}
	key := w.readyKeys[0]
	w.readyKeys, w.runningCount = w.readyKeys[1:], w.runningCount+1
	return w.waiting[key][0]
}

// prioritizeNewestKey selects every second probe, because the consumer may refuse only the older events. It moves
// the newest event that is not in probed to the front. If the window is too full to read on, the pass skips the older ones.
func (w *window) prioritizeNewestKey(now time.Time) {
	if len(w.probed) >= maxWindowEventCount {
		clear(w.probed)
	}
	getPriority := func(key uint64) uint64 {
		position := w.waiting[key][0].Position
		if _, isProbed := w.probed[position]; isProbed {
			return 0
		}
		return position
	}
	candidates := slices.SortedStableFunc(slices.Values(w.readyKeys), func(a, b uint64) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	if w.getFreeCount() < minReadEventCount {
		for _, key := range candidates[min(len(candidates), maxRunningCount):] {
			w.skipKey(key, now)
		}
	}
	newest := candidates[0]
	others := slices.DeleteFunc(w.readyKeys, func(key uint64) bool { return key == newest || w.waiting[key] == nil })
	w.readyKeys, w.probed[w.waiting[newest][0].Position] = slices.Insert(others, 0, newest), struct{}{}
}

// skipKey leaves the events of key to the next pass.
func (w *window) skipKey(key uint64, now time.Time) {
	for _, dropped := range w.waiting[key] {
		delete(w.known, dropped.Position)
	}
	delete(w.waiting, key)
	w.blockKey(key, now)
}

func (w *window) recordSuccess(event *object.FeedEvent) {
	key := w.getKey(event)
	if w.waiting[key] = w.waiting[key][1:]; len(w.waiting[key]) > 0 {
		w.readyKeys = append(w.readyKeys, key)
	} else {
		delete(w.waiting, key)
	}
	if w.isInOutage() {
		w.restartPass()
		clear(w.probed)
	}
	w.delivered, w.lastDelivered = append(w.delivered, event.Position), max(w.lastDelivered, event.Position)
	w.runningCount, w.failureCount = w.runningCount-1, 0
}

// recordFailure takes isEventError for a failure that says nothing about the deliveries of other events.
func (w *window) recordFailure(event *object.FeedEvent, isEventError bool, now time.Time) {
	w.skipKey(w.getKey(event), now)
	w.runningCount, w.hasFailureInPass = w.runningCount-1, true
	switch {
	case isEventError && !event.IsFailed && event.Position <= w.previousPassEnd && len(w.failed) < object.MaxPageSize:
		w.failed = append(w.failed, event.Position)
	case !isEventError && event.Position > w.lastDelivered:
		// An event that later ones have overtaken is no sign of an outage, because the consumer may refuse only that one.
		w.failureCount++
		w.probeTime = now.Add(getRetryDelay(w.failureCount - outageFailureCount))
	}
}

func getRetryDelay(retryCount int) time.Duration {
	return min(minRetryDelay<<min(max(retryCount, 0), 8), maxRetryDelay)
}

// listUnacknowledged returns the arguments of the next acknowledgement, which recordAcknowledgement then takes.
func (w *window) listUnacknowledged() (delivered, failed []uint64) {
	return w.delivered[:min(len(w.delivered), object.MaxPageSize)], w.failed
}

func (w *window) recordAcknowledgement(delivered []uint64) {
	for _, position := range delivered {
		delete(w.known, position)
	}
	w.delivered, w.failed = w.delivered[len(delivered):], nil
}

// getTimerTime returns when the window has work even if nothing else happens, or zero.
func (w *window) getTimerTime() time.Time {
	switch {
	case w.runningCount > 0 && (w.isInOutage() || len(w.readyKeys) > 0):
	case len(w.readyKeys) > 0:
		return w.probeTime
	case len(w.blockedKeys) > 0:
		return w.nextPassTime
	}
	return time.Time{}
}

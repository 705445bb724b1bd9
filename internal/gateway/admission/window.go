package admission

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// minWindowLimit keeps batches full, and leaves admitted writes their share of a processor that also refuses others.
	minWindowLimit = 128
	// A write is late after allowedQueueDelay plus the base latency.
	allowedQueueDelay = 150 * time.Millisecond
	// permitExpiryFactor times that latency, or the mean if higher, ends a permit, so that
	// an unavailable shard cannot fill the window.
	permitExpiryFactor = 4
	// slowClusterLatency starts the window below saturationRequestCount, which a slow cluster reaches only after its timeouts.
	slowClusterLatency = maxExpectedWait
	// limitRetention is how long a limit outlasts the last waiter.
	limitRetention = time.Second
	// MaxWindowWait bounds the time that a write waits for a permit.
	MaxWindowWait = 5 * time.Second

	unknownLatency = time.Duration(math.MaxInt32) * time.Millisecond
)

var errWindowFull = object.ErrSlowDown.WithMessage("The cluster is saturated, and the write might not start within %s. Reduce the request rate.", MaxWindowWait)

// WriteWindow makes the excess writes of a saturated cluster wait at the gateway, in order of arrival. At the replicas
// they would delay probes and heartbeats, so that healthy nodes count as slow and lose their copies and leaderships.
// It has no limit below saturation. It is safe for concurrent use.
type WriteWindow struct {
	// getQueuedCount returns the number of writes that wait before they reach the window.
	getQueuedCount func() int
	rejections     prometheus.Counter

	mutex sync.Mutex
	// limit bounds permitCount. While it is zero, writes run without permits.
	limit, permitCount, runningCount int
	// inheritedCount of the permits are those of writes that started before the limit.
	inheritedCount int
	waiters        []chan struct{}
	lastWaitTime   time.Time
	// baseLatency estimates the latency of a write that meets no queue.
	baseLatency time.Duration
	// meanLatency is that of the previous round.
	meanLatency time.Duration
	round       windowRound
}

// windowRound has the samples since the last adjustment of the limit.
type windowRound struct {
	sampleCount, lateCount   int
	minLatency, totalLatency time.Duration
	// startCount is runningCount at the end of the previous round.
	startCount int
}

// Write is a running write of a WriteWindow.
type Write struct {
	window    *WriteWindow
	startTime time.Time
	// expiry is nil if the write started without a permit.
	expiry *time.Timer
}

// NewWriteWindow returns a window without a limit.
func NewWriteWindow(getQueuedCount func() int, rejections prometheus.Counter) *WriteWindow {
	return &WriteWindow{getQueuedCount: getQueuedCount, rejections: rejections, baseLatency: unknownLatency, round: windowRound{minLatency: unknownLatency}}
}

// GetLimit returns the number of permits, or zero if writes need none.
func (w *WriteWindow) GetLimit() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeUnusedLimit()
	return int64(w.limit)
}

// StartWrite waits until a write may start, and then requires a call of Finish. The error is that of ctx, or an
// object.ErrSlowDown: at once if the expected wait exceeds maxExpectedWait, and otherwise after MaxWindowWait.
func (w *WriteWindow) StartWrite(ctx context.Context) (Write, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeUnusedLimit()
	write := Write{window: w}
	if w.limit > 0 {
		if err := w.acquirePermit(ctx); err != nil {
			return Write{}, err
		}
		write.expiry = time.AfterFunc(w.getPermitDuration(), func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.permitCount--
			w.grantPermits()
		})
	}
	w.runningCount++
	write.startTime = time.Now()
	return write, nil
}

// Finish ends the write. Only the latency of a committed write says anything about the cluster's queues.
func (write Write) Finish(isCommitted bool) {
	w, latency := write.window, time.Since(write.startTime)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasPermit := write.expiry != nil
	// A write from before the limit has met the queue that the limit is already removing.
	if isCommitted && hasPermit == (w.limit > 0) {
		w.addSample(latency)
	}
	w.runningCount--
	if hasPermit && write.expiry.Stop() {
		w.permitCount--
	} else if !hasPermit && w.inheritedCount > 0 {
		w.permitCount--
		w.inheritedCount--
	}
	w.grantPermits()
}

// startLimit gives the running writes permits, so that no further one joins their queue.
func (w *WriteWindow) startLimit(limit int) {
	w.limit, w.lastWaitTime = limit, time.Now()
	w.inheritedCount += max(w.runningCount-w.permitCount, 0)
	w.permitCount = max(w.permitCount, w.runningCount)
	time.AfterFunc(w.getPermitDuration(), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.permitCount, w.inheritedCount = w.permitCount-w.inheritedCount, 0
		w.grantPermits()
	})
}

func (w *WriteWindow) getPermitDuration() time.Duration {
	return permitExpiryFactor * max(w.getLateThreshold(), w.meanLatency)
}

// estimateWait returns how long a new write would wait for its permit.
func (w *WriteWindow) estimateWait() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Duration(len(w.waiters)) * w.meanLatency / time.Duration(max(w.limit, 1))
}

func (w *WriteWindow) getLateThreshold() time.Duration {
	return allowedQueueDelay + w.baseLatency
}

// acquirePermit unlocks w.mutex while it waits.
func (w *WriteWindow) acquirePermit(ctx context.Context) (err error) {
	if w.permitCount < w.limit {
		w.permitCount++
		return nil
	}
	// Each mean latency serves one window of waiters.
	if time.Duration(len(w.waiters)/w.limit)*w.meanLatency > maxExpectedWait {
		w.rejections.Inc()
		return errWindowFull
	}
	granted := make(chan struct{})
	w.waiters = append(w.waiters, granted)
	w.mutex.Unlock()
	select {
	case <-granted:
		w.mutex.Lock()
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(MaxWindowWait):
		err = errWindowFull
	}
	w.mutex.Lock()
	index := slices.Index(w.waiters, granted)
	if index < 0 {
		return nil
	}
	w.waiters = slices.Delete(w.waiters, index, index+1)
	if ctx.Err() == nil {
		w.rejections.Inc()
	}
	return err
}

func (w *WriteWindow) grantPermits() {
	for len(w.waiters) > 0 && w.permitCount < w.limit {
		close(w.waiters[0])
		w.waiters, w.lastWaitTime = w.waiters[1:], time.Now()
		w.permitCount++
	}
}

// isSaturated accepts exactly saturationRequestCount writes if some are queued, because a Limiter may then admit no more.
func (w *WriteWindow) isSaturated() bool {
	queuedCount := w.getQueuedCount()
	return w.runningCount > saturationRequestCount || queuedCount > 0 && w.runningCount+queuedCount >= saturationRequestCount
}

// isGrowing reports whether a long queue has grown further during the round, which that of a fixed number of clients does not.
func (w *WriteWindow) isGrowing() bool {
	return w.round.startCount > minWindowLimit && w.runningCount-w.round.startCount > w.round.sampleCount/4
}

func (w *WriteWindow) removeUnusedLimit() {
	if w.limit > 0 && len(w.waiters) == 0 && time.Since(w.lastWaitTime) > limitRetention && w.getQueuedCount() == 0 {
		w.limit, w.round = 0, windowRound{minLatency: unknownLatency}
	}
}

// addSample adjusts the limit once for each window of writes. It follows their median, which one slow node does not move.
func (w *WriteWindow) addSample(latency time.Duration) {
	w.baseLatency, w.round.minLatency = min(w.baseLatency, latency), min(w.round.minLatency, latency)
	w.round.totalLatency += latency
	if latency > w.getLateThreshold() {
		w.round.lateCount++
	}
	if w.round.sampleCount++; w.round.sampleCount < max(w.limit, minWindowLimit) {
		return
	}
	w.meanLatency = w.round.totalLatency / time.Duration(w.round.sampleCount)
	switch isLate := 2*w.round.lateCount > w.round.sampleCount; {
	case w.limit == 0:
		if isLate && w.isSaturated() {
			// A gateway that started during the overload has never seen a write without a queue.
			w.baseLatency = 0
			w.startLimit(saturationRequestCount / 2)
		} else if isLate && w.meanLatency > slowClusterLatency && w.isGrowing() {
			w.startLimit(minWindowLimit)
		}
	case !isLate:
		w.limit = min(w.limit+w.limit/8, MaxActiveRequestCount)
	case w.limit > minWindowLimit:
		w.limit = max(w.limit-w.limit/4, minWindowLimit)
	default:
		// No limit removes this latency, so it is that of the disks or the network.
		w.baseLatency = w.round.minLatency
	}
	w.round = windowRound{minLatency: unknownLatency, startCount: w.runningCount}
}

package feed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replica"
	"github.com/kavrel/kavrel/internal/shard"
)

const (
	// An acknowledgement is a log entry. It follows the first delivery that it covers by acknowledgementDelay, or
	// covers acknowledgementCount of them.
	acknowledgementDelay = time.Second
	acknowledgementCount = 512
	// maxScanBacklog is the length of a queue up to which its scan continues.
	maxScanBacklog = 2048
	maxErrorBytes  = 500
)

// consumer delivers the events of one queue. Its methods are called concurrently.
type consumer interface {
	// getOrderKey returns equal values for the events that must be delivered one after another.
	getOrderKey(event *object.FeedEvent) uint64
	// deliverEvent makes one attempt.
	deliverEvent(ctx context.Context, event *object.FeedEvent) error
	// compareScanPage returns the next step of the queue's scan, or nil.
	compareScanPage(ctx context.Context) (*object.FeedScanStep, error)
}

// eventError is a failure that says nothing about the deliveries of other events.
type eventError struct{ error }

// outcome ends a delivery or, if event is nil, a step of the scan.
type outcome struct {
	event *object.FeedEvent
	err   error
}

// worker drains one queue. Only the goroutine of run uses its fields.
type worker struct {
	service *Service
	shard   replica.Shard
	id      object.FeedQueueID
	wakeup  <-chan struct{}

	consumer consumer
	window   *window
	tasks    sync.WaitGroup
	outcomes chan outcome
	// queue is the state at the latest read. needsRead means that the queue may have events after the window's.
	queue     *object.FeedQueue
	needsRead bool
	// split is the shard's at the start of the worker. The window is valid only for its range, and until its cut is confirmed.
	split shard.SplitState
	// errorText is what the queue's Error should be.
	errorText string
	// acknowledgementTime is zero unless an acknowledgement is due at that time.
	acknowledgementTime time.Time
	isScanning          bool
	scanFailureCount    int
}

func newWorker(service *Service, shard replica.Shard, id object.FeedQueueID, wakeup <-chan struct{}) *worker {
	return &worker{service: service, shard: shard, id: id, wakeup: wakeup, outcomes: make(chan outcome, maxRunningCount+1), needsRead: true, split: shard.GetShardState().Split}
}

// run returns when the queue is empty, is paused or cannot be read. The leader's reconciler starts it again if necessary.
func (w *worker) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer w.tasks.Wait()
	defer cancel()
	err := w.openConsumer()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for err == nil && ctx.Err() == nil {
		startTime := time.Now()
		w.acknowledgeIfDue(ctx)
		if err = w.readEvents(); err != nil {
			break
		}
		if split := w.shard.GetShardState().Split; split.Range != w.split.Range || w.split.Phase == shard.PhaseCut && split.Phase != shard.PhaseCut || !w.shard.IsServing() {
			return
		}
		w.startTasks(ctx)
		if w.queue.IsPaused || w.queue.EventCount == 0 && len(w.window.known) == 0 && !w.isScanning && w.queue.Error == "" {
			return
		}
		w.waitForWork(ctx, timer, startTime)
	}
	if err != nil && !errors.Is(err, shard.ErrNoQueue) {
		w.service.config.Logger.Warn("could not read a queue of the feed", "shard", w.shard.ID().String(), "error", err)
	}
}

func (w *worker) openConsumer() (err error) {
	if w.queue, _, err = w.shard.GetFeed().ReadEvents(w.id, 0, 0); err != nil {
		return err
	}
	w.consumer = w.service.newConsumer(w.shard, w.queue)
	w.window, w.errorText = newWindow(w.consumer.getOrderKey), w.queue.Error
	return nil
}

// readEvents fills the window, in batches of at least a quarter of it.
func (w *worker) readEvents() error {
	for {
		freeCount := w.window.getFreeCount()
		if (!w.needsRead || freeCount == 0 && len(w.window.known) == 0) && w.window.restartPassIfDue(time.Now()) {
			w.needsRead = true
			continue
		}
		if !w.needsRead || freeCount < minReadEventCount {
			return nil
		}
		if !w.shard.CanServe() {
			return shard.ErrNoQueue
		}
		queue, events, err := w.shard.GetFeed().ReadEvents(w.id, w.window.readPosition, freeCount)
		if err != nil {
			return err
		}
		w.queue, w.needsRead = queue, len(events) == freeCount
		w.window.addEvents(events, time.Now())
	}
}

func (w *worker) startTasks(ctx context.Context) {
	for now := time.Now(); ; {
		event := w.window.startNext(now)
		if event == nil {
			break
		}
		w.tasks.Go(func() { w.outcomes <- outcome{event, w.consumer.deliverEvent(ctx, event)} })
	}
	if w.queue.Scan.IsRunning && !w.isScanning && w.queue.EventCount-w.queue.FailedCount < maxScanBacklog {
		failureCount := w.scanFailureCount
		w.isScanning = true
		w.tasks.Go(func() { w.outcomes <- outcome{err: w.continueScan(ctx, failureCount)} })
	}
	if w.queue.EventCount == 0 && !w.queue.Scan.IsRunning {
		w.errorText = ""
	}
	if w.acknowledgementTime.IsZero() && (len(w.window.delivered)+len(w.window.failed) > 0 || w.errorText != w.queue.Error) {
		w.acknowledgementTime = time.Now().Add(acknowledgementDelay)
	}
}

func (w *worker) continueScan(ctx context.Context, failureCount int) error {
	if failureCount > 0 && !async.Sleep(ctx, getRetryDelay(failureCount)) {
		return ctx.Err()
	}
	if w.shard.GetShardState().Split.Phase == shard.PhaseCut {
		// Apply ignores each step until the cut is confirmed or undone.
		async.Sleep(ctx, minRetryDelay)
		return nil
	}
	step, err := w.consumer.compareScanPage(ctx)
	if step == nil || err != nil {
		return err
	}
	return w.shard.ProposeCommand(ctx, &object.Command{UpdateFeed: &object.UpdateFeed{Queue: w.id, ScanStep: step}})
}

// waitForWork ignores the times up to handledTime: what was due then has been done, or waits for something else.
func (w *worker) waitForWork(ctx context.Context, timer *time.Timer, handledTime time.Time) {
	// Another leader's acknowledgement, or the deletion of the queue, wakes nobody.
	deadline := time.Now().Add(reconcileInterval)
	for _, candidate := range []time.Time{w.acknowledgementTime, w.window.getTimerTime()} {
		if candidate.After(handledTime) && candidate.Before(deadline) {
			deadline = candidate
		}
	}
	timer.Reset(time.Until(deadline))
	select {
	case <-ctx.Done():
	case <-timer.C:
		w.needsRead = true
	case <-w.wakeup:
		w.needsRead = true
	case result := <-w.outcomes:
		for w.recordOutcome(result); len(w.outcomes) > 0; {
			w.recordOutcome(<-w.outcomes)
		}
	}
}

func (w *worker) recordOutcome(result outcome) {
	readPosition := w.window.readPosition
	switch {
	case result.event == nil:
		if w.isScanning, w.needsRead = false, true; result.err == nil {
			w.scanFailureCount = 0
		} else {
			w.scanFailureCount++
		}
	case result.err == nil:
		w.window.recordSuccess(result.event)
	default:
		w.window.recordFailure(result.event, errors.As(result.err, new(eventError)), time.Now())
	}
	w.needsRead = w.needsRead || w.window.readPosition != readPosition
	if result.err != nil {
		w.errorText = strings.ToValidUTF8(fmt.Sprintf("%.*s", maxErrorBytes, result.err), "?")
	} else if !w.window.hasFailureInPass && w.scanFailureCount == 0 && w.queue.FailedCount == 0 {
		w.errorText = ""
	}
}

// acknowledgeIfDue waits for its commit, so no read can see an event that the window has forgotten.
func (w *worker) acknowledgeIfDue(ctx context.Context) {
	if w.acknowledgementTime.IsZero() || time.Now().Before(w.acknowledgementTime) && len(w.window.delivered) < acknowledgementCount {
		return
	}
	update := &object.UpdateFeed{Queue: w.id, Error: new(w.errorText)}
	update.Delivered, update.Failed = w.window.listUnacknowledged()
	if err := w.shard.ProposeCommand(ctx, &object.Command{UpdateFeed: update}); err == nil {
		w.window.recordAcknowledgement(update.Delivered)
	} else {
		async.Sleep(ctx, minRetryDelay)
	}
	w.acknowledgementTime, w.needsRead = time.Time{}, true
}

package chunkstore

import (
	"context"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
)

// admission runs the scheduler of one disk on the clock.
type admission struct {
	mutex     sync.Mutex
	scheduler iosched.Scheduler
	timer     *time.Timer
}

// update calls change and starts the requests whose turn it then is.
func (a *admission) update(change func(now time.Time)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	change(now)
	switch delay := a.scheduler.Dispatch(now); {
	case delay > 0 && a.timer == nil:
		a.timer = time.AfterFunc(delay, func() { a.update(func(time.Time) {}) })
	case delay > 0:
		a.timer.Reset(delay)
	case a.timer != nil:
		a.timer.Stop()
	}
}

// waitForDispatch returns nil once request may start. The caller must then call finishRequest or cancelRequest.
func (a *admission) waitForDispatch(ctx context.Context, request *iosched.Request, hung <-chan struct{}) (err error) {
	started := make(chan struct{})
	request.OnStart = func() { close(started) }
	a.update(func(now time.Time) { a.scheduler.Submit(now, request) })
	select {
	case <-started:
		return nil
	case <-hung:
		err = deviceError{errHung}
	case <-ctx.Done():
		err = ctx.Err()
	}
	a.cancelRequest(request)
	return err
}

func (a *admission) cancelRequest(request *iosched.Request) {
	a.update(func(time.Time) { a.scheduler.Cancel(request) })
}

func (a *admission) finishRequest(request *iosched.Request) {
	a.update(func(now time.Time) { a.scheduler.Finish(now, request) })
}

func (a *admission) setDevice(limits disk.RateLimits, hasLog, isInMemory bool) {
	a.update(func(time.Time) {
		a.scheduler.HasLog, a.scheduler.IsInMemory = hasLog, isInMemory
		a.scheduler.SetDeclaredLimits(iosched.Read, limits.Read.IOPS, limits.Read.BytesPerSecond)
		a.scheduler.SetDeclaredLimits(iosched.Write, limits.Write.IOPS, limits.Write.BytesPerSecond)
	})
}

func (a *admission) getPieceSize(kind iosched.Kind) (size int64) {
	a.update(func(now time.Time) { size = a.scheduler.GetPieceSize(now, kind) })
	return size
}

func (a *admission) getMaxReadGap() (size int64) {
	a.update(func(time.Time) { size = a.scheduler.GetMaxReadGap() })
	return size
}

func (a *admission) getWritePolicy() (policy iosched.WritePolicy) {
	a.update(func(now time.Time) { policy = a.scheduler.GetWritePolicy(now) })
	return policy
}

func (a *admission) getBatchDelay() (delay time.Duration) {
	a.update(func(now time.Time) { delay = a.scheduler.GetBatchDelay(now) })
	return delay
}

func (a *admission) getEstimates() (estimates iosched.Estimates) {
	a.update(func(now time.Time) { estimates = a.scheduler.GetEstimates(now) })
	return estimates
}

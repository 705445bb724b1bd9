// Package admission bounds the requests of a gateway and the memory that they hold. It moves no data.
package admission

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// MaxActiveRequestCount bounds the requests of one Limiter that wait for memory or for the cluster.
	MaxActiveRequestCount = 1024
	// Up to saturationRequestCount requests may be those of closed-loop clients, which are served however long they queue.
	saturationRequestCount = MaxActiveRequestCount / 2
	// Beyond that count, a request is refused at once if it would spend over maxExpectedWait in the queues.
	maxExpectedWait = MaxWindowWait / 2
)

var (
	errOverloaded = object.ErrSlowDown.WithMessage("The node has %d requests in progress. Reduce the request rate.", MaxActiveRequestCount)
	errLongQueue  = object.ErrSlowDown.WithMessage("The request would wait for over %s behind others. Reduce the request rate.", maxExpectedWait)
)

// Limiter bounds the requests and the memory of one direction. Reads and writes have one each, so that neither can
// starve the other.
type Limiter struct {
	Memory *Budget

	activeCount    atomic.Int64
	getExemptCount func() int64
	rejections     prometheus.Counter
}

// NewLimiter returns a Limiter that admits getExemptCount requests beyond MaxActiveRequestCount.
func NewLimiter(memoryBytes int64, getExemptCount func() int64, rejections prometheus.Counter) *Limiter {
	return &Limiter{Memory: NewBudget(memoryBytes), getExemptCount: getExemptCount, rejections: rejections}
}

// AdmitRequest returns an object.ErrSlowDown, or nil and then requires a call of FinishRequest.
func (l *Limiter) AdmitRequest() error {
	return l.admit(func(isSaturated bool) bool {
		smallWait, largeWait := l.Memory.estimateWaits()
		return isSaturated && max(smallWait, largeWait) > maxExpectedWait
	})
}

// AdmitWrite is AdmitRequest for a write that needs memory in units of size bytes, and will then wait in window.
// A few large writes are enough to overload a cluster, so their refusal does not wait for saturationRequestCount.
func (l *Limiter) AdmitWrite(size int64, window *WriteWindow) error {
	return l.admit(func(isSaturated bool) bool {
		smallWait, _ := l.Memory.estimateWaits()
		windowWait := window.estimateWait()
		return size > MaxSmallBytes && l.Memory.checkLargeOverload(windowWait) ||
			(isSaturated || windowWait > 0) && smallWait+windowWait > maxExpectedWait
	})
}

func (l *Limiter) admit(isQueueLong func(isSaturated bool) bool) error {
	var err error
	if exemptCount := l.getExemptCount(); l.activeCount.Add(1) > MaxActiveRequestCount+exemptCount {
		err = errOverloaded
	} else if isQueueLong(l.activeCount.Load() > saturationRequestCount+exemptCount) {
		err = errLongQueue
	}
	if err != nil {
		l.FinishRequest()
		l.rejections.Inc()
	}
	return err
}

// FinishRequest ends an admitted request.
func (l *Limiter) FinishRequest() { l.activeCount.Add(-1) }

// GetActiveCount returns the number of admitted requests that are not in WaitForClient.
func (l *Limiter) GetActiveCount() int64 { return l.activeCount.Load() }

// WaitForClient runs transfer, during which an admitted request does not count as active.
func (l *Limiter) WaitForClient(transfer func() (int, error)) (int, error) {
	l.activeCount.Add(-1)
	defer l.activeCount.Add(1)
	return transfer()
}

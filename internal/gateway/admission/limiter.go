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
	// Beyond that count, a request is refused at once if it would spend over maxExpectedWait in one queue.
	maxExpectedWait = MaxWindowWait / 2
)

var (
	errOverloaded      = object.ErrSlowDown.WithMessage("The node has %d requests in progress. Reduce the request rate.", MaxActiveRequestCount)
	errLongMemoryQueue = object.ErrSlowDown.WithMessage("The request would wait for buffer memory for over %s. Reduce the request rate.", maxExpectedWait)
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
	var err error
	if exemptCount := l.getExemptCount(); l.activeCount.Add(1) > MaxActiveRequestCount+exemptCount {
		err = errOverloaded
	} else if l.activeCount.Load() > saturationRequestCount+exemptCount && l.Memory.estimateWait() > maxExpectedWait {
		err = errLongMemoryQueue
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

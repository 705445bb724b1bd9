// Package admission bounds the requests of a gateway and the memory that they hold. It moves no data.
package admission

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/model/object"
)

// MaxActiveRequestCount bounds the requests of one Limiter that wait for memory or for the cluster.
const MaxActiveRequestCount = 1024

var errOverloaded = object.ErrSlowDown.WithMessage("The node has %d requests in progress. Reduce the request rate.", MaxActiveRequestCount)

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
	if l.activeCount.Add(1) > MaxActiveRequestCount+l.getExemptCount() {
		l.FinishRequest()
		l.rejections.Inc()
		return errOverloaded
	}
	return nil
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

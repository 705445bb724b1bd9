package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/object"
)

const (
	// maxActiveRequestCount bounds the reads, and separately the writes, that wait for memory or for the cluster.
	maxActiveRequestCount = 1024
	// A client that may stall gets a transfer buffer in place of direct access to a chunk buffer. The small size is
	// comparable to the other memory of a connection, and is not counted.
	smallTransferBytes = 8 << 10
	largeTransferBytes = 64 << 10
)

var (
	errOverloaded  = object.ErrSlowDown.WithMessage("The node has %d requests in progress. Reduce the request rate.", maxActiveRequestCount)
	errOutOfMemory = object.ErrSlowDown.WithMessage("No buffer memory became free within %s. Reduce the request rate.", maxBudgetWait)
	errEvicted     = object.ErrSlowDown.WithMessage("The upload stalled while other requests waited for its buffer memory.")
)

// admission bounds the requests and the memory of one direction. Reads and writes have one each,
// so that neither can starve the other.
type admission struct {
	memory *budget
	// activeCount excludes requests that are blocked on their clients.
	activeCount atomic.Int64
	leaderWaits *leaderWaits
	// freeTransferCount is the number of large transfer buffers that may still be allocated.
	freeTransferCount atomic.Int64
	rejections        prometheus.Counter
}

func newAdmission(metrics *metrics, direction string, memoryBytes int64, stallTimeout, blockedStallTimeout time.Duration) *admission {
	transferBytes := memoryBytes / 8
	a := &admission{
		memory:     newBudget(memoryBytes-transferBytes, evictionPolicy{stallTimeout, blockedStallTimeout, metrics.evictions.WithLabelValues(direction), new(atomic.Int64)}),
		rejections: metrics.rejections.WithLabelValues(direction),
	}
	a.freeTransferCount.Store(transferBytes / largeTransferBytes)
	metrics.registerAdmission(direction, a)
	return a
}

// admitRequest returns errOverloaded, or nil and then requires a call of finishRequest.
func (a *admission) admitRequest() error {
	if a.activeCount.Add(1) > maxActiveRequestCount+a.leaderWaits.getExemptCount() {
		a.finishRequest()
		a.rejections.Inc()
		return errOverloaded
	}
	return nil
}

func (a *admission) finishRequest() { a.activeCount.Add(-1) }

// waitForClient runs transfer, during which an admitted request does not count as active.
func (a *admission) waitForClient(transfer func() (int, error)) (int, error) {
	a.activeCount.Add(-1)
	defer a.activeCount.Add(1)
	return transfer()
}

func (a *admission) getTransferBuffer() *buffer.Buffer {
	if a.freeTransferCount.Add(-1) >= 0 {
		return buffer.Get(largeTransferBytes)
	}
	a.freeTransferCount.Add(1)
	return buffer.Get(smallTransferBytes)
}

// releaseTransferBuffer does nothing if transfer is nil.
func (a *admission) releaseTransferBuffer(transfer *buffer.Buffer) {
	if transfer != nil && transfer.Len() == largeTransferBytes {
		a.freeTransferCount.Add(1)
	}
	transfer.Release()
}

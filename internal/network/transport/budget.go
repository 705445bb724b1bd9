package transport

import "sync/atomic"

const (
	// maxHandlerCount bounds the running handlers of each class.
	maxHandlerCount = 8192
	// maxQueuedBytes is the size at which a connection's send queue refuses new requests and one-way messages.
	maxQueuedBytes = 64 << 20
	// reservedResponseBytes may be queued on a connection even if its class is over budget,
	// so that a stalled peer does not get the requests of other peers refused.
	reservedResponseBytes = 1 << 20
	// uncountedSize stands for the size of the one request that runs outside the limit.
	uncountedSize = -1
)

// budget bounds the inbound requests of one class. Classes share nothing, so metadata is served while bodies are
// refused.
type budget struct {
	limitBytes                                int64
	handlerCount, requestBytes, responseBytes atomic.Int64
	hasUncountedRequest                       atomic.Bool
}

func (b *budget) configure(class Class, memoryBytes int64) {
	eighths := [classCount]int64{ClassMetadata: 1, ClassBody: 6, ClassRepair: 1}
	b.limitBytes = memoryBytes / 8 * eighths[class]
}

// admitRequest reserves a handler and size bytes for a request on a connection that has queuedBytes of unsent
// responses. One request of over half the limit may run outside it, because a class with long polls is never idle.
// releaseRequest takes the returned countedBytes.
func (b *budget) admitRequest(size, queuedBytes int64) (countedBytes int64, isAdmitted bool) {
	if queuedBytes >= maxQueuedBytes || queuedBytes > reservedResponseBytes && b.responseBytes.Load() > max(b.limitBytes, maxQueuedBytes) {
		return 0, false
	}
	if b.handlerCount.Add(1) <= maxHandlerCount {
		// An oversized request is never added, so that it does not get concurrent ones refused.
		if size <= b.limitBytes {
			if b.requestBytes.Add(size) <= b.limitBytes {
				return size, true
			}
			b.requestBytes.Add(-size)
		}
		if size > b.limitBytes/2 && b.hasUncountedRequest.CompareAndSwap(false, true) {
			return uncountedSize, true
		}
	}
	b.handlerCount.Add(-1)
	return 0, false
}

func (b *budget) releaseRequest(countedBytes int64) {
	if countedBytes == uncountedSize {
		b.hasUncountedRequest.Store(false)
	} else {
		b.requestBytes.Add(-countedBytes)
	}
	b.handlerCount.Add(-1)
}

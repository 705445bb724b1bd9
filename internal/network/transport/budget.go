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
)

// budget bounds the inbound requests of one class. Classes share nothing, so metadata is served while bodies are
// refused.
type budget struct {
	limitBytes                                int64
	handlerCount, requestBytes, responseBytes atomic.Int64
}

func (b *budget) configure(class Class, memoryBytes int64) {
	eighths := [classCount]int64{ClassMetadata: 1, ClassBody: 6, ClassRepair: 1}
	b.limitBytes = memoryBytes / 8 * eighths[class]
}

// admitRequest reserves a handler and size bytes for a request on a connection that has queuedBytes of unsent
// responses. A request larger than the limit is admitted if it is the only one.
func (b *budget) admitRequest(size, queuedBytes int64) bool {
	if queuedBytes >= maxQueuedBytes || queuedBytes > reservedResponseBytes && b.responseBytes.Load() > max(b.limitBytes, maxQueuedBytes) {
		return false
	}
	handlerCount, requestBytes := b.handlerCount.Add(1), b.requestBytes.Add(size)
	if handlerCount > maxHandlerCount || handlerCount > 1 && requestBytes > b.limitBytes {
		b.releaseRequest(size)
		return false
	}
	return true
}

func (b *budget) releaseRequest(size int64) {
	b.requestBytes.Add(-size)
	b.handlerCount.Add(-1)
}

package s3api

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// minDocumentMemoryBytes is the lower bound of Config.DocumentMemoryBytes, and the most that one request reserves.
	minDocumentMemoryBytes = 16 << 20
	// bodyMemoryFactor lets the reservation of a body cover a usual response, which then is not refused after its effect.
	bodyMemoryFactor = 4
	// encodingMemoryFactor is the memory that building and encoding a response takes, in multiples of its size.
	encodingMemoryFactor = 4
	// maxEncodingWait bounds the wait of a request for Server.encodingMemory.
	maxEncodingWait = 5 * time.Second
	// minEvictedStall is the duration of one read or write after which a request can lose its document memory.
	minEvictedStall = 5 * time.Second
)

// clientWait measures the read or write in which a request waits for its client. Any goroutine may call getDuration.
type clientWait struct {
	origin time.Time
	// start is the time since origin plus one, or zero outside a read or write.
	start atomic.Int64
}

func (w *clientWait) begin(now time.Time) { w.start.Store(int64(now.Sub(w.origin)) + 1) }

func (w *clientWait) finish() { w.start.Store(0) }

func (w *clientWait) getDuration() time.Duration {
	if start := w.start.Load(); start != 0 {
		return time.Since(w.origin) - time.Duration(start)
	}
	return 0
}

// documentMemory is the budget of complete XML bodies, responses and form fields. No caller can take all of it with slow
// clients, because one that holds more than is free gets no more. Stalled clients lose their part to other requests.
type documentMemory struct {
	mutex     sync.Mutex
	freeBytes int64
	// bytesByKeyID has the empty ID for requests without a key, and for forms, whose fields precede their signature.
	bytesByKeyID map[string]int64
	reservations map[*request]documentReservation
}

type documentReservation struct {
	keyID     string
	byteCount int64
}

func newDocumentMemory(capacity int64) *documentMemory {
	return &documentMemory{freeBytes: capacity, bytesByKeyID: map[string]int64{}, reservations: map[*request]documentReservation{}}
}

// growReservation raises the reservation of r to byteCount, and reports whether it did.
func (m *documentMemory) growReservation(r *request, byteCount int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reservation, isPresent := m.reservations[r]
	if !isPresent {
		reservation.keyID = getOrZero(r.accessKey).ID
	}
	addedBytes := byteCount - reservation.byteCount
	for max(addedBytes, m.bytesByKeyID[reservation.keyID]-reservation.byteCount) > m.freeBytes {
		if !m.evictStalledRequest() {
			return false
		}
	}
	m.freeBytes -= addedBytes
	m.bytesByKeyID[reservation.keyID] += addedBytes
	m.reservations[r] = documentReservation{reservation.keyID, byteCount}
	return true
}

// evictStalledRequest closes the connection of the request that has waited longest for its client, if that is over
// minEvictedStall, and reports whether it did. The caller holds the mutex.
func (m *documentMemory) evictStalledRequest() bool {
	var evicted *request
	longestWait := minEvictedStall
	for holder := range m.reservations {
		if wait := holder.clientWait.getDuration(); wait > longestWait && holder.connection != nil {
			evicted, longestWait = holder, wait
		}
	}
	if evicted != nil {
		_ = evicted.connection.Close()
		m.removeReservation(evicted)
	}
	return evicted != nil
}

// removeReservation does nothing for an evicted request. The caller holds the mutex.
func (m *documentMemory) removeReservation(r *request) {
	reservation := m.reservations[r]
	delete(m.reservations, r)
	m.freeBytes += reservation.byteCount
	if m.bytesByKeyID[reservation.keyID] -= reservation.byteCount; m.bytesByKeyID[reservation.keyID] == 0 {
		delete(m.bytesByKeyID, reservation.keyID)
	}
}

// reserveDocumentMemory raises the request's reservation to size. It does not wait, because the memory is already allocated.
func (r *request) reserveDocumentMemory(size int) error {
	byteCount := min(int64(size), minDocumentMemoryBytes)
	if byteCount <= max(r.reservedBytes, smallDocumentBytes) {
		return nil
	}
	if r.reservedBytes == 0 {
		r.connection, _ = r.ctx.Value(connectionKey{}).(net.Conn)
	}
	if !r.server.documentMemory.growReservation(r, byteCount) {
		return object.ErrSlowDown.WithMessage("The documents of other requests leave no memory for one that needs %d bytes.", size)
	}
	r.reservedBytes = byteCount
	return nil
}

// reserveEncodingMemory waits, in order of arrival, for the memory to build a response of about size bytes from the
// cluster map. writeDocument releases it before it writes, so no request waits for another's client.
func (r *request) reserveEncodingMemory(size int) error {
	r.releaseEncodingMemory()
	if size <= smallDocumentBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, maxEncodingWait)
	defer cancel()
	byteCount := min(encodingMemoryFactor*int64(size), minDocumentMemoryBytes)
	if r.server.encodingMemory.Acquire(ctx, byteCount) != nil {
		return object.ErrSlowDown.WithMessage("No memory for a response of about %d bytes became free within %s. Reduce the request rate.", size, maxEncodingWait)
	}
	r.encodingBytes = byteCount
	return nil
}

func (r *request) releaseEncodingMemory() {
	if r.encodingBytes > 0 {
		r.server.encodingMemory.Release(r.encodingBytes)
		r.encodingBytes = 0
	}
}

func (r *request) releaseDocumentMemory() {
	r.releaseEncodingMemory()
	if r.reservedBytes > 0 {
		memory := r.server.documentMemory
		memory.mutex.Lock()
		defer memory.mutex.Unlock()
		memory.removeReservation(r)
	}
}

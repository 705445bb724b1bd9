package s3api

import (
	"context"
	"sync"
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
)

// documentMemory is the budget of complete XML bodies and responses. No caller can take all of it with slow
// clients, because one that holds more than is free gets no more.
type documentMemory struct {
	mutex     sync.Mutex
	freeBytes int64
	// bytesByKeyID has the empty ID for requests without a key.
	bytesByKeyID map[string]int64
}

// resizeReservation changes one request's reservation, and reports whether it did.
func (m *documentMemory) resizeReservation(keyID string, oldBytes, newBytes int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addedBytes := newBytes - oldBytes
	if addedBytes > 0 && max(addedBytes, m.bytesByKeyID[keyID]-oldBytes) > m.freeBytes {
		return false
	}
	m.freeBytes -= addedBytes
	if m.bytesByKeyID[keyID] += addedBytes; m.bytesByKeyID[keyID] == 0 {
		delete(m.bytesByKeyID, keyID)
	}
	return true
}

// reserveDocumentMemory raises the request's reservation to size. It does not wait, because the memory is already allocated.
func (r *request) reserveDocumentMemory(size int) error {
	byteCount := min(int64(size), minDocumentMemoryBytes)
	if byteCount <= max(r.reservedBytes, smallDocumentBytes) {
		return nil
	}
	if !r.server.documentMemory.resizeReservation(getOrZero(r.accessKey).ID, r.reservedBytes, byteCount) {
		return object.ErrSlowDown.WithMessage("The XML documents of other requests leave no memory for one that needs %d bytes.", size)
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
		r.server.documentMemory.resizeReservation(getOrZero(r.accessKey).ID, r.reservedBytes, 0)
	}
}

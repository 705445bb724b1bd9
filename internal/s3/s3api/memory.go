package s3api

import (
	"sync"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// minDocumentMemoryBytes is the lower bound of Config.DocumentMemoryBytes, and the most that one request reserves.
	minDocumentMemoryBytes = 16 << 20
	// bodyMemoryFactor lets the reservation of a body cover a usual response, which then is not refused after its effect.
	bodyMemoryFactor = 4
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

func (r *request) releaseDocumentMemory() {
	if r.reservedBytes > 0 {
		r.server.documentMemory.resizeReservation(getOrZero(r.accessKey).ID, r.reservedBytes, 0)
	}
}

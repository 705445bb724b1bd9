package s3api

import "github.com/kavrel/kavrel/internal/object"

// minDocumentMemoryBytes is the lower bound of Config.DocumentMemoryBytes, and the most that one request reserves.
const minDocumentMemoryBytes = 16 << 20

// reserveDocumentMemory counts a complete XML body or response against the server's budget until the request ends.
// It does not wait, because the memory is already allocated.
func (r *request) reserveDocumentMemory(size int) error {
	if size <= smallDocumentBytes {
		return nil
	}
	byteCount := min(int64(size), minDocumentMemoryBytes-r.reservedBytes)
	if !r.server.documentMemory.TryAcquire(byteCount) {
		return object.ErrSlowDown.WithMessage("The XML documents of other requests leave no memory for one of %d bytes.", size)
	}
	r.reservedBytes += byteCount
	return nil
}

func (r *request) releaseDocumentMemory() {
	if r.reservedBytes > 0 {
		r.server.documentMemory.Release(r.reservedBytes)
	}
}

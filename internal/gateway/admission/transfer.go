package admission

import (
	"math/bits"
	"sync/atomic"
)

const (
	// MinTransferBytes is comparable to the other memory of a connection, and is not counted.
	MinTransferBytes = 8 << 10
	// transferShareDivisor is the free memory of a TransferBudget divided by its largest reservation.
	transferShareDivisor = 256
)

// TransferBudget bounds the buffers that requests hold while they wait for their clients. A reservation never waits:
// it is a fixed fraction of the free memory, so the buffers shrink as clients are added.
type TransferBudget struct {
	capacity  int64
	usedBytes atomic.Int64
}

// NewTransferBudget returns a budget of capacity bytes.
func NewTransferBudget(capacity int64) *TransferBudget { return &TransferBudget{capacity: capacity} }

// GetUsedBytes returns the total size of the reservations above MinTransferBytes.
func (b *TransferBudget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// Reserve returns the size of a buffer: maxSize, or a smaller power of two that is at least MinTransferBytes.
func (b *TransferBudget) Reserve(maxSize int) (size int) {
	for {
		usedBytes := b.usedBytes.Load()
		share := max((b.capacity-usedBytes)/transferShareDivisor, MinTransferBytes)
		size = min(1<<(bits.Len64(uint64(share))-1), maxSize)
		if size <= MinTransferBytes || b.usedBytes.CompareAndSwap(usedBytes, usedBytes+int64(size)) {
			return size
		}
	}
}

// Release frees size, a result of Reserve.
func (b *TransferBudget) Release(size int) {
	if size > MinTransferBytes {
		b.usedBytes.Add(-int64(size))
	}
}

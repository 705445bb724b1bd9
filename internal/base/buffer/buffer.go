// Package buffer provides pooled, reference-counted byte buffers that are aligned for direct I/O.
package buffer

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// Alignment is the address and length granularity of direct I/O.
	Alignment = 4096
	// MaxSize is the largest size that Get accepts.
	MaxSize = 64 << 20
	// classBits selects 2^classBits size classes per doubling, which wastes at most 25%.
	classBits = 2
	// Classes from minLargeSize on have extraLargeBytes more, so that a full chunk and its block table waste no class.
	minLargeSize    = 1 << 20
	extraLargeBytes = 16 << 10
)

var pools [64]sync.Pool

// Buffer is a byte slice with a reference count. It is immutable while it has more than one reference.
// A buffer that is never released is garbage collected; use after the last Release is a defect.
type Buffer struct {
	memory         []byte
	size           int
	class          int
	isCiphertext   bool
	hash           *[32]byte
	onRelease      func()
	referenceCount atomic.Int32
}

// AlignUp rounds size up to a multiple of Alignment.
func AlignUp(size int) int { return (size + Alignment - 1) &^ (Alignment - 1) }

// getClass returns the pool index and the capacity for size.
func getClass(size int) (class, capacity int) {
	if size > minLargeSize {
		size -= extraLargeBytes
	}
	lastBlock := max(size-1, 0) / Alignment
	shift := max(bits.Len(uint(lastBlock))-classBits-1, 0)
	mantissa := lastBlock >> shift
	if capacity = (mantissa + 1) << shift * Alignment; capacity >= minLargeSize {
		capacity += extraLargeBytes
	}
	return shift<<classBits + mantissa, capacity
}

// Get returns a buffer of size bytes with undefined contents and one reference.
func Get(size int) *Buffer {
	if size < 0 || size > MaxSize {
		panic(fmt.Sprintf("buffer size %d outside [0, %d]", size, MaxSize))
	}
	class, capacity := getClass(size)
	b, isPooled := pools[class].Get().(*Buffer)
	if !isPooled {
		b = &Buffer{memory: makeContiguous(allocateAligned(capacity)), class: class}
	}
	b.size, b.isCiphertext = size, false
	b.referenceCount.Store(1)
	b.Truncate(size)
	return b
}

// Copy returns a buffer that holds a copy of data.
func Copy(data []byte) *Buffer {
	b := Get(len(data))
	copy(b.Bytes(), data)
	return b
}

func allocateAligned(capacity int) []byte {
	getPadding := func(memory []byte) int { return int(-uintptr(unsafe.Pointer(&memory[0])) % Alignment) }
	// The runtime aligns these sizes in practice, but the language does not promise it.
	if memory := make([]byte, capacity); getPadding(memory) == 0 {
		return memory
	}
	memory := make([]byte, capacity+Alignment)
	return memory[getPadding(memory):][:capacity]
}

// Bytes returns the contents.
func (b *Buffer) Bytes() []byte { return b.memory[:b.size:b.size] }

// AlignedBytes returns the contents followed by zero padding up to a multiple of Alignment.
func (b *Buffer) AlignedBytes() []byte { return b.memory[:AlignUp(b.size)] }

// Len returns the size of the contents.
func (b *Buffer) Len() int { return b.size }

// Cap returns the bytes of memory that the buffer occupies.
func (b *Buffer) Cap() int { return len(b.memory) }

// Truncate shortens the contents to size and zeroes the padding. The caller holds the only reference.
func (b *Buffer) Truncate(size int) {
	b.size, b.hash = len(b.Bytes()[:size]), nil
	clear(b.memory[size:AlignUp(size)])
}

// MarkCiphertext declares that the contents are encrypted and that every receiver verifies them, so that a peer
// connection may carry them as they are. The caller holds the only reference.
func (b *Buffer) MarkCiphertext() { b.isCiphertext = true }

// MarkPlaintext reverts MarkCiphertext.
func (b *Buffer) MarkPlaintext() { b.isCiphertext = false }

// IsCiphertext reports whether MarkCiphertext is in effect.
func (b *Buffer) IsCiphertext() bool { return b.isCiphertext }

// SetHash records a hash that this process has computed from the contents, which no longer change.
// The caller holds the only reference. Truncate discards the hash.
func (b *Buffer) SetHash(hash [32]byte) { b.hash = &hash }

// GetHash returns the value of SetHash, or nil.
func (b *Buffer) GetHash() *[32]byte { return b.hash }

// SetReleaseHook makes the last Release call hook, which must not block. The caller holds the only reference.
func (b *Buffer) SetReleaseHook(hook func()) { b.onRelease = hook }

// Retain adds a reference and returns b.
func (b *Buffer) Retain() *Buffer {
	if b.referenceCount.Add(1) <= 1 {
		panic("buffer retained after its last release")
	}
	return b
}

// Release drops a reference. It does nothing if b is nil.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count == 0:
		if hook := b.onRelease; hook != nil {
			b.onRelease = nil
			defer hook()
		}
		pools[b.class].Put(b)
	case count < 0:
		panic("buffer released more often than retained")
	}
}

// ReleaseAll releases each buffer once.
func ReleaseAll(buffers []*Buffer) {
	for _, b := range buffers {
		b.Release()
	}
}

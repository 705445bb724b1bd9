package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
)

// Limits of a reservation, in quarters of the capacity of windowMemory.
const (
	prefetchLimit    = 1
	multiBlockLimit  = 3
	singleBlockLimit = 4
)

// windowMemory counts the content that downloads hold while their clients receive it. A reservation never waits and
// is never evicted: windows shrink as downloads are added. The cache has the memory that the windows leave.
type windowMemory struct {
	// stepBytes is a sixteenth of the memory of windows and cache together. The cache is resized by whole steps.
	stepBytes                int64
	cache                    *chunkCache
	usedBytes, downloadCount atomic.Int64

	resizeMutex    sync.Mutex
	cacheStepCount atomic.Int64
}

const (
	totalStepCount    = 16
	maxCacheStepCount = 10
)

func newWindowMemory(totalBytes int64) *windowMemory {
	m := &windowMemory{stepBytes: totalBytes / totalStepCount}
	m.cache = newChunkCache(maxCacheStepCount * m.stepBytes)
	m.cacheStepCount.Store(maxCacheStepCount)
	return m
}

func (m *windowMemory) getCapacity() int64 { return (totalStepCount - 1) * m.stepBytes }

// getShare returns the memory per download.
func (m *windowMemory) getShare() int { return int(m.getCapacity() / max(m.downloadCount.Load(), 1)) }

// tryReserve takes size bytes unless more than limit quarters of the capacity would then be in use.
func (m *windowMemory) tryReserve(size int, limit int64) bool {
	for {
		previous := m.usedBytes.Load()
		usedBytes := previous + int64(buffer.AlignUp(size))
		if usedBytes > m.getCapacity()/4*limit {
			return false
		}
		if m.usedBytes.CompareAndSwap(previous, usedBytes) {
			m.resizeCache(usedBytes)
			return true
		}
	}
}

// reserveWindow shortens window to at most maxSize bytes and to the free memory, and reports whether it has reserved that.
// If not, window is one block.
func (m *windowMemory) reserveWindow(window *chunk.Window, maxSize int) bool {
	wholeSize := window.GetSize()
	window.LimitSize(maxSize)
	for window.GetSize() > chunk.BlockSize && !m.tryReserve(window.GetSize(), multiBlockLimit) {
		window.LimitSize(window.GetSize() / 2)
	}
	if window.GetSize() < wholeSize {
		// Each block is then released as soon as it is sent.
		window.PieceSize = chunk.BlockSize
	}
	return window.GetSize() > chunk.BlockSize || m.tryReserve(window.GetSize(), singleBlockLimit)
}

func (m *windowMemory) release(size int) { m.usedBytes.Add(-int64(buffer.AlignUp(size))) }

// resizeCache shrinks the cache immediately, and grows it only by two steps or more, so that it does not oscillate.
func (m *windowMemory) resizeCache(usedBytes int64) {
	freeStepCount := totalStepCount - (usedBytes+m.stepBytes-1)/m.stepBytes
	stepCount := min(freeStepCount, maxCacheStepCount)
	if current := m.cacheStepCount.Load(); stepCount == current || freeStepCount == current+1 {
		return
	}
	m.resizeMutex.Lock()
	defer m.resizeMutex.Unlock()
	m.cacheStepCount.Store(stepCount)
	m.cache.setCapacity(stepCount * m.stepBytes)
}

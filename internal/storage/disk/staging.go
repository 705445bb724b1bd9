package disk

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/base/buffer"
)

const (
	hugePageSize     = buffer.HugePageSize
	stagingSlotSize  = 256 << 10
	stagingSlotCount = 64
	// maxStagedSlotCount bounds the slots of one system call.
	maxStagedSlotCount = 8
	// minStagedSize excludes transfers that have few pages anyway.
	minStagedSize = 16 << 10
)

// vectorCall is preadv or pwritev.
type vectorCall = func(descriptor int, buffers [][]byte, offset int64) (int, error)

// stagingArea is memory on huge pages through which direct I/O passes. Small buffers are physically scattered, so
// a transfer from them needs one DMA segment per 4 KiB, which halves the throughput of a virtual disk.
// journal/huge-pages.md has the measurements.
type stagingArea struct {
	memory []byte
	// usedSlots has one bit per slot. Low slots are taken first, so the others take no memory until they are needed.
	usedSlots atomic.Uint64
}

// getStagingArea returns the area of the process, or nil if the system has no huge pages.
var getStagingArea = sync.OnceValue(func() *stagingArea {
	memory, err := mapHugePages(stagingSlotCount * stagingSlotSize)
	if err != nil {
		return nil
	}
	return &stagingArea{memory: memory}
})

// acquireSlots returns vectors that hold at most size bytes, and their slots. There are none if all are in use.
func (s *stagingArea) acquireSlots(size int) (vectors [][]byte, slots uint64) {
	for size > 0 && len(vectors) < maxStagedSlotCount {
		used := s.usedSlots.Load()
		index := bits.TrailingZeros64(^used)
		if index == stagingSlotCount {
			break
		}
		if s.usedSlots.CompareAndSwap(used, used|1<<index) {
			vectors = append(vectors, s.memory[index*stagingSlotSize:][:min(size, stagingSlotSize)])
			size, slots = size-stagingSlotSize, slots|1<<index
		}
	}
	return vectors, slots
}

// wrapCall returns a call that passes the bytes through s, which may be nil. Like call, it may transfer only a prefix.
func (s *stagingArea) wrapCall(call vectorCall, isWrite bool) vectorCall {
	if s == nil {
		return call
	}
	return func(descriptor int, buffers [][]byte, offset int64) (int, error) {
		size, scatteredSize := 0, 0
		for _, data := range buffers {
			if size += len(data); len(data) < buffer.MinContiguousSize || !buffer.UsesHugePages() {
				scatteredSize += len(data)
			}
		}
		if scatteredSize < max(minStagedSize, size/2) {
			return call(descriptor, buffers, offset)
		}
		staged, slots := s.acquireSlots(size)
		if slots == 0 {
			return call(descriptor, buffers, offset)
		}
		defer s.usedSlots.And(^slots)
		if isWrite {
			copyVectors(staged, buffers, size)
		}
		count, err := call(descriptor, staged, offset)
		if !isWrite {
			copyVectors(buffers, staged, count)
		}
		return count, err
	}
}

// copyVectors copies at most size bytes.
func copyVectors(destinations, sources [][]byte, size int) {
	var source []byte
	for _, destination := range destinations {
		for len(destination) > 0 {
			if size <= 0 || len(source) == 0 && len(sources) == 0 {
				return
			}
			if len(source) == 0 {
				source, sources = sources[0], sources[1:]
			}
			count := copy(destination[:min(len(destination), size)], source)
			destination, source, size = destination[count:], source[count:], size-count
		}
	}
}

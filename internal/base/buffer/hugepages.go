package buffer

import "sync/atomic"

const (
	// HugePageSize is the size of a transparent huge page.
	HugePageSize = 2 << 20
	// MinContiguousSize is the size from which a buffer is moved to huge pages. Direct I/O then needs few DMA segments
	// and no copy, and filling a new buffer causes no page faults (journal/large-body-cost.md).
	MinContiguousSize = 256 << 10
)

// lacksHugePages is set by the first refusal of the kernel, which may have compacted memory for a long time before it.
var lacksHugePages atomic.Bool

// UsesHugePages reports whether buffers of at least MinContiguousSize are usually on huge pages.
func UsesHugePages() bool { return !lacksHugePages.Load() }

// makeContiguous returns memory, which is newly allocated.
func makeContiguous(memory []byte) []byte {
	if len(memory) >= MinContiguousSize && UsesHugePages() && collapsePages(memory) != nil {
		lacksHugePages.Store(true)
	}
	return memory
}

package node

import "github.com/kavrel/kavrel/internal/storage/metastore"

// Shares of Config.MemoryBytes, in percent. The rest is for Raft, the runtime and garbage that awaits collection.
const (
	gatewayMemoryPercent   = 45
	metadataMemoryPercent  = 15
	transportMemoryPercent = 15
	stagingMemoryPercent   = 5
	rowCacheMemoryPercent  = 1
	repairMemoryPercent    = 3
	documentMemoryPercent  = 3
	// settingsMemoryPercent is for one copy of the buckets' settings. A node that starts or joins holds several.
	settingsMemoryPercent = 12
)

// unmanagedMemoryBytes is resident memory that the limit of the Go runtime does not count, mostly the executable.
const unmanagedMemoryBytes = 48 << 20

func (n *Node) getMemoryShare(percent int64) int64 { return n.config.MemoryBytes / 100 * percent }

// getRepairMemoryBytes adds a queue for each further body disk, because the rate of a hard disk follows its queue.
func (n *Node) getRepairMemoryBytes() int64 {
	const bytesPerDisk, maxPercent = 48 << 20, 10
	return min(n.getMemoryShare(repairMemoryPercent)+bytesPerDisk*int64(max(len(n.config.BodyDirectories)-1, 0)), n.getMemoryShare(maxPercent))
}

// GetRuntimeMemoryLimit returns the limit for the Go runtime that keeps a node's process within memoryBytes.
func GetRuntimeMemoryLimit(memoryBytes int64) int64 {
	limit := memoryBytes - min(unmanagedMemoryBytes, memoryBytes/4)
	if !metastore.IsMemoryInHeap {
		limit -= memoryBytes / 100 * metadataMemoryPercent
	}
	return limit
}

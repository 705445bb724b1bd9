package admission

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// MaxLagDuration is how long writes wait for a peer whose backlog is full and that finishes no copy in time.
const MaxLagDuration = 200 * time.Millisecond

// Backlog bounds the memory of copies that continue after their quorum. One peer may use half of it.
type Backlog struct {
	capacity int64

	mutex       sync.Mutex
	totalBytes  int64
	bytesByNode map[cluster.NodeID]int64
	// lagStartTimes has the time at which a copy first did not fit since the peer last finished one in time.
	lagStartTimes map[cluster.NodeID]time.Time
}

// NewBacklog returns a backlog of capacity bytes.
func NewBacklog(capacity int64) *Backlog {
	return &Backlog{capacity: capacity, bytesByNode: map[cluster.NodeID]int64{}, lagStartTimes: map[cluster.NodeID]time.Time{}}
}

// GetCapacity returns the argument of NewBacklog.
func (b *Backlog) GetCapacity() int64 { return b.capacity }

// GetUsedBytes returns the total size of the copies.
func (b *Backlog) GetUsedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalBytes
}

// hasCapacity ignores the size of the next copy, so that a chunk larger than the capacity can proceed too.
func (b *Backlog) hasCapacity(node cluster.NodeID) bool {
	return b.totalBytes < b.capacity && b.bytesByNode[node] < b.capacity/2
}

// IsSaturated reports whether node is slow, and a copy to it would therefore be dropped at its quorum.
func (b *Backlog) IsSaturated(node cluster.NodeID) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	start, isLagging := b.lagStartTimes[node]
	return isLagging && !b.hasCapacity(node) && time.Since(start) >= MaxLagDuration
}

// TryAddCopy reports whether the copy fits. If so, RemoveCopy must follow.
func (b *Backlog) TryAddCopy(node cluster.NodeID, size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.hasCapacity(node) {
		if _, isLagging := b.lagStartTimes[node]; !isLagging {
			b.lagStartTimes[node] = time.Now()
		}
		return false
	}
	b.totalBytes += int64(size)
	b.bytesByNode[node] += int64(size)
	return true
}

// RemoveCopy reverts TryAddCopy.
func (b *Backlog) RemoveCopy(node cluster.NodeID, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes -= int64(size)
	if b.bytesByNode[node] -= int64(size); b.bytesByNode[node] == 0 {
		delete(b.bytesByNode, node)
	}
}

// RecordTimelyCopy ends the lag of node.
func (b *Backlog) RecordTimelyCopy(node cluster.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.lagStartTimes, node)
}

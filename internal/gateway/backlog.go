package gateway

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
)

// maxLagDuration is how long writes wait for a peer whose backlog is full and that finishes no copy in time.
const maxLagDuration = 200 * time.Millisecond

// backlog bounds the memory of copies that continue after their quorum. One peer may use half of it.
type backlog struct {
	capacity int64

	mu          sync.Mutex
	totalBytes  int64
	bytesByNode map[cluster.NodeID]int64
	// lagStartTimes has the time at which a copy first did not fit since the peer last finished one in time.
	lagStartTimes map[cluster.NodeID]time.Time
}

func newBacklog(capacity int64) *backlog {
	return &backlog{capacity: capacity, bytesByNode: map[cluster.NodeID]int64{}, lagStartTimes: map[cluster.NodeID]time.Time{}}
}

func (b *backlog) getTotalBytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.totalBytes
}

// hasRoom ignores the size of the next copy, so that a chunk larger than the capacity can proceed too.
func (b *backlog) hasRoom(node cluster.NodeID) bool {
	return b.totalBytes < b.capacity && b.bytesByNode[node] < b.capacity/2
}

// isSaturated reports whether node is slow, and a copy to it would therefore be dropped at its quorum.
func (b *backlog) isSaturated(node cluster.NodeID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	start, isLagging := b.lagStartTimes[node]
	return isLagging && !b.hasRoom(node) && time.Since(start) >= maxLagDuration
}

// tryAddCopy reports whether the copy fits. If so, removeCopy must follow.
func (b *backlog) tryAddCopy(node cluster.NodeID, size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasRoom(node) {
		if _, isLagging := b.lagStartTimes[node]; !isLagging {
			b.lagStartTimes[node] = time.Now()
		}
		return false
	}
	b.totalBytes += int64(size)
	b.bytesByNode[node] += int64(size)
	return true
}

func (b *backlog) removeCopy(node cluster.NodeID, size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.totalBytes -= int64(size)
	if b.bytesByNode[node] -= int64(size); b.bytesByNode[node] == 0 {
		delete(b.bytesByNode, node)
	}
}

func (b *backlog) recordTimelyCopy(node cluster.NodeID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.lagStartTimes, node)
}

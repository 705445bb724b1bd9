package gateway

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
)

// slowPeerDuration is how long a peer that has exhausted a write's backpressure gets no more of it.
const slowPeerDuration = 2 * time.Second

// backlog bounds the memory of copies that continue after their quorum. One peer may use half of it.
type backlog struct {
	capacity int64

	mu          sync.Mutex
	totalBytes  int64
	bytesByNode map[cluster.NodeID]int64
	slowUntil   map[cluster.NodeID]time.Time
}

func newBacklog(capacity int64) *backlog {
	return &backlog{capacity: capacity, bytesByNode: map[cluster.NodeID]int64{}, slowUntil: map[cluster.NodeID]time.Time{}}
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

func (b *backlog) isSlow(node cluster.NodeID) bool {
	until, isMarked := b.slowUntil[node]
	if isMarked && time.Now().After(until) {
		delete(b.slowUntil, node)
		return false
	}
	return isMarked
}

// isSaturated reports whether a copy to node would be dropped at its quorum anyway.
func (b *backlog) isSaturated(node cluster.NodeID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.isSlow(node) && !b.hasRoom(node)
}

// tryAddCopy reports whether the copy fits. If so, removeCopy must follow.
func (b *backlog) tryAddCopy(node cluster.NodeID, size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasRoom(node) {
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

func (b *backlog) markSlow(node cluster.NodeID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slowUntil[node] = time.Now().Add(slowPeerDuration)
}

package freespace

import (
	"sync/atomic"
	"time"
)

const (
	// entryAmplification covers the copies of a log entry: its row and those of the state, each in a log and in a table.
	entryAmplification = 4
	// pendingInterval is the least time for which an accepted entry counts as not yet measured.
	pendingInterval = time.Second
)

// pendingEntries counts the bytes of recent log entries. A follower that catches up accepts them faster than a
// measurement of the volume shows them, because they wait in queues and memtables.
type pendingEntries struct {
	currentBytes, previousBytes atomic.Int64
	// headroomBytes is the usable space above LevelCritical in the latest measurement.
	headroomBytes atomic.Int64
	rotationTime  time.Time
}

// recordMeasurement must not overlap with itself.
func (p *pendingEntries) recordMeasurement(headroomBytes int64) {
	p.headroomBytes.Store(headroomBytes)
	if time.Since(p.rotationTime) >= pendingInterval {
		p.previousBytes.Store(p.currentBytes.Swap(0))
		p.rotationTime = time.Now()
	}
}

// RecordEntries counts byteCount of log entries that a follower has accepted.
func (g *Guard) RecordEntries(byteCount int) { g.pending.currentBytes.Add(int64(byteCount)) }

// HasSpaceForEntries reports whether the level is below LevelCritical, and the recent entries cannot raise it to that.
func (g *Guard) HasSpaceForEntries() bool {
	p := &g.pending
	return g.GetStatus().Level != LevelCritical && entryAmplification*(p.currentBytes.Load()+p.previousBytes.Load()) <= p.headroomBytes.Load()
}

package freespace

import (
	"sync/atomic"
	"time"
)

const (
	// entryAmplification covers the copies of a log entry: its row and those of the state, each in a log and in a table.
	entryAmplification = 4
	// deleteAmplification also covers the deletes that other leaders admit at the same time.
	deleteAmplification = 3 * entryAmplification
	// pendingInterval is the least time for which an accepted entry counts as not yet measured.
	pendingInterval = time.Second
)

// pendingEntries counts the bytes of recent log entries. A follower that catches up accepts them faster than a
// measurement of the volume shows them, because they wait in queues and memtables.
type pendingEntries struct {
	currentBytes, previousBytes atomic.Int64
	// headroomBytes is the usable space above LevelCritical in the latest measurement.
	headroomBytes atomic.Int64
	// blockingHeadroomBytes is the usable space above a quarter of a full ballast.
	blockingHeadroomBytes atomic.Int64
	// deleteHeadroomBytes is the usable space above what a restart needs.
	deleteHeadroomBytes atomic.Int64
	rotationTime        time.Time
}

// recordMeasurement must not overlap with itself.
func (p *pendingEntries) recordMeasurement(headroomBytes, blockingHeadroomBytes, deleteHeadroomBytes int64) {
	p.deleteHeadroomBytes.Store(deleteHeadroomBytes)
	p.headroomBytes.Store(headroomBytes)
	p.blockingHeadroomBytes.Store(blockingHeadroomBytes)
	if time.Since(p.rotationTime) >= pendingInterval {
		p.previousBytes.Store(p.currentBytes.Swap(0))
		p.rotationTime = time.Now()
	}
}

func (p *pendingEntries) estimateBytes() int64 {
	return entryAmplification * (p.currentBytes.Load() + p.previousBytes.Load())
}

// RecordEntries counts byteCount of log entries that a follower has accepted, or of deletes that a leader proposes.
func (g *Guard) RecordEntries(byteCount int) { g.pending.currentBytes.Add(int64(byteCount)) }

// HasSpaceForEntries reports whether the measured level is below LevelCritical, and the recent entries cannot raise it to that.
func (g *Guard) HasSpaceForEntries() bool {
	return !g.LacksSpace() && g.pending.estimateBytes() <= g.pending.headroomBytes.Load()
}

// HasSpaceForBlockingEntries reports whether the recent entries leave a quarter of a full ballast for a restart.
func (g *Guard) HasSpaceForBlockingEntries() bool {
	return g.pending.estimateBytes() <= g.pending.blockingHeadroomBytes.Load()
}

// GetDeleteBudget returns the bytes of deleted keys that, with the recent entries, leave the space for a restart. It is
// negative if that space is gone. A delete needs space for its entry and its tombstones until a compaction frees any.
func (g *Guard) GetDeleteBudget() (byteCount int) {
	headroomBytes := g.pending.deleteHeadroomBytes.Load() - g.pending.estimateBytes()
	if headroomBytes < 0 {
		return -1
	}
	return int(headroomBytes / deleteAmplification)
}

// HasSpaceForDeleteEntry reports whether a follower can append deletes of keyBytes, which their leader has admitted,
// and keep the space for a restart.
func (g *Guard) HasSpaceForDeleteEntry(keyBytes int) bool {
	return g.pending.estimateBytes()+entryAmplification*int64(keyBytes) <= g.pending.deleteHeadroomBytes.Load()
}

package control

import (
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxHistoryRecords bounds the deltas of a history. A node that is further behind receives the whole map.
const maxHistoryRecords = 4096

// getHistoryWeight counts each KiB of the buckets and keys of d as another record.
func (d *delta) getHistoryWeight() int { return 1 + d.countRecords() + d.getRecordBytes()>>10 }

// history holds the newest map and the deltas that led to it. It has one writer at a time and many readers.
type history struct {
	mu          sync.Mutex
	current     *cluster.Map
	deltas      []*delta // ordered by version, without gaps, ending at current
	recordCount int
	// recordBytes is the size of the buckets and keys of current.
	recordBytes int
	changed     chan struct{}
}

func newHistory() *history { return &history{changed: make(chan struct{})} }

// watch returns the newest map, or nil, and a channel that the next publish closes.
func (h *history) watch() (*cluster.Map, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.current, h.changed
}

func (h *history) getMap() *cluster.Map {
	current, _ := h.watch()
	return current
}

// publish makes next the newest map. change led to it; nil or a full delta discards the older deltas.
func (h *history) publish(next *cluster.Map, change *delta) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if change == nil || change.isFull() {
		h.deltas, h.recordCount, h.recordBytes = nil, 0, 0
		if next != nil {
			h.recordBytes = (&delta{Buckets: next.Buckets, AccessKeys: next.AccessKeys}).getRecordBytes()
		}
	} else {
		h.recordBytes += change.getAddedBytes(h.current)
		h.deltas = append(h.deltas, change)
		h.recordCount += change.getHistoryWeight()
		for h.recordCount > maxHistoryRecords && len(h.deltas) > 1 {
			h.recordCount -= h.deltas[0].getHistoryWeight()
			h.deltas = h.deltas[1:]
		}
	}
	h.current = next
	close(h.changed)
	h.changed = make(chan struct{})
}

// getDeltaSince returns what brings a map of the given version up to date, or nil if nothing is newer.
func (h *history) getDeltaSince(version uint64) *delta {
	h.mu.Lock()
	current, deltas := h.current, h.deltas
	h.mu.Unlock()
	if getVersion(current) <= version {
		return nil
	}
	first := slices.IndexFunc(deltas, func(d *delta) bool { return d.Header.Version > version })
	if first < 0 || deltas[first].BaseVersion > version {
		return newFullDelta(current)
	}
	return mergeDeltas(deltas[first:])
}

func getVersion(m *cluster.Map) uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}

package control

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// maxHistoryRecords bounds the deltas of a history. A node that is further behind receives the whole map.
const maxHistoryRecords = 4096

// getHistoryWeight counts each KiB of the buckets and keys of d as another record.
func (d *delta) getHistoryWeight() int {
	sizes := d.getRecordSizes()
	return 1 + d.countRecords() + (sizes.bucketBytes+sizes.keyBytes)>>10
}

// history holds the newest map and the deltas that led to it. It has one writer at a time and many readers.
type history struct {
	// current is written with mu held. Every request reads it.
	current atomic.Pointer[cluster.Map]

	mu          sync.Mutex
	chain       chain
	deltas      []*delta // ordered by version, without gaps, ending at current
	recordCount int
	// recordSizes are those of current.
	recordSizes recordSizes
	changed     chan struct{}
}

func newHistory() *history { return &history{changed: make(chan struct{})} }

// watch returns the newest map, or nil, and a channel that the next publish closes.
func (h *history) watch() (*cluster.Map, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.current.Load(), h.changed
}

func (h *history) getMap() *cluster.Map { return h.current.Load() }

func (h *history) getBranch() Branch {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Branch{h.current.Load(), h.chain}
}

// publish makes next the newest map. change led to it; nil or a full delta discards the older deltas.
func (h *history) publish(next Branch, change *delta) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if change == nil || change.isFull() {
		h.deltas, h.recordCount, h.recordSizes = nil, 0, recordSizes{}
		if next.Map != nil {
			h.recordSizes = (&delta{Buckets: next.Map.Buckets, AccessKeys: next.Map.AccessKeys}).getRecordSizes()
		}
	} else {
		h.recordSizes = h.recordSizes.add(change.getAddedSizes(h.current.Load()))
		h.deltas = append(h.deltas, change)
		h.recordCount += change.getHistoryWeight()
		for h.recordCount > maxHistoryRecords && len(h.deltas) > 1 {
			h.recordCount -= h.deltas[0].getHistoryWeight()
			h.deltas = h.deltas[1:]
		}
	}
	h.current.Store(next.Map)
	h.chain = next.Chain
	close(h.changed)
	h.changed = make(chan struct{})
}

// getDeltaSince returns what brings a map of the given version up to date, or nil if nothing is newer.
func (h *history) getDeltaSince(version uint64) *delta {
	h.mu.Lock()
	b, deltas := Branch{h.current.Load(), h.chain}, h.deltas
	h.mu.Unlock()
	if getVersion(b.Map) <= version {
		return nil
	}
	first := slices.IndexFunc(deltas, func(d *delta) bool { return d.Header.Version > version })
	if first < 0 || deltas[first].BaseVersion > version {
		full := b.makeFullDelta()
		full.addAncestor(b, version)
		return full
	}
	merged := mergeDeltas(deltas[first:])
	merged.Chain, merged.Ancestor = b.Chain.listRecent(version), cluster.MapLink{}
	merged.addAncestor(b, version)
	return merged
}

func getVersion(m *cluster.Map) uint64 {
	if m == nil {
		return 0
	}
	return m.Version
}

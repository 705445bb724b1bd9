package repair

import (
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
)

const (
	// failedFetchCost is charged for a fetch that supplied nothing, however quickly it returned.
	failedFetchCost = time.Second
	// sourceRetryInterval is how long an unused source keeps its cost before it is tried again.
	sourceRetryInterval = time.Second
)

// sourceTable spreads one replica's fetches so that each goes to the source that should answer it first.
// A slow, dead or empty source therefore holds few fetches and delays only those.
type sourceTable struct {
	mutex   sync.Mutex
	sources map[cluster.NodeID]*sourceLoad
}

type sourceLoad struct {
	fetchCount int
	// cost is the smoothed duration of a fetch.
	cost     time.Duration
	lastUsed time.Time
}

func (l *sourceLoad) estimateWait() time.Duration {
	if l.fetchCount == 0 && time.Since(l.lastUsed) > sourceRetryInterval {
		return 0
	}
	return max(l.cost, time.Millisecond) * time.Duration(l.fetchCount+1)
}

// acquire chooses among candidates, which is not empty. The caller calls release when the fetch has ended.
func (t *sourceTable) acquire(candidates []cluster.NodeID) cluster.NodeID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sources == nil {
		t.sources = map[cluster.NodeID]*sourceLoad{}
	}
	best := candidates[0]
	for _, node := range candidates {
		if t.sources[node] == nil {
			t.sources[node] = &sourceLoad{}
		}
		if t.sources[node].estimateWait() < t.sources[best].estimateWait() {
			best = node
		}
	}
	t.sources[best].fetchCount++
	return best
}

func (t *sourceTable) release(node cluster.NodeID, duration time.Duration, hasSupplied bool) {
	if !hasSupplied {
		duration = max(duration, failedFetchCost)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	load := t.sources[node]
	if load.fetchCount--; time.Since(load.lastUsed) > sourceRetryInterval {
		load.cost = duration
	}
	load.cost += (duration - load.cost) / 4
	load.lastUsed = time.Now()
}

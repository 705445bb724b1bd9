package fragments

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// latencyHalfLife is the decay of the latency of a node without a pending call, which makes it eligible again.
	latencyHalfLife = time.Second
	// minLatency is added to each latency, so that unknown nodes are ordered by their pending calls.
	minLatency = time.Millisecond
	// minFailureLatency keeps a node that fails promptly from attracting calls.
	minFailureLatency = time.Second
	// loadLifetime is the time without a call after which a node is forgotten.
	loadLifetime = time.Minute
)

// balancer estimates how long each node would take for one more background call of one method. Each node paces that
// work by its own clients, so a random choice would run at the rate of the slowest. The zero value is ready.
type balancer struct {
	mutex     sync.Mutex
	loads     map[cluster.NodeID]nodeLoad
	pruneTime time.Time
}

type nodeLoad struct {
	pendingCount int
	// latency is the estimate at updateTime, which is the end of the latest call, or the start of the first after idleness.
	latency    time.Duration
	updateTime time.Time
}

func (l nodeLoad) estimateLatency(now time.Time) time.Duration {
	elapsed := now.Sub(l.updateTime)
	if l.pendingCount > 0 {
		return max(l.latency, elapsed)
	}
	return time.Duration(float64(l.latency) * math.Exp2(-float64(elapsed)/float64(latencyHalfLife)))
}

// sortByCost stably orders items by the expected duration of a call to their nodes.
func sortByCost[Item any](b *balancer, items []Item, getNode func(Item) cluster.NodeID) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	computeCost := func(item Item) time.Duration {
		load := b.loads[getNode(item)]
		return (load.estimateLatency(now) + minLatency) * time.Duration(load.pendingCount+1)
	}
	slices.SortStableFunc(items, func(x, y Item) int { return cmp.Compare(computeCost(x), computeCost(y)) })
}

// trackCall returns the result of call, which is a call to node.
func (b *balancer) trackCall(node cluster.NodeID, call func() error) error {
	startTime := time.Now()
	b.updateLoad(node, func(load *nodeLoad, now time.Time) {
		if load.pendingCount == 0 {
			load.latency, load.updateTime = load.estimateLatency(now), now
		}
		load.pendingCount++
	})
	err := call()
	b.updateLoad(node, func(load *nodeLoad, now time.Time) {
		latency := now.Sub(startTime)
		if err != nil {
			latency = max(latency, minFailureLatency)
		}
		*load = nodeLoad{pendingCount: load.pendingCount - 1, latency: max(latency, (load.latency+latency)/2), updateTime: now}
	})
	return err
}

func (b *balancer) updateLoad(node cluster.NodeID, update func(load *nodeLoad, now time.Time)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if b.loads == nil {
		b.loads = map[cluster.NodeID]nodeLoad{}
	}
	if now.Sub(b.pruneTime) > loadLifetime {
		b.pruneTime = now
		maps.DeleteFunc(b.loads, func(_ cluster.NodeID, load nodeLoad) bool {
			return load.pendingCount == 0 && now.Sub(load.updateTime) > loadLifetime
		})
	}
	load := b.loads[node]
	update(&load, now)
	b.loads[node] = load
}

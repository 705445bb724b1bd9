package placement

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// replicaLimitLifetime is how long a limit outlasts the last report of a full volume, which other files may have filled.
const replicaLimitLifetime = 24 * time.Hour

// A limit blocks the evacuation of a critical volume only for minEvacuationBackoff after the last report of a full
// volume, times evacuationBackoffFactor for each repetition.
const (
	minEvacuationBackoff    = time.Minute
	evacuationBackoffFactor = 4
)

// ReplicaLimits bounds the shards that optional moves give to each node whose metadata volume has been full.
// The size of a replica's metadata is unknown, so without a limit Plan would refill a volume as soon as it has freed it.
type ReplicaLimits map[cluster.NodeID]replicaLimit

type replicaLimit struct {
	replicaCount int
	// capacityBytes and fullTime are from the last report of a full volume. isFull means that no other report followed.
	capacityBytes int64
	fullTime      time.Time
	isFull        bool
	// repetitionCount is how often the volume has become full again.
	repetitionCount int
	hasBackoffEnded bool
}

// RecordUsages halves the limit of a node each time that its volume becomes full, and removes it if the volume has grown.
func (l ReplicaLimits) RecordUsages(m *cluster.Map, usages map[cluster.NodeID]*Usage, now time.Time) {
	for id, usage := range usages {
		if float64(usage.MetadataCapacityBytes) > tolerance*float64(l[id].capacityBytes) {
			delete(l, id)
		}
		limit, isLimited := l[id]
		if usage.IsMetadataFull && !limit.isFull {
			assignedCount := len(filter(m.Shards, func(shard *cluster.Placement) bool { return shard.IsServing() && slices.Contains(shard.Nodes, id) }))
			if isLimited {
				assignedCount = min(assignedCount, limit.replicaCount)
				limit.repetitionCount++
			}
			limit.replicaCount = assignedCount / 2
			isLimited = isLimited || assignedCount > 0 || slices.Contains(m.Control.Nodes, id)
		}
		if limit.isFull = usage.IsMetadataFull; limit.isFull {
			limit.capacityBytes, limit.fullTime = usage.MetadataCapacityBytes, now
		}
		if isLimited {
			backoffSeconds := minEvacuationBackoff.Seconds() * math.Pow(evacuationBackoffFactor, float64(limit.repetitionCount))
			limit.hasBackoffEnded = now.Sub(limit.fullTime).Seconds() >= backoffSeconds
			l[id] = limit
		}
	}
}

// RemoveExpired removes the limits that are older than replicaLimitLifetime, and reports whether there were any.
func (l ReplicaLimits) RemoveExpired(now time.Time) bool {
	previousCount := len(l)
	maps.DeleteFunc(l, func(_ cluster.NodeID, limit replicaLimit) bool {
		return now.Sub(limit.fullTime) >= replicaLimitLifetime
	})
	return len(l) < previousCount
}

func (p *planner) isBelowReplicaLimit(node *nodeLoad) bool {
	limit, isLimited := p.options.ReplicaLimits[node.ID]
	return !isLimited || node.replicaCount < limit.replicaCount
}

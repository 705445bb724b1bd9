// Package splitplan decides which shards the control leader splits. Its functions are pure and deterministic.
//
// A shard is split if its range is too wide for the node count, or if it is too large. A split only narrows ranges and
// nothing merges them, so the plan ends and cannot oscillate.
package splitplan

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// maxNodeReplicaCount is far below the count at which a rebuild exceeds its latency bound (docs/scale.md).
	// A node that has reached it takes part in splits again once moves have taken replicas away.
	maxNodeReplicaCount = 512
	// A node takes part in up to maxSplitsPerNode splits, which together copy at most maxSplitReferenceCount references, or else in one.
	maxSplitsPerNode       = 8
	maxSplitReferenceCount = 2_000_000
	// A shard is too large above maxReferenceCount, or above one in minShardsPerCapacity of the mean capacity.
	maxReferenceCount    = 4_000_000
	minShardsPerCapacity = 10
	// maxWeightRatio bounds the ratio of the widest range to one that a split for size creates. No split divides one object.
	maxWeightRatio = 4
	// maxUsedIDCount leaves the other IDs to the operator. An abandoned split uses one too.
	maxUsedIDCount = 2 * MaxShardCount
)

// Options are the inputs of Plan that the map does not hold.
type Options struct {
	// Usages has the latest reports. No shard of a node without one is split.
	Usages map[cluster.NodeID]*placement.Usage
	// CanSplit reports whether the control group would accept the request.
	CanSplit func(shard cluster.GroupID) bool
	// IsProbing allows only one split in the cluster, because the last one was abandoned.
	IsProbing bool
}

// FindObstacle returns the reason why no automatic split starts in m, or "". It does not include IsEnabled.
func FindObstacle(m *cluster.Map) string {
	switch {
	case m.ClusterVersion < cluster.Version5 || m.Settings.IsUpgradeHeld:
		return "an upgrade is held or unfinished"
	case len(m.Shards) >= maxUsedIDCount:
		return "too many splits were abandoned"
	}
	hasFailed := func(id cluster.NodeID) bool { return m.Nodes[id] == nil || m.Nodes[id].State >= cluster.NodeLost }
	for _, group := range m.IteratePlacements {
		switch {
		case group.Reason == cluster.MoveRebuild || slices.ContainsFunc(group.HolderSets, cluster.HolderSet.IsRebuilding) ||
			slices.ContainsFunc(group.Nodes, hasFailed) || slices.ContainsFunc(group.ListHolders(), hasFailed):
			return "a rebuild has not ended"
		case group.Reason == cluster.MoveDrain || group.Reason == cluster.MoveRedundancy:
			// Unlike a move for balance, the next of these would abandon a split.
			return "a drain or a change of redundancy is in progress"
		}
	}
	return ""
}

// nodeState includes the splits planned so far.
type nodeState struct {
	replicaCount, splitCount int
	splitReferenceCount      int64
}

type candidate struct {
	shard  cluster.GroupID
	weight float64
	// abandonedCount is the number of the shard's splits that were abandoned.
	abandonedCount int
}

type planner struct {
	m       *cluster.Map
	options Options
	nodes   map[cluster.NodeID]nodeState
	// shardCount includes the pending children.
	shardCount, splitCount int
	abandonedCounts        map[cluster.GroupID]int
}

// Plan returns the shards to split now, the widest first.
func Plan(m *cluster.Map, options Options) (shards []cluster.GroupID) {
	if !IsEnabled(m) || FindObstacle(m) != "" {
		return nil
	}
	p := newPlanner(m, options)
	candidates := p.listCandidates()
	for _, next := range candidates {
		// A shard that cannot be split must not delay the others with its backoff.
		if p.shardCount >= MaxShardCount || options.IsProbing && p.splitCount > 0 || next.abandonedCount > candidates[0].abandonedCount {
			break
		}
		if p.hasSplitSlots(next.shard) {
			p.addSplit(next.shard)
			p.addReplicas(m.Shards[next.shard])
			shards = append(shards, next.shard)
		}
	}
	return shards
}

func newPlanner(m *cluster.Map, options Options) *planner {
	p := &planner{m: m, options: options, nodes: map[cluster.NodeID]nodeState{}, abandonedCounts: map[cluster.GroupID]int{}}
	for _, shard := range m.Shards {
		if shard.GetSplitPhase() == cluster.SplitAbandoned {
			p.abandonedCounts[shard.Split.Parent]++
			continue
		}
		if p.addReplicas(shard); shard.IsUnfinishedChild() {
			p.addSplit(shard.Split.Parent)
		}
	}
	return p
}

func (p *planner) addReplicas(shard *cluster.Placement) {
	p.shardCount++
	for _, id := range shard.Nodes {
		node := p.nodes[id]
		node.replicaCount++
		p.nodes[id] = node
	}
}

func (p *planner) addSplit(parent cluster.GroupID) {
	p.splitCount++
	for _, id := range p.m.Shards[parent].Nodes {
		node := p.nodes[id]
		node.splitCount++
		node.splitReferenceCount += p.getUsage(id, parent).ReferenceCount
		p.nodes[id] = node
	}
}

func (p *planner) getUsage(node cluster.NodeID, shard cluster.GroupID) placement.ReplicaUsage {
	if usage := p.options.Usages[node]; usage != nil {
		return usage.Replicas[shard]
	}
	return placement.ReplicaUsage{}
}

func (p *planner) hasSplitSlots(shard cluster.GroupID) bool {
	return !slices.ContainsFunc(p.m.Shards[shard].Nodes, func(id cluster.NodeID) bool {
		node := p.nodes[id]
		return node.replicaCount >= maxNodeReplicaCount || node.splitCount >= maxSplitsPerNode ||
			node.splitCount > 0 && node.splitReferenceCount+p.getUsage(id, shard).ReferenceCount > maxSplitReferenceCount
	})
}

func (p *planner) listCandidates() (candidates []candidate) {
	targetWeight, maxBytes, maxWeight := computeTargetWeight(p.m), computeMaxBytes(p.m), 0.0
	for shard := range p.m.IterateShards {
		maxWeight = max(maxWeight, p.m.GetShardWeight(shard))
	}
	isUnready := func(id cluster.NodeID) bool {
		return p.options.Usages[id] == nil || p.options.Usages[id].IsMetadataFull || p.m.Nodes[id].IsInMaintenance
	}
	for shard, group := range p.m.IterateShards {
		weight := p.m.GetShardWeight(shard)
		isDue := weight > targetWeight || weight/2*maxWeightRatio >= maxWeight && p.isTooLarge(shard, maxBytes)
		if isDue && !slices.ContainsFunc(group.Nodes, isUnready) && p.options.CanSplit(shard) {
			candidates = append(candidates, candidate{shard, weight, p.abandonedCounts[shard]})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.abandonedCount, b.abandonedCount), cmp.Compare(b.weight, a.weight))
	})
	return candidates
}

// isTooLarge uses only a report of the shard's present range. An earlier one includes the keys of a child.
func (p *planner) isTooLarge(shard cluster.GroupID, maxBytes int64) bool {
	group := p.m.Shards[shard]
	return slices.ContainsFunc(group.Nodes, func(id cluster.NodeID) bool {
		usage := p.getUsage(id, shard)
		return (usage.ReferenceCount > maxReferenceCount || maxBytes > 0 && usage.ByteCount > maxBytes) && !usage.HasForeignRows &&
			(group.Split == nil && len(group.Children) == 0 || usage.LastPosition == p.m.GetRange(shard).Last)
	})
}

// computeMaxBytes returns zero while no capacity is recorded.
func computeMaxBytes(m *cluster.Map) int64 {
	var totalBytes, nodeCount int64
	for _, node := range m.Nodes {
		if node.State == cluster.NodeActive && node.CapacityBytes > 0 {
			totalBytes, nodeCount = totalBytes+node.CapacityBytes, nodeCount+1
		}
	}
	return totalBytes / max(nodeCount, 1) / minShardsPerCapacity
}

package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// tolerance is the ratio up to which two capacities, or the loads of two unequal nodes, count as equal.
	tolerance = 1.03
	// highFillRatio is the used part of its space from which a node is short of space.
	highFillRatio = 0.85
)

// Usage is what a node reports about its body disks and its replicas. The cluster map never holds it.
type Usage struct {
	// CapacityBytes is the positive size, above their reserves, of the disks that take writes. Of that, bodies occupy
	// StoredBytes, AvailableBytes are free, and other files occupy the rest.
	CapacityBytes  int64 `cbor:"1,keyasint,omitempty"`
	StoredBytes    int64 `cbor:"2,keyasint,omitempty"`
	AvailableBytes int64 `cbor:"3,keyasint,omitempty"`
	// ReceiveBytesPerSecond is the sustained rate of the running backfill, or zero.
	ReceiveBytesPerSecond float64 `cbor:"4,keyasint,omitempty"`
	// Replicas omits those that do not know yet which bodies they lack.
	Replicas map[cluster.GroupID]ReplicaUsage `cbor:"5,keyasint,omitempty"`
	// LatestReceiveBytesPerSecond is the latest ReceiveBytesPerSecond that was not zero.
	LatestReceiveBytesPerSecond float64 `cbor:"6,keyasint,omitempty"`
	// IsMetadataFull means that the metadata volume has no space for another replica.
	IsMetadataFull bool `cbor:"7,keyasint,omitempty"`
	// IsMetadataCritical implies IsMetadataFull, and means that the node's replicas take no new data.
	IsMetadataCritical bool `cbor:"8,keyasint,omitempty"`
	// MetadataCapacityBytes is the size of the metadata volume.
	MetadataCapacityBytes int64 `cbor:"9,keyasint,omitempty"`
	// Slots are those of which the node is the holder or the incoming holder.
	Slots []SlotUsage `cbor:"200,keyasint,omitempty" since:"5"`
	// StealRatio is the part of the processor time that the node's virtual machine has recently asked for and its host has withheld.
	StealRatio float64 `cbor:"192,keyasint,omitempty" since:"5"`
	// UnreachableNodes are up, and their links to the node have failed for at least cluster.Settings.ReplaceAfter.
	UnreachableNodes []cluster.NodeID `cbor:"190,keyasint,omitempty" since:"5"`
}

// SlotUsage is the size on disk of the fragments of one slot, and of those that the node lacks.
type SlotUsage struct {
	Shard        cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Code         cluster.CodeID  `cbor:"2,keyasint,omitempty"`
	ByteCount    int64           `cbor:"3,keyasint,omitempty"`
	MissingBytes int64           `cbor:"4,keyasint,omitempty"`
	IsComplete   bool            `cbor:"5,keyasint,omitempty"`
}

// GetUnassignedBytes returns what the node can take beyond the bodies that it has or lacks, without becoming short of
// space unless usesHeadroom is set. It may be negative.
func (u *Usage) GetUnassignedBytes(usesHeadroom bool) int64 {
	byteCount := u.AvailableBytes
	if !usesHeadroom {
		byteCount -= int64((1 - highFillRatio) * float64(u.getUsableBytes()))
	}
	for _, replica := range u.Replicas {
		byteCount -= replica.MissingBytes
	}
	for _, slot := range u.Slots {
		byteCount -= slot.MissingBytes
	}
	return byteCount
}

// ReplicaUsage is the size on disk of a shard's chunks, and of those whose body one replica lacks.
type ReplicaUsage struct {
	ByteCount    int64 `cbor:"1,keyasint,omitempty"`
	MissingBytes int64 `cbor:"2,keyasint,omitempty"`
	// IsStalled means that the replica's latest pass has obtained nothing, or has found a chunk without a source.
	IsStalled bool `cbor:"190,keyasint,omitempty" since:"5"`
	// ReferenceCount is the larger of the numbers of its chunks and of its versions.
	ReferenceCount int64 `cbor:"245,keyasint,omitempty" since:"5"`
	// LastPosition ends the replica's range, unless the shard has had no part in a split.
	LastPosition uint64 `cbor:"246,keyasint,omitempty" since:"5"`
	// HasForeignRows means that ReferenceCount includes the other side of a split, and that ByteCount is an estimate.
	HasForeignRows bool `cbor:"247,keyasint,omitempty" since:"5"`
}

type spaceLevel int

const (
	spaceSufficient spaceLevel = iota
	spaceLow
	spaceExceeded
)

func (u *Usage) getUsableBytes() int64 { return u.StoredBytes + u.AvailableBytes }

func (u *Usage) getFillRatio(byteCount int64) float64 {
	return float64(byteCount) / float64(max(u.getUsableBytes(), 1))
}

// IsShortOfSpace reports whether Plan would move replicas away from the node if another had much more space.
func (u *Usage) IsShortOfSpace() bool {
	return u.AvailableBytes == 0 || u.getFillRatio(u.StoredBytes) >= highFillRatio
}

// IsCapacityOutdated reports whether the record of node lacks a capacity or differs from u by more than tolerance.
func (u *Usage) IsCapacityOutdated(node *cluster.Node) bool {
	measured, recorded := float64(u.CapacityBytes), float64(node.CapacityBytes)
	return max(measured, recorded) > tolerance*min(measured, recorded)
}

// assignWeights gives a node whose capacity is not recorded the highest weight of the others.
func (p *planner) assignWeights() {
	highest := 1.0
	for _, node := range p.eligible {
		highest = max(highest, float64(node.CapacityBytes))
	}
	for _, node := range p.nodes {
		if node.weight = float64(node.CapacityBytes); node.CapacityBytes == 0 {
			node.weight = highest
			p.isCapacityMissing = p.isCapacityMissing || highest > 1 && node.isEligible()
		}
		node.roundedWeight = math.Pow(tolerance, math.Round(math.Log(node.weight)/math.Log(tolerance)))
	}
}

func (n *nodeLoad) getLoad() float64 { return n.shardWeight / n.weight }

// getShardWeight counts the control group like a shard that has not been split.
func (p *planner) getShardWeight(group cluster.GroupID) float64 {
	if group == cluster.ControlGroup {
		return 1
	}
	return p.m.GetShardWeight(group)
}

func (p *planner) computeMeanLoad() float64 {
	var shardWeight float64
	var totalWeight int64
	for _, node := range p.nodes {
		if shardWeight += node.shardWeight; node.State != cluster.NodeGone {
			totalWeight += int64(node.weight)
		}
	}
	return shardWeight / float64(max(totalWeight, 1))
}

// computeExcessLoad returns by how much a replica of group would raise the load of node above meanLoad/highFillRatio,
// if its zone has a node that is down. Each node that returns to a wiped zone spreads its shards over the earlier ones.
func (p *planner) computeExcessLoad(node *nodeLoad, group cluster.GroupID) float64 {
	if p.downCounts[node.Zone] == 0 {
		return 0
	}
	return max((node.shardWeight+p.getShardWeight(group))/node.roundedWeight-p.meanLoad/highFillRatio, 0)
}

// isLessLoaded reports whether target, with one more replica of addedWeight, would be less loaded than source is.
// Each such move lowers the higher of the two loads, so no sequence of them is a cycle.
func isLessLoaded(target, source *nodeLoad, addedWeight float64) bool {
	if source.weight == target.weight {
		return target.shardWeight+addedWeight < source.shardWeight
	}
	return tolerance*(target.shardWeight+addedWeight)/target.weight < source.getLoad()
}

// getFillRatio describes the node once all its replicas are complete and it has received addedBytes.
// A node without a report counts as empty.
func (n *nodeLoad) getFillRatio(addedBytes int64) float64 {
	if n.usage == nil {
		return 0
	}
	return n.usage.getFillRatio(n.assignedBytes + addedBytes)
}

func (n *nodeLoad) getSpaceLevel(addedBytes int64) spaceLevel {
	switch ratio := n.getFillRatio(addedBytes); {
	case ratio > 1:
		return spaceExceeded
	case ratio >= highFillRatio:
		return spaceLow
	}
	return spaceSufficient
}

func (n *nodeLoad) hasFullMetadata() bool { return n.usage != nil && n.usage.IsMetadataFull }

// lacksReport reports whether node missed a round of reports, and so may be full.
func (p *planner) lacksReport(node *nodeLoad) bool {
	return node.usage == nil && len(p.options.Usages) > 0
}

// hasSpaceForMove reports whether target may take byteCount from source. A move for balance makes a node short of
// space only to relieve a fuller one, so it never undoes a move of relieveFullNodes.
func (p *planner) hasSpaceForMove(target, source *nodeLoad, byteCount int64, reason cluster.MoveReason) bool {
	if p.lacksReport(target) {
		return false
	}
	byteCount += max(target.leavingBytes, 0)
	level := target.getSpaceLevel(byteCount)
	return level == spaceSufficient ||
		level == spaceLow && (reason != cluster.MoveRebalance || tolerance*target.getFillRatio(byteCount) < source.getFillRatio(0))
}

// relieveFullNodes moves shards, the largest first, away from the nodes that are short of space. Unlike balanceReplicas,
// it accounts for shards of unequal size and for other programs' files.
func (p *planner) relieveFullNodes() {
	sources := filter(p.eligible, func(node *nodeLoad) bool { return node.getSpaceLevel(0) != spaceSufficient })
	slices.SortStableFunc(sources, func(a, b *nodeLoad) int { return cmp.Compare(b.getFillRatio(0), a.getFillRatio(0)) })
	for _, source := range sources {
		groups := filter(source.groups, func(group cluster.GroupID) bool { return p.shardBytes[group] > 0 })
		slices.SortStableFunc(groups, func(a, b cluster.GroupID) int { return cmp.Compare(p.shardBytes[b], p.shardBytes[a]) })
		emptier := filter(p.eligible, func(node *nodeLoad) bool { return p.hasSpaceForMove(node, source, 0, cluster.MoveRebalance) })
		for _, group := range groups {
			if source.getSpaceLevel(0) != spaceSufficient && p.hasMoveSlot(source) {
				p.moveVoter(group, source, cluster.MoveRebalance, filter(emptier, func(node *nodeLoad) bool {
					return p.hasMoveSlot(node) && p.hasSpaceForMove(node, source, p.shardBytes[group], cluster.MoveRebalance)
				}))
			}
		}
	}
}

// getReplicaBytes returns the size of group on node. Nodes differ in their overhead per body, so a complete replica
// counts with its own report: a node asks for a plan only if Usage.IsShortOfSpace holds by its own figures.
func (p *planner) getReplicaBytes(node *nodeLoad, group cluster.GroupID) int64 {
	if node.usage != nil && p.getMissingBytes(node, group) == 0 {
		return node.usage.Replicas[group].ByteCount
	}
	return p.shardBytes[group]
}

// collectShardBytes returns the largest size that any replica reports for each shard.
func collectShardBytes(usages map[cluster.NodeID]*Usage) map[cluster.GroupID]int64 {
	sizes := map[cluster.GroupID]int64{}
	for _, usage := range usages {
		for group, replica := range usage.Replicas {
			sizes[group] = max(sizes[group], replica.ByteCount)
		}
	}
	return sizes
}

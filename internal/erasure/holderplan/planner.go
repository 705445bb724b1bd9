package holderplan

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// nodeState describes a node once all moves have ended.
type nodeState struct {
	*cluster.Node
	zoneIndex        int
	capacity, weight float64
	freeBytes        int64
	moveCount        int
	// sets are those in which the node was a holder when the plan began.
	sets []*setState
}

func (n *nodeState) isLost() bool { return n.State == cluster.NodeLost || n.State == cluster.NodeGone }

func (n *nodeState) isUp() bool { return !n.IsDown && !n.isLost() }

func (n *nodeState) hasMoveSlot() bool { return n.moveCount < MaxMovesPerNode }

func (n *nodeState) getLoad() float64 { return n.weight / n.capacity }

type setState struct {
	Set
	// zoneLimit is the fragments in a zone at the most even spread. overflowLimit, which is not lower, applies when
	// the nodes that zoneLimit allows are full.
	zoneLimit, overflowLimit int
}

func (s *setState) hasNode(id cluster.NodeID) bool {
	return slices.ContainsFunc(s.Slots, func(slot cluster.HolderSlot) bool { return slot.Holder == id || slot.Incoming == id })
}

// candidates lists possible targets, and is indexed by zone.
type candidates [][]*nodeState

func (c candidates) filter(isKept func(*nodeState) bool) (kept candidates, count int) {
	kept = make(candidates, len(c))
	for zoneIndex, nodes := range c {
		for _, node := range nodes {
			if isKept(node) {
				kept[zoneIndex] = append(kept[zoneIndex], node)
				count++
			}
		}
	}
	return kept, count
}

type planner struct {
	options Options
	nodes   map[cluster.NodeID]*nodeState
	sets    []setState
	// reachable nodes are up and not in maintenance, and eligible ones are not draining either.
	reachable, eligible candidates
	// zoneCounts is the buffer of countZones.
	zoneCounts []int
}

func newPlanner(m *cluster.Map, sets []Set, options Options) *planner {
	p := &planner{options: options, nodes: make(map[cluster.NodeID]*nodeState, len(m.Nodes)), sets: make([]setState, len(sets))}
	p.addNodes(m)
	topology, zoneLimits := erasure.NewTopology(m), map[erasure.Code]int{}
	for index, input := range sets {
		limit, isKnown := zoneLimits[input.Code]
		if !isKnown {
			var err error
			if limit, err = topology.ComputeZoneLimit(input.Code); err != nil {
				// Too few nodes remain, so only a rebuild can find a target.
				limit = 0
			}
			zoneLimits[input.Code] = limit
		}
		set := &p.sets[index]
		*set = setState{input, limit, max(limit, input.Code.GetSafeZoneLimit())}
		set.Slots = slices.Clone(input.Slots)
		for _, slot := range set.Slots {
			holder := p.getNode(slot.Holder)
			holder.sets = append(holder.sets, set)
			p.countSlot(set, slot, 1)
		}
	}
	return p
}

// addNodes gives a node whose capacity is not recorded the highest capacity of the others.
func (p *planner) addNodes(m *cluster.Map) {
	highestCapacity, zoneIndexes := int64(1), map[string]int{}
	for _, node := range m.Nodes {
		highestCapacity = max(highestCapacity, node.CapacityBytes)
	}
	for _, id := range slices.Sorted(maps.Keys(m.Nodes)) {
		node := &nodeState{Node: m.Nodes[id], capacity: float64(highestCapacity), freeBytes: math.MaxInt64 / 2}
		if node.CapacityBytes > 0 {
			node.capacity = float64(node.CapacityBytes)
		}
		if p.options.FreeBytes != nil {
			node.freeBytes = p.options.FreeBytes[id]
		}
		if _, isKnown := zoneIndexes[node.Zone]; !isKnown {
			zoneIndexes[node.Zone], p.reachable = len(p.reachable), append(p.reachable, nil)
		}
		p.nodes[id], node.zoneIndex = node, zoneIndexes[node.Zone]
		if node.isUp() && !node.IsGatewayOnly && !node.IsInMaintenance {
			p.reachable[node.zoneIndex] = append(p.reachable[node.zoneIndex], node)
		}
	}
	p.eligible, _ = p.reachable.filter(func(node *nodeState) bool {
		_, hasReport := p.options.FreeBytes[node.ID]
		return node.State == cluster.NodeActive && (hasReport || p.options.FreeBytes == nil)
	})
	p.zoneCounts = make([]int, len(p.reachable))
}

// getNode treats a node that the map no longer has as gone.
func (p *planner) getNode(id cluster.NodeID) *nodeState {
	node := p.nodes[id]
	if node == nil {
		node = &nodeState{Node: &cluster.Node{ID: id, State: cluster.NodeGone}, capacity: 1}
		p.nodes[id] = node
	}
	return node
}

// countSlot adds slot to the weights and move counts of its nodes, or removes it if sign is -1.
func (p *planner) countSlot(set *setState, slot cluster.HolderSlot, sign int) {
	p.getNode(getFinalHolder(slot)).weight += float64(sign) * set.Weight
	if slot.Incoming != 0 {
		p.getNode(slot.Holder).moveCount += sign
		p.getNode(slot.Incoming).moveCount += sign
	}
}

// setIncoming starts or retargets the move of a slot, or cancels it if incoming is zero.
func (p *planner) setIncoming(set *setState, slotIndex int, incoming cluster.NodeID, reason cluster.HolderMoveReason) {
	slot := &set.Slots[slotIndex]
	p.countSlot(set, *slot, -1)
	p.getNode(getFinalHolder(*slot)).freeBytes += set.SlotBytes
	slot.Incoming, slot.Reason = incoming, reason
	p.countSlot(set, *slot, 1)
	p.getNode(getFinalHolder(*slot)).freeBytes -= set.SlotBytes
}

// countZones returns the final holders of set in each zone, without the slot at skippedIndex and without lost nodes.
// The next call overwrites the result.
func (p *planner) countZones(set *setState, skippedIndex int) []int {
	clear(p.zoneCounts)
	for index, slot := range set.Slots {
		if node := p.getNode(getFinalHolder(slot)); index != skippedIndex && !node.isLost() {
			p.zoneCounts[node.zoneIndex]++
		}
	}
	return p.zoneCounts
}

// chooseTarget returns the least loaded of nodes that has space for a slot, and whose zone would then have at most
// limit fragments. It returns nil if there is none.
func (p *planner) chooseTarget(set *setState, slotIndex int, nodes candidates, limit int) (best *nodeState) {
	bestScore := math.Inf(1)
	for zoneIndex, count := range p.countZones(set, slotIndex) {
		if count >= limit {
			continue
		}
		for _, node := range nodes[zoneIndex] {
			if node.weight >= bestScore*node.capacity || node.freeBytes < set.SlotBytes {
				continue
			}
			// Without the jitter, the same nodes would share most sets, and few would serve the rebuild of one.
			score := (node.weight + set.Weight*(0.5+computeJitter(set.Shard, uint64(node.ID)))) / node.capacity
			if score < bestScore && !set.hasNode(node.ID) {
				best, bestScore = node, score
			}
		}
	}
	return best
}

// chooseTargetWithOverflow is chooseTarget with the lowest limit, from set.zoneLimit to maxLimit, that has a result.
func (p *planner) chooseTargetWithOverflow(set *setState, slotIndex int, nodes candidates, maxLimit int) (target *nodeState) {
	for limit := set.zoneLimit; limit <= maxLimit && target == nil; limit++ {
		target = p.chooseTarget(set, slotIndex, nodes, limit)
	}
	return target
}

// computeJitter returns a hash of its arguments in [0, 1).
func computeJitter(shard cluster.GroupID, key uint64) float64 {
	var generator rand.PCG
	generator.Seed(uint64(shard), key)
	return float64(generator.Uint64()>>11) / (1 << 53)
}

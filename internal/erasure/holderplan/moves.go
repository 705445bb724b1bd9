package holderplan

import (
	"cmp"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// tolerance is the ratio up to which the loads of two nodes count as equal.
const tolerance = 1.03

// cancelObsoleteMoves ends the moves whose target is unusable, and the rebuilds whose holder is back and complete.
func (p *planner) cancelObsoleteMoves(set *setState) {
	for index, slot := range set.Slots {
		if slot.Incoming == 0 {
			continue
		}
		holder, incoming := p.getNode(slot.Holder), p.getNode(slot.Incoming)
		isHolderComplete := holder.isUp() && !set.IsDegraded
		switch {
		case incoming.isLost(), p.options.FullNodes[slot.Incoming], isHolderComplete && (slot.Reason == cluster.HolderMoveRebuild || incoming.State == cluster.NodeDraining):
			p.setIncoming(set, index, 0, cluster.HolderMoveNone)
		case holder.isLost():
			set.Slots[index].Reason = cluster.HolderMoveRebuild
		case p.options.StalledNodes[slot.Incoming]:
			p.setIncoming(set, index, 0, cluster.HolderMoveNone)
		}
	}
}

// rebuildLostSlots exceeds the zone limits, and then uses a draining node, rather than leave a slot without fragments.
// A stalled target stays until another exists.
func (p *planner) rebuildLostSlots(set *setState) {
	for index, slot := range set.Slots {
		if slot.Incoming != 0 && !p.options.StalledNodes[slot.Incoming] || !p.getNode(slot.Holder).isLost() {
			continue
		}
		target := p.nodes[p.options.Successors[slot.Holder]]
		if target == nil || !slices.Contains(p.reachable[target.zoneIndex], target) || set.hasNode(target.ID) {
			target = p.chooseTargetWithOverflow(set, index, p.eligible, len(set.Slots))
		}
		if target == nil {
			target = p.chooseTargetWithOverflow(set, index, p.reachable, len(set.Slots))
		}
		if target != nil {
			p.setIncoming(set, index, target.ID, cluster.HolderMoveRebuild)
		}
	}
}

// assignFirstHolders fills all slots of a new set within its zone limits, or none.
func (p *planner) assignFirstHolders(set *setState) {
	if len(set.Slots) > 0 || set.zoneLimit == 0 {
		return
	}
	for range set.Code.GetSlotCount() {
		target := p.chooseTargetWithOverflow(set, -1, p.eligible, set.overflowLimit)
		if target == nil {
			set.Slots = nil
			return
		}
		set.Slots = append(set.Slots, cluster.HolderSlot{Holder: target.ID})
	}
	for _, slot := range set.Slots {
		p.countSlot(set, slot, 1)
		p.getNode(slot.Holder).freeBytes -= set.SlotBytes
	}
	// Only data slots serve healthy reads, so the order of choice must not decide who gets them.
	slices.SortStableFunc(set.Slots, func(a, b cluster.HolderSlot) int {
		return cmp.Compare(computeJitter(set.Shard, ^uint64(a.Holder)), computeJitter(set.Shard, ^uint64(b.Holder)))
	})
}

// canMove reports whether a planned move of the slot at slotIndex may start.
func (p *planner) canMove(set *setState, slotIndex int) bool {
	if set.IsDegraded || set.zoneLimit == 0 || !p.getNode(set.Slots[slotIndex].Holder).hasMoveSlot() {
		return false
	}
	for index, slot := range set.Slots {
		if slot.Incoming != 0 || index != slotIndex && !p.getNode(slot.Holder).isUp() {
			return false
		}
	}
	return true
}

// startMove reports whether it has started a planned move to target, which may be nil. It waits for a target that is
// busy, because a worse one would cost a second move later.
func (p *planner) startMove(set *setState, slotIndex int, target *nodeState, reason cluster.HolderMoveReason) bool {
	if target == nil || !target.hasMoveSlot() {
		return false
	}
	p.setIncoming(set, slotIndex, target.ID, reason)
	return true
}

// evacuateSlot moves a slot off a node that is draining or short of space.
func (p *planner) evacuateSlot(set *setState) {
	for index, slot := range set.Slots {
		holder, reason := p.getNode(slot.Holder), cluster.HolderMoveNone
		if holder.State == cluster.NodeDraining {
			reason = cluster.HolderMoveDrain
		} else if holder.freeBytes < 0 && (set.SlotBytes > 0 || p.options.FullNodes[slot.Holder]) {
			reason = cluster.HolderMoveSpace
		}
		// A holder that lacks fragments may never get them, and its move reduces no redundancy.
		isIncomplete := set.IncompleteMask>>index&1 != 0 && slot.Incoming == 0 && set.zoneLimit > 0
		if reason != cluster.HolderMoveNone && (isIncomplete || p.canMove(set, index)) {
			p.startMove(set, index, p.chooseTargetWithOverflow(set, index, p.eligible, set.overflowLimit), reason)
		}
	}
}

// spreadOverZones moves a slot from the fullest zone of a set, if that is above the limit, to a zone with at least two fewer.
func (p *planner) spreadOverZones(set *setState) {
	counts := p.countZones(set, -1)
	sourceIndex, highestCount, highestLoad := -1, set.zoneLimit, 0.0
	for index, slot := range set.Slots {
		holder := p.getNode(slot.Holder)
		if holder.isLost() {
			return
		}
		if count := counts[holder.zoneIndex]; count > highestCount || sourceIndex >= 0 && count == highestCount && holder.getLoad() > highestLoad {
			sourceIndex, highestCount, highestLoad = index, count, holder.getLoad()
		}
	}
	if sourceIndex >= 0 && p.canMove(set, sourceIndex) {
		p.startMove(set, sourceIndex, p.chooseTargetWithOverflow(set, sourceIndex, p.eligible, highestCount-1), cluster.HolderMoveZone)
	}
}

// balanceNodes moves slots away from the nodes with most weight per byte of capacity. Each move lowers the higher of
// two loads, so no sequence of them is a cycle.
func (p *planner) balanceNodes() {
	for sources := slices.Concat(p.eligible...); len(sources) > 0; {
		source := slices.MaxFunc(sources, func(a, b *nodeState) int { return cmp.Compare(a.getLoad(), b.getLoad()) })
		if !p.moveForBalance(source) {
			sources = slices.DeleteFunc(sources, func(node *nodeState) bool { return node == source })
		}
	}
}

func (p *planner) moveForBalance(source *nodeState) bool {
	if len(source.sets) == 0 || !source.hasMoveSlot() {
		return false
	}
	isLessLoaded := func(target *nodeState, addedWeight float64) bool {
		return tolerance*(target.weight+addedWeight)/target.capacity < source.getLoad()
	}
	lightest := slices.MinFunc(source.sets, func(a, b *setState) int { return cmp.Compare(a.Weight, b.Weight) })
	targets, targetCount := p.eligible.filter(func(node *nodeState) bool { return node.hasMoveSlot() && isLessLoaded(node, lightest.Weight) })
	return targetCount > 0 && slices.ContainsFunc(source.sets, func(set *setState) bool {
		index := slices.IndexFunc(set.Slots, func(slot cluster.HolderSlot) bool { return slot.Holder == source.ID })
		if !p.canMove(set, index) {
			return false
		}
		target := p.chooseTarget(set, index, targets, set.zoneLimit)
		return target != nil && isLessLoaded(target, set.Weight) && p.startMove(set, index, target, cluster.HolderMoveBalance)
	})
}

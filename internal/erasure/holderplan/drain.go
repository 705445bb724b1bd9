package holderplan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// CheckDrain returns an error if, without node, a set would have too few nodes and no code to be converted to,
// or would no longer survive the loss of a zone and one more node.
func CheckDrain(m *cluster.Map, sets []Set, node cluster.NodeID) error {
	preview := *m
	preview.Nodes = maps.Clone(m.Nodes)
	delete(preview.Nodes, node)
	before, after, isChecked := erasure.NewTopology(m), erasure.NewTopology(&preview), map[erasure.Code]bool{}
	for _, set := range sets {
		if len(set.Slots) == 0 || isChecked[set.Code] || maps.Equal(before, after) {
			continue
		}
		isChecked[set.Code] = true
		if _, isConverted := findConversionCode(&preview, set.Code); isConverted {
			continue
		}
		limit, err := after.ComputeZoneLimit(set.Code)
		if err != nil {
			return fmt.Errorf("shard %s without the node: %w", set.Shard, err)
		}
		// What fits on fewer nodes fits on the current ones.
		currentLimit, _ := before.ComputeZoneLimit(set.Code)
		if allowed := max(currentLimit, set.Code.GetSafeZoneLimit()); limit > allowed {
			return fmt.Errorf("shard %s would have %d fragments of erasure code %s in one zone, expected at most %d", set.Shard, limit, set.Code, allowed)
		}
	}
	return nil
}

// findConversionCode returns the code with which the stripes of code are coded again, if m has too few nodes for code and enough for another.
func findConversionCode(m *cluster.Map, code erasure.Code) (next erasure.Code, isConverted bool) {
	if _, err := erasure.NewTopology(m).ComputeZoneLimit(code); err == nil {
		return erasure.Code{}, false
	}
	next, err := erasure.SelectCode(m)
	return next, err == nil
}

// reserveConversionSpace charges each node that stays with an equal share of the new stripes, less its slot of the old ones.
func (p *planner) reserveConversionSpace(set *setState, next erasure.Code) error {
	nodes := slices.Concat(p.eligible...)
	if len(nodes) < next.GetSlotCount() {
		return fmt.Errorf("the conversion of shard %s to erasure code %s needs %d running nodes, and %d would remain", set.Shard, next, next.GetSlotCount(), len(nodes))
	}
	newBytes := set.SlotBytes * int64(set.Code.DataCount*next.GetSlotCount()) / int64(next.DataCount*len(nodes))
	for _, node := range nodes {
		addedBytes := newBytes
		if set.hasNode(node.ID) {
			addedBytes -= set.SlotBytes
		}
		if node.freeBytes -= addedBytes; addedBytes > 0 && node.freeBytes < 0 {
			return fmt.Errorf("node %q lacks %s for the conversion of shard %s to erasure code %s; add disks or nodes, or delete objects",
				node.Name, humanize.IBytes(uint64(-node.freeBytes)), set.Shard, next)
		}
	}
	return nil
}

// CheckDrainSpace returns an error unless each slot of node fits on a node that the zone limits allow, or the
// conversion of its stripes fits on the other nodes.
func CheckDrainSpace(m *cluster.Map, sets []Set, node cluster.NodeID, freeBytes map[cluster.NodeID]int64) error {
	preview, draining := *m, *m.Nodes[node]
	draining.State, preview.Nodes = cluster.NodeDraining, maps.Clone(m.Nodes)
	preview.Nodes[node] = &draining
	p := newPlanner(&preview, sets, Options{FreeBytes: freeBytes})
	for _, set := range p.getNode(node).sets {
		if next, isConverted := findConversionCode(&preview, set.Code); isConverted {
			if err := p.reserveConversionSpace(set, next); err != nil {
				return err
			}
			continue
		}
		index := slices.IndexFunc(set.Slots, func(slot cluster.HolderSlot) bool { return slot.Holder == node })
		if set.Slots[index].Incoming != 0 {
			continue
		}
		target := p.chooseTargetWithOverflow(set, index, p.eligible, set.overflowLimit)
		if target == nil {
			return fmt.Errorf("no running node that the zones allow has %s free for the fragments of shard %s; add disks or nodes, or delete objects",
				humanize.IBytes(uint64(set.SlotBytes)), set.Shard)
		}
		p.setIncoming(set, index, target.ID, cluster.HolderMoveDrain)
	}
	return nil
}

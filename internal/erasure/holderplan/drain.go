package holderplan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// CheckDrain returns an error if, without node, a set would have too few nodes or would no longer survive the loss
// of a zone and one more node.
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

// CheckDrainSpace returns an error unless each slot of node fits on a node that the zone limits allow.
func CheckDrainSpace(m *cluster.Map, sets []Set, node cluster.NodeID, freeBytes map[cluster.NodeID]int64) error {
	preview, draining := *m, *m.Nodes[node]
	draining.State, preview.Nodes = cluster.NodeDraining, maps.Clone(m.Nodes)
	preview.Nodes[node] = &draining
	p := newPlanner(&preview, sets, Options{FreeBytes: freeBytes})
	for _, set := range p.getNode(node).sets {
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

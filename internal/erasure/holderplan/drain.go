package holderplan

import (
	"fmt"
	"maps"

	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// CheckDrain returns an error if, without node, a set would have too few nodes or would no longer survive the loss
// of a zone and one more node. It does not check space.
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

package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestOnlyTargetReplacesTheGoneVoterAndNotTheLostOne(t *testing.T) {
	m := newTestMap(3, 3, 6)
	setState(m, 2, cluster.NodeLost)
	setState(m, 3, cluster.NodeGone)
	successor := addNode(m, m.Nodes[3].Zone)
	applyPlan(m, Options{})
	for group, placement := range m.IteratePlacements {
		require.ElementsMatch(t, []cluster.NodeID{1, 2, successor}, placement.Nodes, "group %s", group)
	}
}

func TestDrainingNodeRebuildsIfTooFewOthersRemain(t *testing.T) {
	m := newTestMap(4, 4, 6)
	setState(m, 4, cluster.NodeDraining)
	converge(t, m)
	setState(m, 3, cluster.NodeGone)
	converge(t, m)
	for group, placement := range m.IteratePlacements {
		require.ElementsMatch(t, []cluster.NodeID{1, 2, 4}, placement.Nodes, "group %s", group)
	}
}

func TestLargeClusterGivesEachRebuildToANodeWithoutAnotherTransfer(t *testing.T) {
	m := newTestMap(90, 6, 720)
	setState(m, 1, cluster.NodeGone)
	rates := map[cluster.NodeID]float64{}
	for id := cluster.NodeID(2); id < 26; id++ {
		rates[id] = []float64{20, 100, 300}[id%3]
	}
	applyPlan(m, Options{ReceiveRates: rates})
	var sources, targets []cluster.NodeID
	for _, shard := range m.Shards {
		if !shard.IsSettled() {
			require.Contains(t, shard.SourceNodes, shard.Nodes[0], "the preferred leader")
			sources, targets = append(sources, shard.SourceNodes...), append(targets, subtract(shard.Nodes, shard.SourceNodes)...)
		}
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(subtract(targets, sources)))), 24)
	for id, rate := range rates {
		if rate != 100 && !slices.Contains(sources, id) {
			require.Equal(t, rate > 100, slices.Contains(targets, id), "node %s with rate %g", id, rate)
		}
	}
}

func TestDrainingNodeRebuildsIfNoOtherTargetIsUp(t *testing.T) {
	m := newTestMap(4, 4, 6)
	setState(m, 3, cluster.NodeDraining)
	converge(t, m)
	setState(m, 4, cluster.NodeLost)
	converge(t, m)
	for group, placement := range m.IteratePlacements {
		require.ElementsMatch(t, []cluster.NodeID{1, 2, 3}, placement.Nodes, "group %s", group)
	}
}

func TestFirstNodeBackFromAZoneOutageIsNotFilled(t *testing.T) {
	m := newTestMap(12, 3, 40)
	setCapacities(m, func(cluster.NodeID) int64 { return 200 })
	for _, id := range []cluster.NodeID{4, 7, 10} {
		setState(m, id, cluster.NodeLost)
	}
	for _, move := range PlanRepairs(m, Options{}) {
		require.Equal(t, cluster.ControlGroup, move.Group)
	}
	applyPlan(m, Options{Usages: makeUsages(m, 10)})
	require.Equal(t, 6, countRebuilds(m, 1))
	require.Empty(t, Plan(m, Options{Usages: makeUsages(m, 10)}))
}

func TestDrainRevertsThePlannedMovesToItsNode(t *testing.T) {
	m := newTestMap(4, 4, 40)
	added := addNode(m, "zone4")
	require.Len(t, applyPlan(m, Options{}), MaxMovesPerNode)
	setState(m, added, cluster.NodeDraining)
	applyPlan(m, Options{})
	require.Equal(t, DrainProgress{MovingCount: MaxMovesPerNode}, GetDrainProgress(m, added))
}

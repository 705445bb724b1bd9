package placement

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// wipeNode makes the node gone, and returns its empty successor.
func wipeNode(m *cluster.Map, id cluster.NodeID) cluster.NodeID {
	setState(m, id, cluster.NodeGone)
	successor := m.Nodes[addNode(m, m.Nodes[id].Zone)]
	successor.Name, successor.CapacityBytes = m.Nodes[id].Name, m.Nodes[id].CapacityBytes
	return successor.ID
}

func cloneMap(m *cluster.Map) *cluster.Map {
	clone := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}, Control: new(*m.Control)}
	for id, node := range m.Nodes {
		clone.Nodes[id] = new(*node)
	}
	for _, shard := range m.Shards {
		clone.Shards = append(clone.Shards, new(*shard))
	}
	return clone
}

// countTransfers returns the number of shards that each node receives, and that it is a source of.
func countTransfers(m *cluster.Map) (receiveCounts, sourceCounts map[cluster.NodeID]int) {
	receiveCounts, sourceCounts = map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for _, shard := range filter(m.Shards, func(shard *cluster.Placement) bool { return !shard.IsSettled() }) {
		for _, id := range shard.Nodes {
			if slices.Contains(shard.SourceNodes, id) {
				sourceCounts[id]++
			} else {
				receiveCounts[id]++
			}
		}
	}
	return receiveCounts, sourceCounts
}

func drawReceiveRates(t *rapid.T, nodeCount int) map[cluster.NodeID]float64 {
	return rapid.MapOf(rapid.Map(rapid.IntRange(1, nodeCount), func(id int) cluster.NodeID { return cluster.NodeID(id) }), rapid.Float64Range(8, 400)).Draw(t, "rates")
}

func TestNoNodeGetsASecondShardWhileAnotherHasNone(t *testing.T) {
	initialMaps := []*cluster.Map{newTestMap(90, 6, 720), newTestMap(30, 3, 240), newTestMap(18, 18, 96)}
	rapid.Check(t, func(t *rapid.T) {
		m := cloneMap(initialMaps[rapid.IntRange(0, len(initialMaps)-1).Draw(t, "map")])
		options := Options{ReceiveRates: drawReceiveRates(t, len(m.Nodes))}
		wipeNode(m, cluster.NodeID(rapid.IntRange(1, len(m.Nodes)).Draw(t, "wiped")))
		applyPlan(m, options)
		requireDistinctZones(t, m)
		receiveCounts, _ := countTransfers(m)
		p := newPlanner(m, options, 0)
		for group, shard := range m.IterateShards {
			for _, target := range filter(shard.Nodes, func(id cluster.NodeID) bool { return isRebuildTarget(shard, id) && receiveCounts[id] > 1 }) {
				for _, node := range p.eligible {
					isSuitable := p.canJoin(group, node, subtract(shard.Nodes, []cluster.NodeID{target}))
					require.False(t, isSuitable && receiveCounts[node.ID] == 0, "node %s has %d shards, and node %s none", target, receiveCounts[target], node.ID)
				}
			}
		}
	})
}

func TestRebuildOfAZoneIsSpreadEvenlyWhateverRatesWereMeasured(t *testing.T) {
	initial := newTestMap(90, 6, 720)
	rapid.Check(t, func(t *rapid.T) {
		m, options := cloneMap(initial), Options{ReceiveRates: drawReceiveRates(t, 24)}
		isPlannedInTurn := rapid.Bool().Draw(t, "isPlannedInTurn")
		for id := cluster.NodeID(6); id <= 90; id += 6 {
			if wipeNode(m, id); isPlannedInTurn {
				applyPlan(m, options)
			}
		}
		applyPlan(m, options)
		requireDistinctZones(t, m)
		receiveCounts, _ := countTransfers(m)
		require.Len(t, receiveCounts, 90)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(receiveCounts))), 6, "the mean is 4")
	})
}

// drawSlownesses makes up to a third of the nodes late, and gives the others a slowness around 1.
func drawSlownesses(t *rapid.T, m *cluster.Map) Options {
	options := Options{LateNodes: map[cluster.NodeID]bool{}, Slownesses: map[cluster.NodeID]float64{}}
	lateCount := rapid.IntRange(0, len(m.Nodes)/3).Draw(t, "lateCount")
	for index, id := range rapid.Permutation(slices.Sorted(maps.Keys(m.Nodes))).Draw(t, "order") {
		if options.Slownesses[id] = 0.6 + 1.3*float64(index)/float64(len(m.Nodes)); index < lateCount {
			options.LateNodes[id], options.Slownesses[id] = true, 8
		}
	}
	return options
}

func TestRebuildTakesTheFastestNodesThatAreNoSources(t *testing.T) {
	initial := newTestMap(90, 6, 720)
	rapid.Check(t, func(t *rapid.T) {
		m := cloneMap(initial)
		wipeNode(m, cluster.NodeID(rapid.IntRange(1, len(m.Nodes)).Draw(t, "wiped")))
		options := drawSlownesses(t, m)
		applyPlan(m, options)
		receiveCounts, sourceCounts := countTransfers(m)
		require.Len(t, receiveCounts, 24)
		p := newPlanner(m, options, 0)
		for group, shard := range m.IterateShards {
			for _, target := range filter(shard.Nodes, func(id cluster.NodeID) bool { return isRebuildTarget(shard, id) }) {
				require.False(t, options.LateNodes[target])
				for _, node := range p.eligible {
					if p.canJoin(group, node, subtract(shard.Nodes, []cluster.NodeID{target})) && receiveCounts[node.ID]+sourceCounts[node.ID] == 0 && !node.isLate {
						require.Zero(t, sourceCounts[target], "node %s is idle", node.ID)
						require.Less(t, options.Slownesses[target], slownessStep*options.Slownesses[node.ID], "node %s is idle", node.ID)
					}
				}
			}
		}
	})
}

func TestLateNodesRebuildLessOfAZoneAndUnreachableOnesNothing(t *testing.T) {
	initial := newTestMap(90, 6, 720)
	rapid.Check(t, func(t *rapid.T) {
		m := cloneMap(initial)
		options := drawSlownesses(t, m)
		const unreachable = 1
		options.LateNodes[unreachable], options.Slownesses[unreachable] = true, math.Inf(1)
		for id := cluster.NodeID(6); id <= 90; id += 6 {
			wipeNode(m, id)
		}
		applyPlan(m, options)
		receiveCounts, _ := countTransfers(m)
		require.Zero(t, receiveCounts[unreachable])
		for id, count := range receiveCounts {
			require.LessOrEqual(t, count, map[bool]int{false: 6, true: 3}[options.LateNodes[id]], "node %s", id)
		}
	})
}

func TestNodesWithoutAReportDoNotOutrankNearlyFullOnes(t *testing.T) {
	const silent, unreachable = 2, 3
	// One more shard leaves each node 2% of its space.
	s := newSpaceModel(newTestMap(90, 6, 720), 0.94)
	successor := wipeNode(s.m, 1)
	s.m.Nodes[successor].IsInMaintenance = true
	options := Options{
		Usages:    s.makeUsages(),
		LateNodes: map[cluster.NodeID]bool{silent: true, unreachable: true}, Slownesses: map[cluster.NodeID]float64{unreachable: math.Inf(1)},
	}
	delete(options.Usages, silent)
	for _, hasEarlierReport := range []bool{true, false} {
		if options.Usages[unreachable] = (&Usage{AvailableBytes: modelUsableBytes}); !hasEarlierReport {
			delete(options.Usages, unreachable)
		}
		receiveCounts := map[cluster.NodeID]int{}
		for _, move := range PlanRepairs(s.m, options) {
			if move.Group != cluster.ControlGroup {
				receiveCounts[subtract(move.Nodes, s.m.Shards[move.Group].Nodes)[0]]++
			}
		}
		require.Len(t, receiveCounts, 24)
		require.Zero(t, receiveCounts[silent]+receiveCounts[unreachable])
	}
}

func TestIdleNodeTakesOverBeforeAFastOneThatRebuildsAnotherShard(t *testing.T) {
	const shardBytes = 1000
	m := newTestMap(90, 6, 720)
	wipeNode(m, 1)
	applyPlan(m, Options{})
	m.Control = m.Control.Settle()
	setCapacities(m, func(cluster.NodeID) int64 { return 1000 * shardBytes })
	options := Options{Usages: makeUsages(m, shardBytes), ReceiveRates: map[cluster.NodeID]float64{}}
	receiveCounts, _ := countTransfers(m)
	// The slowest target needs 30 s more, the fastest ones 7 s with a second shard, and an idle node 10 s.
	for index, id := range slices.Sorted(maps.Keys(receiveCounts)) {
		options.ReceiveRates[id] = []float64{100, 100, 200}[index%3]
		missingBytes := int64(400)
		if index == 0 {
			options.ReceiveRates[id], missingBytes = 30, 900
		}
		for group, shard := range m.IterateShards {
			if isRebuildTarget(shard, id) {
				options.Usages[id].Replicas[group] = ReplicaUsage{ByteCount: shardBytes, MissingBytes: missingBytes}
			}
		}
	}
	require.Len(t, applyPlan(m, options), 1)
	receiveCounts, _ = countTransfers(m)
	require.Len(t, receiveCounts, 24)
}

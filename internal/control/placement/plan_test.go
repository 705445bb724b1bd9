package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

// newTestMap returns a first map whose nodes have the IDs 1 to nodeCount and are assigned to the zones round-robin.
func newTestMap(nodeCount, zoneCount, shardCount int) *cluster.Map {
	m := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}
	for index := range nodeCount {
		addNode(m, fmt.Sprint("zone", index%zoneCount))
	}
	m.Control, m.Shards = BuildInitial(m.Nodes, shardCount)
	return m
}

func addNode(m *cluster.Map, zone string) cluster.NodeID {
	id := cluster.NodeID(len(m.Nodes) + 1)
	m.Nodes[id] = &cluster.Node{ID: id, Name: fmt.Sprint("node", int(id)), Zone: zone}
	return id
}

func setState(m *cluster.Map, id cluster.NodeID, state cluster.NodeState) {
	node := m.Nodes[id]
	node.State, node.IsDown, node.IsDrainRequested = state, state >= cluster.NodeLost, state == cluster.NodeDraining
}

func applyPlan(m *cluster.Map, options Options) []Move {
	moves := Plan(m, options)
	for _, move := range moves {
		current := m.GetPlacement(move.Group)
		*current = *current.Retarget(move.Nodes, move.Reason)
	}
	return moves
}

func settleAll(m *cluster.Map) {
	for _, placement := range m.IteratePlacements {
		*placement = *placement.Settle()
	}
}

// converge runs all moves to their end and returns how many replicas were added to nodes.
func converge(t require.TestingT, m *cluster.Map) (moveCount int) {
	for range 1000 {
		settleAll(m)
		moves := applyPlan(m, Options{})
		if len(moves) == 0 {
			return moveCount
		}
		moveCount += len(filter(moves, func(move Move) bool { return move.Reason != cluster.MoveNone }))
	}
	require.Fail(t, "the planner does not converge")
	return moveCount
}

func countLoads(m *cluster.Map) (replicaCounts, leaderCounts map[cluster.NodeID]int) {
	replicaCounts, leaderCounts = map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for id, node := range m.Nodes {
		if node.State == cluster.NodeActive {
			replicaCounts[id], leaderCounts[id] = 0, 0
		}
	}
	for _, shard := range m.Shards {
		leaderCounts[shard.Nodes[0]]++
		for _, id := range shard.Nodes {
			replicaCounts[id]++
		}
	}
	return replicaCounts, leaderCounts
}

func getRange(counts map[cluster.NodeID]int) (lowest, highest int) {
	values := slices.Collect(maps.Values(counts))
	return slices.Min(values), slices.Max(values)
}

func requireBalanced(t require.TestingT, m *cluster.Map) {
	replicaCounts, leaderCounts := countLoads(m)
	for _, counts := range []map[cluster.NodeID]int{replicaCounts, leaderCounts} {
		lowest, highest := getRange(counts)
		require.LessOrEqual(t, highest-lowest, 1, "replicas %v, leaders %v", replicaCounts, leaderCounts)
	}
}

func requireDistinctZones(t require.TestingT, m *cluster.Map) {
	for group, shard := range m.Shards {
		var zones []string
		for _, id := range shard.Nodes {
			if !m.IsGone(id) {
				require.NotContains(t, zones, m.Nodes[id].Zone, "shard %d on %v", group, shard.Nodes)
				zones = append(zones, m.Nodes[id].Zone)
			}
		}
	}
}

func countPeers(m *cluster.Map, node cluster.NodeID) int {
	peers := map[cluster.NodeID]bool{}
	for _, shard := range m.Shards {
		if slices.Contains(shard.Nodes, node) {
			for _, id := range shard.Nodes {
				peers[id] = true
			}
		}
	}
	return len(peers) - 1
}

func TestInitialPlacementIsBalancedAndFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 8).Draw(t, "zoneCount")
		nodeCount := zoneCount * rapid.IntRange(1, 5).Draw(t, "nodesPerZone")
		m := newTestMap(nodeCount, zoneCount, nodeCount*rapid.IntRange(2, 10).Draw(t, "shardsPerNode"))
		require.Len(t, m.Shards[0].Nodes, min(nodeCount, 3))
		require.Equal(t, nodeCount >= 7, len(m.Control.Nodes) == 5)
		require.Zero(t, m.Shards[0].StartPosition)
		require.Greater(t, m.Shards[1].StartPosition, uint64(0))
		requireBalanced(t, m)
		if zoneCount >= 3 {
			requireDistinctZones(t, m)
		}
		require.Empty(t, Plan(m, Options{}))
	})
}

func TestRandomEventsKeepTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(3, 6).Draw(t, "zoneCount")
		m := newTestMap(rapid.IntRange(zoneCount, 12).Draw(t, "nodeCount"), zoneCount, 30)
		drawNode := func(t *rapid.T) *cluster.Node {
			node := m.Nodes[cluster.NodeID(rapid.IntRange(1, len(m.Nodes)).Draw(t, "node"))]
			if node.State == cluster.NodeGone {
				t.Skip("the node is gone")
			}
			return node
		}
		t.Repeat(map[string]func(*rapid.T){
			"add":    func(t *rapid.T) { addNode(m, drawNode(t).Zone) },
			"stop":   func(t *rapid.T) { drawNode(t).IsDown = true },
			"lose":   func(t *rapid.T) { setState(m, drawNode(t).ID, cluster.NodeLost) },
			"return": func(t *rapid.T) { setState(m, drawNode(t).ID, cluster.NodeActive) },
			"drain": func(t *rapid.T) {
				if node := drawNode(t); CheckDrain(m, node.ID) == nil {
					setState(m, node.ID, cluster.NodeDraining)
				}
			},
			"wipe": func(t *rapid.T) {
				node := drawNode(t)
				setState(m, node.ID, cluster.NodeGone)
				addNode(m, node.Zone)
			},
			"settle": func(*rapid.T) { settleAll(m) },
			"":       func(t *rapid.T) { checkNextPlan(t, m) },
		})
		for id := range m.Nodes {
			if !m.IsGone(id) {
				setState(m, id, cluster.NodeActive)
			}
		}
		converge(t, m)
		requireDistinctZones(t, m)
		for group, placement := range m.IteratePlacements {
			require.False(t, slices.ContainsFunc(placement.Nodes, m.IsGone), "group %s has a gone voter", group)
		}
	})
}

func checkNextPlan(t *rapid.T, m *cluster.Map) {
	options := Options{StalledNodes: map[cluster.NodeID]bool{}}
	for id, node := range m.Nodes {
		options.StalledNodes[id] = node.IsDown
	}
	plannedCounts := map[cluster.NodeID]int{}
	for _, move := range applyPlan(m, options) {
		placement := m.GetPlacement(move.Group)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(move.Nodes))), len(move.Nodes))
		require.GreaterOrEqual(t, len(move.Nodes), ShardVoterCount)
		dropped, added := subtract(placement.SourceNodes, move.Nodes), subtract(move.Nodes, placement.SourceNodes)
		switch move.Reason {
		case cluster.MoveRebuild, cluster.MoveRevert:
			for _, id := range dropped {
				require.GreaterOrEqual(t, m.Nodes[id].State, cluster.NodeLost, "%+v drops a live holder", move)
			}
		case cluster.MoveDrain, cluster.MoveRebalance, cluster.MoveRedundancy:
			require.LessOrEqual(t, max(len(dropped), len(added)), 1, "%+v", move)
			for _, id := range added {
				plannedCounts[id]++
				require.LessOrEqual(t, plannedCounts[id], MaxMovesPerNode)
				require.False(t, m.Nodes[id].IsDown)
			}
		}
	}
	requireDistinctZones(t, m)
}

func TestLostZoneWaitsUnlessItIsGone(t *testing.T) {
	m := newTestMap(6, 3, 12)
	setState(m, 1, cluster.NodeLost)
	setState(m, 4, cluster.NodeLost)
	for _, move := range applyPlan(m, Options{}) {
		require.Equal(t, cluster.ControlGroup, move.Group)
	}
	setState(m, 1, cluster.NodeGone)
	setState(m, 4, cluster.NodeGone)
	require.Len(t, Plan(m, Options{}), len(m.Shards))
}

func TestRebuildIsSpreadEvenlyOverManySources(t *testing.T) {
	m := newTestMap(90, 90, 720)
	require.GreaterOrEqual(t, countPeers(m, 1), 44)
	setState(m, 1, cluster.NodeGone)
	addNode(m, "zone0")
	applyPlan(m, Options{})
	var targets []cluster.NodeID
	for _, shard := range m.Shards {
		if !shard.IsSettled() {
			targets = append(targets, subtract(shard.Nodes, shard.SourceNodes)...)
		}
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(targets))), 24)
	require.Empty(t, Plan(m, Options{}), "planned moves started during a rebuild")
	require.LessOrEqual(t, converge(t, m), 24)
	requireBalanced(t, m)
}

func TestStalledTargetIsReplaced(t *testing.T) {
	m := newTestMap(6, 6, 12)
	setState(m, 1, cluster.NodeGone)
	successor := addNode(m, "zone0")
	applyPlan(m, Options{Successors: map[cluster.NodeID]cluster.NodeID{1: successor}})
	require.GreaterOrEqual(t, GetDrainProgress(m, successor).WaitingCount, 6)
	m.Nodes[successor].IsDown = true
	require.Empty(t, Plan(m, Options{}))
	applyPlan(m, Options{StalledNodes: map[cluster.NodeID]bool{successor: true}})
	require.Zero(t, GetDrainProgress(m, successor).WaitingCount)
}

func TestGrowingClusterGainsReplicasAndZones(t *testing.T) {
	m := newTestMap(1, 1, 24)
	for _, zone := range []string{"zone0", "zone0", "zone1", "zone2", "zone1", "zone2", "zone1", "zone2"} {
		addNode(m, zone)
		converge(t, m)
		require.Len(t, m.Shards[0].Nodes, min(len(m.Nodes), 3))
	}
	require.Len(t, m.Control.Nodes, 5)
	requireDistinctZones(t, m)
	requireBalanced(t, m)
}

func TestPausingRebalanceRevertsItsMoves(t *testing.T) {
	m := newTestMap(4, 4, 40)
	added := addNode(m, "zone4")
	require.Empty(t, Plan(m, Options{IsRebalanceDeferred: true}))
	require.Len(t, applyPlan(m, Options{}), MaxMovesPerNode)
	m.Settings.IsRebalancePaused = true
	applyPlan(m, Options{})
	require.Equal(t, DrainProgress{MovingCount: MaxMovesPerNode}, GetDrainProgress(m, added))
	require.Zero(t, converge(t, m))
}

func TestDrainAndRemovalChecks(t *testing.T) {
	m := newTestMap(4, 3, 12)
	require.ErrorContains(t, CheckDrain(m, 2), "2 zones would remain")
	require.NoError(t, CheckDrain(m, 1))
	for _, transfer := range PreviewDrain(m, 1, nil) {
		require.Equal(t, cluster.NodeID(4), transfer.Target)
	}
	require.ErrorContains(t, CheckRemoval(m, 1), "drain it first")
	m.Nodes[1].IsDown = true
	require.NoError(t, CheckRemoval(m, 1))
	m.Nodes[2].IsDown = true
	require.ErrorContains(t, CheckRemoval(m, 1), "1 of its 3 voters up")
	require.ErrorContains(t, CheckDrain(newTestMap(3, 1, 3), 1), "2 active storage nodes would remain")
}

func BenchmarkBuildInitial(b *testing.B) {
	var m *cluster.Map
	for b.Loop() {
		m = newTestMap(1000, 10, 8000)
	}
	peerCounts := map[cluster.NodeID]int{}
	for id := range m.Nodes {
		peerCounts[id] = countPeers(m, id)
	}
	replicaCounts, leaderCounts := countLoads(m)
	for name, counts := range map[string]map[cluster.NodeID]int{"peers": peerCounts, "replicas": replicaCounts, "leaders": leaderCounts} {
		lowest, highest := getRange(counts)
		b.ReportMetric(float64(lowest), "min-"+name)
		b.ReportMetric(float64(highest), "max-"+name)
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, lostCount := range []int{0, 1, 100} {
		b.Run(fmt.Sprint("lost=", lostCount), func(b *testing.B) {
			m := newTestMap(1000, 10, 8000)
			for index := range lostCount {
				setState(m, cluster.NodeID(1+10*index), cluster.NodeLost)
			}
			for b.Loop() {
				Plan(m, Options{})
			}
		})
	}
}

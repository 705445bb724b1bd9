package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func setCapacities(m *cluster.Map, getBytes func(cluster.NodeID) int64) {
	for id := range cluster.NodeID(len(m.Nodes)) {
		m.Nodes[id+1].CapacityBytes = getBytes(id + 1)
	}
}

// makeUsages describes nodes that store shardBytes for each settled replica, and nothing yet for the others.
func makeUsages(m *cluster.Map, shardBytes int64) map[cluster.NodeID]*Usage {
	usages := map[cluster.NodeID]*Usage{}
	for id, node := range m.Nodes {
		usage := &Usage{CapacityBytes: node.CapacityBytes, Replicas: map[cluster.GroupID]ReplicaUsage{}}
		for group, shard := range m.Shards {
			if slices.Contains(shard.GetSettledNodes(), id) {
				usage.StoredBytes = min(usage.StoredBytes+shardBytes, usage.CapacityBytes)
				usage.Replicas[cluster.GroupID(group)] = ReplicaUsage{ByteCount: shardBytes}
			}
		}
		usage.AvailableBytes, usages[id] = usage.CapacityBytes-usage.StoredBytes, usage
	}
	return usages
}

// getUsableFraction returns how much of the total capacity is used when the first node is full.
func getUsableFraction(m *cluster.Map) float64 {
	replicaCounts, _ := countLoads(m)
	var highestLoad, totalBytes float64
	for id, count := range replicaCounts {
		weight := float64(m.Nodes[id].CapacityBytes)
		highestLoad, totalBytes = max(highestLoad, float64(count)/weight), totalBytes+weight
	}
	return float64(ShardVoterCount*len(m.Shards)) / highestLoad / totalBytes
}

func TestUnequalNodesFillEqually(t *testing.T) {
	for _, shardCount := range []int{48, 96, 500} {
		m := newTestMap(6, 6, shardCount)
		setCapacities(m, func(id cluster.NodeID) int64 { return []int64{200, 800}[id%2] << 20 })
		require.InDelta(t, 0.4, getUsableFraction(m), 0.01)
		converge(t, m)
		require.Greater(t, getUsableFraction(m), 0.95)
		m.Control, m.Shards = BuildInitial(m.Nodes, shardCount)
		require.Greater(t, getUsableFraction(m), 0.95)
		require.Empty(t, Plan(m, Options{}))
	}
}

func TestRandomCapacitiesConvergeWithinTheZoneRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(3, 6).Draw(t, "zoneCount")
		m := newTestMap(rapid.IntRange(zoneCount, 14).Draw(t, "nodeCount"), zoneCount, 100)
		setCapacities(m, func(cluster.NodeID) int64 { return rapid.Int64Range(1, 1000).Draw(t, "capacity") })
		require.LessOrEqual(t, converge(t, m), ShardVoterCount*len(m.Shards))
		requireDistinctZones(t, m)
	})
}

func TestMovesWaitForTheLargestNodeInsteadOfPassingThroughOthers(t *testing.T) {
	capacities := []int64{1, 1, 1, 16, 1, 1, 1, 3, 1, 1000, 79, 2, 108, 2}
	m := newTestMap(len(capacities), 5, 100)
	setCapacities(m, func(id cluster.NodeID) int64 { return capacities[id-1] })
	require.LessOrEqual(t, converge(t, m), ShardVoterCount*len(m.Shards))
}

func TestUpgradeMovesNothingBetweenSimilarNodesOrBeforeAllAreMeasured(t *testing.T) {
	m := newTestMap(12, 4, 1000)
	m.Nodes[1].CapacityBytes, m.Nodes[2].CapacityBytes = 1000, 4000
	require.Empty(t, Plan(m, Options{}))
	setCapacities(m, func(id cluster.NodeID) int64 { return 10_000 + 20*int64(id) })
	require.Empty(t, Plan(m, Options{}))
}

func TestUnequalShardsAndForeignFilesCauseNoOscillation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(4, 10).Draw(t, "nodeCount")
		m := newTestMap(nodeCount, nodeCount, 40)
		setCapacities(m, func(cluster.NodeID) int64 { return rapid.Int64Range(1000, 3000).Draw(t, "capacity") })
		replicas := map[cluster.GroupID]ReplicaUsage{}
		for group := range cluster.GroupID(len(m.Shards)) {
			replicas[group] = ReplicaUsage{ByteCount: rapid.Int64Range(1, 200).Draw(t, "shardBytes")}
		}
		options := Options{Usages: map[cluster.NodeID]*Usage{}}
		for id := range cluster.NodeID(nodeCount) {
			options.Usages[id+1] = &Usage{AvailableBytes: m.Nodes[id+1].CapacityBytes - rapid.Int64Range(0, 900).Draw(t, "foreignBytes"), Replicas: replicas}
		}
		for roundCount := 0; len(applyPlan(m, options)) > 0; roundCount++ {
			require.Less(t, roundCount, 100)
			for planCount := 0; len(applyPlan(m, options)) > 0; planCount++ {
				require.Less(t, planCount, 100)
			}
			settleAll(m)
		}
		p := newPlanner(m, options, MaxMovesPerNode)
		for _, node := range filter(p.eligible, func(node *nodeLoad) bool { return node.getSpaceLevel(0) != spaceSufficient }) {
			for _, group := range node.groups {
				require.False(t, slices.ContainsFunc(p.eligible, func(other *nodeLoad) bool {
					return !slices.Contains(other.groups, group) && other.getSpaceLevel(p.shardBytes[group]) == spaceSufficient
				}), "shard %d could leave node %d", group, node.ID)
			}
		}
	})
}

func TestMovesAreRevertedWhenAFailedDiskReturns(t *testing.T) {
	m := newTestMap(6, 6, 48)
	setCapacities(m, func(cluster.NodeID) int64 { return 1000 })
	m.Nodes[1].CapacityBytes = 750
	moves := applyPlan(m, Options{})
	require.Len(t, moves, 5)
	require.Empty(t, Plan(m, Options{}))
	m.Nodes[1].CapacityBytes = 1000
	require.Len(t, filter(applyPlan(m, Options{}), func(move Move) bool { return move.Reason == cluster.MoveRevert }), len(moves))
	require.Zero(t, converge(t, m))
}

func TestNodeIsNotRelievedForTheOverheadOfOtherNodes(t *testing.T) {
	m := newTestMap(4, 4, 16)
	setCapacities(m, func(cluster.NodeID) int64 { return 1000 })
	usages := makeUsages(m, 11)
	usages[1] = makeUsages(m, 10)[1]
	usages[1].AvailableBytes = 25
	require.False(t, usages[1].IsShortOfSpace())
	require.Empty(t, Plan(m, Options{Usages: usages}))
}

func TestSilentNodeReceivesNoPlannedMove(t *testing.T) {
	m := newTestMap(4, 4, 16)
	setCapacities(m, func(cluster.NodeID) int64 { return 130 })
	usages := makeUsages(m, 10)
	m.Nodes[addNode(m, "zone4")].CapacityBytes = 130
	require.Empty(t, filter(Plan(m, Options{Usages: usages}), func(move Move) bool { return move.Reason != cluster.MoveNone }))
	require.Len(t, Plan(m, Options{Usages: makeUsages(m, 10)}), MaxMovesPerNode)
}

func TestDrainNeedsSpaceInTheZoneOfItsNode(t *testing.T) {
	m := newTestMap(6, 3, 20)
	setCapacities(m, func(id cluster.NodeID) int64 { return []int64{1000, 15, 1000}[id%3] << 20 })
	usages := makeUsages(m, 1<<20)
	require.NoError(t, CheckDrainSpace(m, 2, usages))
	require.ErrorContains(t, CheckDrainSpace(m, 1, usages), `5.0 MiB of space is missing: 5.0 MiB on "node4" in zone "zone0"`)
	setState(m, 1, cluster.NodeDraining)
	applyPlan(m, Options{Usages: usages})
	require.Len(t, filter(m.Shards, func(shard *cluster.Placement) bool { return slices.Contains(shard.Nodes, 4) }), 15)
}

// newWipedMap returns six nodes of 1,000 bytes, of which one is the empty successor of a wiped node.
func newWipedMap() (m *cluster.Map, successor cluster.NodeID) {
	m = newTestMap(6, 6, 48)
	setState(m, 1, cluster.NodeGone)
	successor = addNode(m, m.Nodes[1].Zone)
	m.Nodes[successor].Name = m.Nodes[1].Name
	setCapacities(m, func(cluster.NodeID) int64 { return 1000 })
	return m, successor
}

func countRebuilds(m *cluster.Map, node cluster.NodeID) int {
	return len(filter(m.Shards, func(shard *cluster.Placement) bool { return isRebuildTarget(shard, node) }))
}

func TestRebuildIsSpreadInProportionToTheRates(t *testing.T) {
	m, successor := newWipedMap()
	applyPlan(m, Options{})
	for id := cluster.NodeID(2); id <= successor; id++ {
		require.InDelta(t, 4, countRebuilds(m, id), 1)
	}
	m, _ = newWipedMap()
	applyPlan(m, Options{ReceiveRates: map[cluster.NodeID]float64{2: 30, 3: 100, 4: 200}})
	require.Equal(t, 1, countRebuilds(m, 2))
	require.InDelta(t, 7, countRebuilds(m, successor), 1)
}

func TestSlowTargetIsReplacedOnlyOnce(t *testing.T) {
	m, _ := newWipedMap()
	applyPlan(m, Options{})
	options := Options{Usages: makeUsages(m, 10), ReceiveRates: map[cluster.NodeID]float64{2: 70, 3: 100, 4: 100}}
	require.Empty(t, Plan(m, options))
	options.ReceiveRates[2], options.LateNodes = 1, map[cluster.NodeID]bool{3: true, 4: true, 5: true, 6: true, 7: true}
	require.Empty(t, Plan(m, options))
	options.LateNodes = nil
	moves := applyPlan(m, options)
	require.Zero(t, countRebuilds(m, 2))
	require.Empty(t, Plan(m, options))

	target := subtract(moves[0].Nodes, m.Shards[moves[0].Group].SourceNodes)[0]
	options.ReceiveRates = map[cluster.NodeID]float64{2: 100, 3: 100, 4: 100, 5: 100, target: 1}
	require.NotEmpty(t, applyPlan(m, options))
	require.Contains(t, m.Shards[moves[0].Group].Nodes, target)
}

func TestRebuildLeavesATargetThatLacksSpace(t *testing.T) {
	m, _ := newWipedMap()
	applyPlan(m, Options{})
	usages := makeUsages(m, 10)
	usages[2].AvailableBytes = 5
	applyPlan(m, Options{Usages: usages})
	require.Zero(t, countRebuilds(m, 2))
	require.Empty(t, Plan(m, Options{Usages: usages}))
}

func TestRebuildIsSpreadOverNodesThatAreShortOfSpace(t *testing.T) {
	m, successor := newWipedMap()
	usages := makeUsages(m, 10)
	for id, usage := range usages {
		if id != successor {
			usage.AvailableBytes = 50
		}
	}
	applyPlan(m, Options{Usages: usages})
	require.InDelta(t, 4, countRebuilds(m, successor), 1)
}

func TestOverfullNodeIsRelievedDuringARebuild(t *testing.T) {
	m, _ := newWipedMap()
	m.Nodes[2].CapacityBytes = 100
	options := Options{Usages: makeUsages(m, 10), IsRebalanceDeferred: true}
	applyPlan(m, options)
	require.Zero(t, countRebuilds(m, 2))
	applyPlan(m, options)
	require.Equal(t, MaxMovesPerNode, GetDrainProgress(m, 2).MovingCount)
}

func BenchmarkUnequalNodes(b *testing.B) {
	for _, zoneCount := range []int{3, 10} {
		m := newTestMap(1000, zoneCount, 8000)
		// With three zones, one has more capacity than the zone rule can use.
		setCapacities(m, func(id cluster.NodeID) int64 { return []int64{100, 200, 400}[id%3]<<40 + int64(hashPair(0, id))<<9 })
		b.Run(fmt.Sprint("initial,zones=", zoneCount), func(b *testing.B) {
			for b.Loop() {
				m.Control, m.Shards = BuildInitial(m.Nodes, len(m.Shards))
			}
			b.ReportMetric(getUsableFraction(m), "usable")
			b.ReportMetric(float64(countPeers(m, 2))/float64(GetDrainProgress(m, 2).WaitingCount), "peers/replica")
		})
		options := Options{Usages: makeUsages(m, 1<<40)}
		b.Run(fmt.Sprint("plan,zones=", zoneCount), func(b *testing.B) {
			for b.Loop() {
				require.Empty(b, Plan(m, options))
			}
		})
	}
}

func TestDrainOfAGatewayOnlyNodeNeedsNoSpace(t *testing.T) {
	m := newTestMap(3, 3, 4)
	usages := makeUsages(m, 10)
	gateway := addNode(m, "zone0")
	m.Nodes[gateway].IsGatewayOnly = true
	require.NoError(t, CheckDrainSpace(m, gateway, usages))
	require.Empty(t, PreviewDrain(m, gateway, usages))
}

package splitplan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

// model applies the results of both planners as the control group does.
type model struct {
	*cluster.Map
	zoneCount int
	usages    map[cluster.NodeID]*placement.Usage
	// movedShare is the sum of the key shares of the replicas that moves have created.
	movedShare float64
}

func newModel(nodeCount, zoneCount, shardCount int) *model {
	m := &model{
		Map:       &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}, ClusterVersion: cluster.Version5, Settings: cluster.Settings{AutoSplitNodeCount: 1}},
		zoneCount: zoneCount, usages: map[cluster.NodeID]*placement.Usage{},
	}
	m.addNodes(nodeCount)
	m.Control, m.Shards = placement.BuildInitial(m.Nodes, shardCount)
	return m
}

func (m *model) addNodes(totalCount int) {
	for id := cluster.NodeID(len(m.Nodes) + 1); int(id) <= totalCount; id++ {
		m.Nodes[id] = &cluster.Node{ID: id, Name: fmt.Sprint("node", int(id)), Zone: fmt.Sprint(int(id) % m.zoneCount), CapacityBytes: 1000}
		m.usages[id] = &placement.Usage{Replicas: map[cluster.GroupID]placement.ReplicaUsage{}}
	}
}

func (m *model) getOptions() Options {
	return Options{Usages: m.usages, CanSplit: func(id cluster.GroupID) bool { return !m.IsSplitting(id) && m.Shards[id].IsSettled() }}
}

func (m *model) planSplits() []cluster.GroupID { return Plan(m.Map, m.getOptions()) }

func (m *model) splitShards(phase cluster.SplitPhase, shards ...cluster.GroupID) {
	for _, id := range shards {
		parent, served := m.Shards[id], m.GetRange(id)
		if phase != cluster.SplitAbandoned {
			parent.Children = append(parent.Children, cluster.GroupID(len(m.Shards)))
		}
		m.Shards = append(m.Shards, &cluster.Placement{
			Nodes: parent.Nodes, StartPosition: served.First + (served.Last-served.First)/2 + 1,
			Split: &cluster.Split{Parent: id, Phase: phase, LastPosition: served.Last},
		})
	}
}

func (m *model) getShare(id cluster.GroupID) float64 {
	return float64(m.GetRange(id).Last-m.GetRange(id).First) / (1 << 64)
}

// reportUsage reports the present range of shard, unless usage has a LastPosition.
func (m *model) reportUsage(shard cluster.GroupID, usage placement.ReplicaUsage) {
	if usage.LastPosition == 0 {
		usage.LastPosition = m.GetRange(shard).Last
	}
	for _, id := range m.Shards[shard].Nodes {
		m.usages[id].Replicas[shard] = usage
	}
}

func (m *model) converge(t require.TestingT) {
	for range 10_000 {
		if shards := m.planSplits(); len(shards) > 0 {
			m.splitShards(cluster.SplitFinished, shards...)
			for _, count := range m.sumByNode(func(cluster.GroupID) float64 { return 1 }) {
				require.LessOrEqual(t, count, float64(maxNodeReplicaCount))
			}
			continue
		}
		moves := placement.Plan(m.Map, placement.Options{})
		for _, move := range moves {
			current := m.GetPlacement(move.Group)
			if move.Group != cluster.ControlGroup && move.Reason != cluster.MoveNone {
				m.movedShare += m.getShare(move.Group)
			}
			current.Nodes = move.Nodes
		}
		if len(moves) == 0 {
			return
		}
	}
	require.Fail(t, "the planners do not converge")
}

func (m *model) sumByNode(getValue func(cluster.GroupID) float64) map[cluster.NodeID]float64 {
	sums := map[cluster.NodeID]float64{}
	for id, shard := range m.IterateShards {
		for _, node := range shard.Nodes {
			sums[node] += getValue(id)
		}
	}
	return sums
}

func (m *model) requireBalanced(t require.TestingT, tolerance float64) {
	shares := m.sumByNode(m.getShare)
	for id := range m.Nodes {
		require.InEpsilon(t, placement.ShardVoterCount/float64(len(m.Nodes)), shares[id], tolerance, "node %d of %d", id, len(m.Nodes))
	}
}

func TestGrowthIsBalancedAndMovesLittle(t *testing.T) {
	for _, nodeCounts := range [][]int{{12, 90}, {90}, {6, 12, 24, 48, 90}} {
		t.Run(fmt.Sprint(nodeCounts), func(t *testing.T) {
			m := newModel(3, 6, 8)
			require.Empty(t, m.planSplits())
			for _, nodeCount := range nodeCounts {
				minimum := placement.ShardVoterCount * (1 - float64(len(m.Nodes))/float64(nodeCount))
				m.addNodes(nodeCount)
				m.movedShare = 0
				m.converge(t)
				t.Logf("%d nodes: %d shards, %.3f times the minimum moved", nodeCount, m.CountShards(), m.movedShare/minimum)
				require.LessOrEqual(t, m.movedShare, 1.1*minimum)
				require.Equal(t, ComputeInitialCount(nodeCount), m.CountShards())
				require.Zero(t, CountMissingShards(m.Map))
				m.requireBalanced(t, 0.05)
			}
			m.Nodes[1].State, m.Nodes[1].IsDown = cluster.NodeGone, true
			require.Empty(t, m.planSplits())
			receivers, sources := map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}
			for _, move := range placement.Plan(m.Map, placement.Options{}) {
				for _, id := range move.Nodes {
					if slices.Contains(m.GetPlacement(move.Group).Nodes, id) {
						sources[id] = true
					} else {
						receivers[id] = true
					}
				}
			}
			t.Logf("a wiped node has %d receivers and %d sources", len(receivers), len(sources))
			require.GreaterOrEqual(t, len(receivers), 60)
			require.GreaterOrEqual(t, len(sources), 45)
		})
	}
}

func TestAnyShardsEndBalancedAndFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(rapid.IntRange(3, 6).Draw(t, "nodeCount"), 100, rapid.IntRange(1, 30).Draw(t, "shardCount"))
		for range rapid.IntRange(0, 20).Draw(t, "manualSplitCount") {
			m.splitShards(cluster.SplitFinished, rapid.SampledFrom(m.ListShards()).Draw(t, "shard"))
		}
		m.addNodes(len(m.Nodes) + rapid.IntRange(1, 6).Draw(t, "addedCount"))
		expectedCount := m.CountShards() + CountMissingShards(m.Map)
		m.converge(t)
		require.Equal(t, expectedCount, m.CountShards())
		require.GreaterOrEqual(t, m.CountShards(), ComputeTargetCount(len(m.Nodes)))
		require.False(t, HasTooFewShards(m.Map))
		m.requireBalanced(t, 0.05)
	})
}

func TestUnequalShardsAreBalancedByRange(t *testing.T) {
	m := newModel(3, 100, 8)
	m.Settings.AutoSplitNodeCount = 0
	for range 4 {
		m.splitShards(cluster.SplitFinished, slices.DeleteFunc(m.ListShards(), func(id cluster.GroupID) bool { return id >= 2 && id < 8 })...)
	}
	m.addNodes(6)
	m.converge(t)
	m.requireBalanced(t, 0.05)
}

func TestCountsStayWithinTheirBounds(t *testing.T) {
	for nodeCount, expected := range map[int]int{1: 32, 3: 32, 6: 64, 12: 128, 90: 2048, 1000: MaxShardCount} {
		require.Equal(t, expected, ComputeInitialCount(nodeCount), "%d nodes", nodeCount)
	}
	m := newModel(3, 6, 720)
	m.addNodes(90)
	require.False(t, HasTooFewShards(m.Map))
	require.Empty(t, m.planSplits(), "the first nodes have too many replicas")
	m.addNodes(1000)
	require.True(t, HasTooFewShards(m.Map))
	require.Equal(t, 5760-720, CountMissingShards(m.Map))
}

func TestObstaclesStopEverySplit(t *testing.T) {
	for name, addObstacle := range map[string]func(*model){
		"off":                 func(m *model) { m.Settings.AutoSplitNodeCount = 0 },
		"below the threshold": func(m *model) { m.Settings.AutoSplitNodeCount = 13 },
		"held upgrade":        func(m *model) { m.Settings.IsUpgradeHeld = true },
		"version 3":           func(m *model) { m.ClusterVersion = cluster.Version3 },
		"wiped voter":         func(m *model) { m.Nodes[m.Control.Nodes[0]].State = cluster.NodeGone },
		"rebuild":             func(m *model) { m.Shards[0] = m.Shards[0].Retarget([]cluster.NodeID{1, 2, 4}, cluster.MoveRebuild) },
		"drain":               func(m *model) { m.Shards[0] = m.Shards[0].Retarget([]cluster.NodeID{1, 2, 4}, cluster.MoveDrain) },
		"lost holder": func(m *model) {
			m.Shards[0].HolderSets, m.Nodes[9].State = []cluster.HolderSet{{Slots: []cluster.HolderSlot{{Holder: 9}}}}, cluster.NodeLost
		},
		"low metadata space": func(m *model) { m.usages[1].IsMetadataFull = true },
		"no report":          func(m *model) { delete(m.usages, 1) },
		"maintenance":        func(m *model) { m.Nodes[1].IsInMaintenance = true },
	} {
		m := newModel(3, 6, 8)
		m.addNodes(12)
		require.Len(t, m.planSplits(), 8)
		addObstacle(m)
		require.Empty(t, m.planSplits(), name)
	}
}

func TestFewSplitsRunOnANode(t *testing.T) {
	m := newModel(3, 6, 20)
	m.addNodes(12)
	require.Len(t, m.planSplits(), maxSplitsPerNode)
	m.splitShards(cluster.SplitPending, 0, 1, 2)
	require.Len(t, m.planSplits(), maxSplitsPerNode-3)

	m = newModel(3, 6, 20)
	m.addNodes(12)
	for id := range m.IterateShards {
		m.reportUsage(id, placement.ReplicaUsage{ReferenceCount: 3 * maxSplitReferenceCount})
	}
	require.Equal(t, []cluster.GroupID{0}, m.planSplits())
	m.splitShards(cluster.SplitInheriting, 0)
	require.Empty(t, m.planSplits())
}

func TestAbandonedShardComesLastAndOneSplitProbes(t *testing.T) {
	m := newModel(3, 6, 3)
	m.addNodes(12)
	m.splitShards(cluster.SplitAbandoned, 0)
	require.Equal(t, []cluster.GroupID{1, 2}, m.planSplits())
	options := m.getOptions()
	options.IsProbing = true
	require.Equal(t, []cluster.GroupID{1}, Plan(m.Map, options))
	m.converge(t)
	require.Equal(t, 96, m.CountShards())
}

func TestLargeShardIsSplitByCurrentReportsAndStaysComparable(t *testing.T) {
	for _, large := range []placement.ReplicaUsage{{ByteCount: 101}, {ReferenceCount: maxReferenceCount + 1}} {
		m := newModel(3, 3, 8)
		m.reportUsage(1, placement.ReplicaUsage{ByteCount: 100, ReferenceCount: maxReferenceCount})
		m.reportUsage(0, large)
		require.Equal(t, []cluster.GroupID{0}, m.planSplits())
		m.splitShards(cluster.SplitFinished, 0)
		require.Empty(t, m.planSplits(), "the report precedes the split")
		unpurged := large
		unpurged.HasForeignRows = true
		m.reportUsage(0, unpurged)
		require.Empty(t, m.planSplits(), "the report includes the child's keys")
		m.reportUsage(0, large)
		require.Equal(t, []cluster.GroupID{0}, m.planSplits())
		m.splitShards(cluster.SplitFinished, 0)
		m.reportUsage(0, large)
		require.Empty(t, m.planSplits(), "the range is a quarter of the widest")
	}
}

func TestSettingRoundTrips(t *testing.T) {
	for text, expected := range map[string]int{"off": 0, "on": 1, "12": 12} {
		count, err := ParseSetting(text)
		require.NoError(t, err)
		require.Equal(t, expected, count)
		require.Equal(t, text, FormatSetting(count))
	}
	for _, text := range []string{"", "0", "-1", "1.5", "auto", "99999999999"} {
		_, err := ParseSetting(text)
		require.ErrorContains(t, err, "expected on, off")
	}
}

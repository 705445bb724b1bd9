package control

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func newSplittableMap(shardCount int) *cluster.Map {
	m := newTestMap(4, shardCount)
	m.ClusterVersion = cluster.Version5
	return m
}

func newSplitStep(child cluster.GroupID, phase cluster.SplitPhase) *command {
	return &command{AdvanceSplit: &SplitStep{Child: child, Next: cluster.Split{Phase: phase}}}
}

func TestServingRangesPartitionThePositionsAfterAnySplitSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newSplittableMap(rapid.IntRange(1, 3).Draw(t, "shardCount"))
		for range 60 {
			shard := cluster.GroupID(rapid.IntRange(0, len(m.Shards)).Draw(t, "shard"))
			change := newSplitCommand(shard)
			if phase := cluster.SplitPhase(rapid.IntRange(1, 4).Draw(t, "phase")); phase != cluster.SplitPending {
				change = newSplitStep(shard, phase)
			}
			if result, _ := change.computeDelta(m); result != nil {
				m = result.applyTo(m)
			}
		}
		require.Equal(t, m.Shards, newFullDelta(m).applyTo(nil).Shards)
		shards := m.ListShards()
		slices.SortFunc(shards, func(a, b cluster.GroupID) int { return cmp.Compare(m.GetRange(a).First, m.GetRange(b).First) })
		var nextPosition uint64
		for _, shard := range shards {
			served := m.GetRange(shard)
			require.Equal(t, nextPosition, served.First)
			require.Equal(t, shard, m.LocatePosition(served.First))
			require.Equal(t, shard, m.LocatePosition(served.Last))
			for _, ancestor := range m.ListAncestors(shard) {
				require.Contains(t, m.ListDescendants(ancestor), shard)
			}
			nextPosition = served.Last + 1
		}
		require.Zero(t, nextPosition)
	})
}

func TestSplitFollowsItsPhasesAcrossRestarts(t *testing.T) {
	s := newEmptyTestMachine(t)
	require.Nil(t, s.apply(command{Initialize: newSplittableMap(2)}))
	requirePhase := func(change *command, child cluster.GroupID, expected cluster.SplitPhase) {
		t.Helper()
		require.Nil(t, s.apply(*change))
		s.reload()
		require.Equal(t, expected, s.getMap().Shards[child].GetSplitPhase())
	}
	requirePhase(newSplitCommand(0, 1), 3, cluster.SplitPending)
	require.ErrorIs(t, s.apply(*newSplitCommand(0)), ErrConflict)
	require.ErrorIs(t, s.apply(*newSplitCommand(2)), ErrInvalidArgument)
	require.ErrorIs(t, s.apply(*newSplitCommand(cluster.ControlGroup)), ErrInvalidArgument)
	requirePhase(newSplitStep(2, cluster.SplitFinished), 2, cluster.SplitPending)
	requirePhase(newSplitStep(2, cluster.SplitInheriting), 2, cluster.SplitInheriting)
	requirePhase(newSplitStep(2, cluster.SplitAbandoned), 2, cluster.SplitInheriting)
	requirePhase(newSplitStep(2, cluster.SplitFinished), 2, cluster.SplitFinished)

	// A step that was decided before a recovery of the parent has no effect.
	require.Nil(t, s.apply(command{ResetPlacement: &placementReset{Group: 1, Voters: s.getMap().Shards[1].Nodes[:1]}}))
	requirePhase(newSplitStep(3, cluster.SplitInheriting), 3, cluster.SplitPending)
	abandon := newSplitStep(3, cluster.SplitAbandoned)
	abandon.AdvanceSplit.ParentVersion = s.getMap().Shards[1].Version
	requirePhase(abandon, 3, cluster.SplitAbandoned)
	require.Equal(t, []cluster.GroupID{0, 1, 2}, s.getMap().ListShards())
}

func TestMergedMapKeepsTheChildrenOfADiscardedHistoryAsPending(t *testing.T) {
	kept := newSplittableMap(2)
	other := kept
	for _, change := range []*command{newSplitCommand(0, 1), newSplitStep(2, cluster.SplitInheriting), newSplitStep(3, cluster.SplitAbandoned)} {
		result, refused := change.computeDelta(other)
		require.Nil(t, refused)
		other = result.applyTo(other)
	}
	merged := mergeSplits(kept, other)
	require.Equal(t, []cluster.SplitPhase{cluster.SplitPending, cluster.SplitAbandoned}, []cluster.SplitPhase{merged.Shards[2].GetSplitPhase(), merged.Shards[3].GetSplitPhase()})
	require.Equal(t, []cluster.GroupID{2}, merged.Shards[0].Children)
	require.Equal(t, kept.ListShards(), merged.ListShards())
	require.Empty(t, kept.Shards[0].Children)
}

package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestOnlyAVoterWithTwoFailedLinksIsReplacedAndDoesNotReturn(t *testing.T) {
	m := newTestMap(6, 3, 48)
	options := Options{Usages: map[cluster.NodeID]*Usage{}}
	for id := range m.Nodes {
		options.Usages[id] = &Usage{AvailableBytes: 1 << 30}
	}
	voters := slices.Clone(m.Shards[0].Nodes)
	options.Usages[voters[1]].UnreachableNodes = voters[:1]
	require.Empty(t, Plan(m, options))

	options.Usages[voters[2]].UnreachableNodes = voters[:1]
	for round := 0; len(applyPlan(m, options)) > 0; round++ {
		require.Less(t, round, 100, "the moves do not end")
		settleAll(m)
	}
	for _, placement := range m.IteratePlacements {
		require.Len(t, placement.Nodes, ShardVoterCount)
		require.NotEmpty(t, subtract(voters, placement.Nodes))
	}
}

func TestIsolatedVoterOfAMovingShardIsReplaced(t *testing.T) {
	for _, isTargetIsolated := range []bool{true, false} {
		m := newTestMap(6, 6, 1)
		setState(m, m.Shards[0].Nodes[2], cluster.NodeLost)
		applyPlan(m, Options{})
		m.Control = m.Control.Settle()
		setCapacities(m, func(cluster.NodeID) int64 { return 100 })
		options, voters := Options{Usages: makeUsages(m, 10)}, slices.Clone(m.Shards[0].Nodes)
		isolated := subtract(voters, m.Shards[0].SourceNodes)[0]
		if !isTargetIsolated {
			// A source stays until the target has the bodies.
			options.Usages[isolated].Replicas[0], isolated = ReplicaUsage{ByteCount: 10}, voters[0]
		}
		for _, id := range subtract(voters, []cluster.NodeID{isolated}) {
			options.Usages[id].UnreachableNodes = []cluster.NodeID{isolated}
		}
		delete(options.Usages, isolated)
		applyPlan(m, options)
		require.NotContains(t, m.Shards[0].Nodes, isolated)
		require.Len(t, m.Shards[0].Nodes, ShardVoterCount)
		require.Empty(t, Plan(m, options))
	}
}

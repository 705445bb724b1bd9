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

package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlacementRemembersEveryHostUntilItSettles(t *testing.T) {
	first := &Placement{Nodes: []NodeID{1, 2, 3}, StartPosition: 9}
	require.True(t, first.Retarget([]NodeID{2, 1, 3}, MoveNone).IsSettled())

	moved := first.Retarget([]NodeID{1, 2, 4}, MoveDrain).Retarget([]NodeID{1, 2, 5}, MoveRebuild)
	require.False(t, moved.IsSettled())
	require.Equal(t, first.Nodes, moved.SourceNodes)
	require.Equal(t, []NodeID{1, 2, 5, 4, 3}, moved.ListHosts())
	require.Equal(t, &Placement{Version: 2, Nodes: []NodeID{1, 2, 5}, StartPosition: 9}, moved.Settle())
}

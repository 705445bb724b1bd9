package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestNodeOfAPendingChildIsNotSafeToRemove(t *testing.T) {
	m := newTestMap(3, 3, 1)
	drained := addNode(m, "zone4")
	child := &cluster.Placement{Nodes: []cluster.NodeID{1, 2, drained}, Split: &cluster.Split{Phase: cluster.SplitPending}}
	m.Shards = append(m.Shards, child)
	require.False(t, GetDrainProgress(m, drained).IsSafeToRemove())
	require.ErrorContains(t, CheckRemoval(m, drained), "drain it first")

	child.Split.Phase = cluster.SplitAbandoned
	require.True(t, GetDrainProgress(m, drained).IsSafeToRemove())
	require.NoError(t, CheckRemoval(m, drained))
}

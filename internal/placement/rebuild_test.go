package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/cluster"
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

package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestMovesWaitForANewNodeWhoseCapacityIsNotRecorded(t *testing.T) {
	const capacityBytes = 1 << 40
	f := newFixture(3, 24)
	for _, node := range f.Map.Nodes {
		node.CapacityBytes = capacityBytes
	}
	require.Zero(t, f.BuildStatus("node1").Moves.WaitingCount)

	f.Map.Nodes[4] = &cluster.Node{ID: 4, Name: "node4", Zone: "zone4"}
	f.Reports[4] = &NodeReport{MapVersion: 1, Usage: &placement.Usage{CapacityBytes: capacityBytes, AvailableBytes: capacityBytes}}
	require.Positive(t, f.BuildStatus("node1").Moves.WaitingCount)
}

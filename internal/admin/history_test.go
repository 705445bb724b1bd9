package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestMapWitnessesAreTheOldestNodesAndSpanZones(t *testing.T) {
	m, tickCounts := &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{}}, map[cluster.NodeID]int64{}
	for id := range cluster.NodeID(100) {
		m.Nodes[id], tickCounts[id] = &cluster.Node{Zone: fmt.Sprint(int(id) / 10)}, 1000-int64(id)
	}
	require.Equal(t, []cluster.NodeID{0, 1, 2, 10, 20, 30, 40, 50}, selectMapWitnesses(m, tickCounts))
}

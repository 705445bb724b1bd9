package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

func TestSlowNodeIsDistinguishedFromSlowLink(t *testing.T) {
	f := newFixture(4, 1)
	slowDisk := transport.SlowNode{Measured: transport.Delays{LogSync: 300 * time.Millisecond}, Usual: transport.Delays{LogSync: 2 * time.Millisecond}}
	f.Reports[1].SlowNodes = map[cluster.NodeID]transport.SlowNode{3: slowDisk, 4: {}}
	f.Reports[2].SlowNodes = map[cluster.NodeID]transport.SlowNode{3: slowDisk}
	status := f.BuildStatus("node1")
	require.True(t, status.IsHealed)
	require.Len(t, status.Problems, 2)
	require.Equal(t, "node3 is slow for node1, node2: a log sync took 300ms, against 2ms for other nodes.", status.Problems[0].Message)
	require.Equal(t, "node4 is slow only for node1: a probe failed.", status.Problems[1].Message)
	require.True(t, status.Nodes[2].IsSlow)
	require.False(t, status.Nodes[3].IsSlow)
}

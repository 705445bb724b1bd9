package fragments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestResponseProvesNoOrphanToAMapThatLacksAChild(t *testing.T) {
	m, response := &cluster.Map{Shards: []*cluster.Placement{{}}}, &StripesResponse{CanProveOrphans: true}
	require.True(t, response.ProvesOrphans(m, 0))
	response.Range = cluster.PositionRange{Last: 99}
	require.False(t, response.ProvesOrphans(m, 0))
	child := &cluster.Placement{StartPosition: 100, Split: &cluster.Split{Phase: cluster.SplitPending}}
	m.Shards[0].Children, m.Shards = []cluster.GroupID{1}, append(m.Shards, child)
	require.False(t, response.ProvesOrphans(m, 0))
	child.Split.Phase = cluster.SplitFinished
	require.True(t, response.ProvesOrphans(m, 0))
	response.CanProveOrphans = false
	require.False(t, response.ProvesOrphans(m, 0))
}

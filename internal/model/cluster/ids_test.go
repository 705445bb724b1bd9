package cluster

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/kavrel/kavrel/internal/testutil/testseed"
)

func TestReplicaIDKeepsNodeAndGeneration(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		node := NewNodeID(rapid.Uint64().Draw(t, "randomBits"))
		generation := rapid.Uint32Range(0, 1<<generationBits-1).Draw(t, "generation")
		replica := NewReplicaID(node, generation)
		require.NotZero(t, node)
		require.Equal(t, node, replica.Node())
		require.Equal(t, generation, replica.Generation())
		require.LessOrEqual(t, uint64(replica), uint64(math.MaxInt64), "Raft reserves the highest IDs")
	})
	require.Panics(t, func() { NewReplicaID(1, 1<<generationBits) })
}

func TestIDsAreFormattedForOperators(t *testing.T) {
	require.Equal(t, "00000000ff.7", NewReplicaID(255, 7).String())
	require.Equal(t, "control", ControlGroup.String())
	require.Equal(t, "12", GroupID(12).String())
}

package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestLearnerFillsAVacancyBeforeItReplacesAVoter(t *testing.T) {
	current := cluster.NewMembership([]cluster.NodeID{1, 2})
	current.Learners = []cluster.ReplicaID{cluster.NewReplicaID(3, 1), cluster.NewReplicaID(4, 1)}
	next, hasStep := transition{
		current: current, placement: &cluster.Placement{Nodes: []cluster.NodeID{2, 3, 4}},
		clusterMap: &cluster.Map{Nodes: map[cluster.NodeID]*cluster.Node{1: {}, 2: {}, 3: {}, 4: {}}},
		caughtUp:   current.Learners[:1], areComplete: func(...cluster.ReplicaID) bool { return true },
	}.planStep()
	require.True(t, hasStep)
	require.Equal(t, cluster.NewMembership([]cluster.NodeID{1, 2, 3}).Voters, next.Voters)
}

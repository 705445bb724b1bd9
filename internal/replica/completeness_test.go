package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestRequiredIndexEndsWithItsMembershipOrAnOutage(t *testing.T) {
	replicas := cluster.NewMembership([]cluster.NodeID{1, 2}).Voters
	complete := Report{IsComplete: true, RequiredIndex: 7, Membership: cluster.Membership{Generation: 2}}
	var check completenessCheck
	check.setGeneration(2)
	require.True(t, check.checkReports([]Report{complete, complete}, replicas))
	require.False(t, check.checkReports([]Report{complete, {}}, replicas))
	check.setGeneration(2)
	require.Equal(t, map[cluster.ReplicaID]uint64{replicas[0]: 7, replicas[1]: 0}, check.requiredIndexes)
	check.setGeneration(3)
	require.Empty(t, check.requiredIndexes)
	require.False(t, check.checkReports([]Report{complete, complete}, replicas))
}

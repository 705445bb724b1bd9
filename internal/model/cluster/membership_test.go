package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuorumNeedsAMajorityOfEachVoterSet(t *testing.T) {
	simple := Membership{Voters: []ReplicaID{1, 2, 3}, Learners: []ReplicaID{8}, Retiring: []ReplicaID{9}}
	joint := Membership{Voters: []ReplicaID{1, 2, 4}, OutgoingVoters: []ReplicaID{1, 2, 3}}
	for name, test := range map[string]struct {
		membership Membership
		replicas   []ReplicaID
		expected   bool
	}{
		"majority":           {simple, []ReplicaID{3, 1}, true},
		"repeated voter":     {simple, []ReplicaID{1, 1}, false},
		"non-voters":         {simple, []ReplicaID{1, 8, 9}, false},
		"half":               {Membership{Voters: []ReplicaID{1, 2}}, []ReplicaID{1}, false},
		"no voters":          {Membership{}, []ReplicaID{1}, false},
		"joint, shared":      {joint, []ReplicaID{1, 2}, true},
		"joint, both":        {joint, []ReplicaID{1, 3, 4}, true},
		"joint, only new":    {joint, []ReplicaID{1, 4}, false},
		"joint, only old":    {joint, []ReplicaID{1, 3}, false},
		"earlier generation": {NewMembership([]NodeID{1}), []ReplicaID{NewReplicaID(1, 0)}, false},
	} {
		require.Equal(t, test.expected, test.membership.HasQuorum(test.replicas), name)
	}
}

func TestMembersAreListedOnceByRole(t *testing.T) {
	kept, added, outgoing := NewReplicaID(1, 1), NewReplicaID(2, 3), NewReplicaID(3, 1)
	learner, retiring := NewReplicaID(4, 4), NewReplicaID(5, 1)
	membership := Membership{
		Voters: []ReplicaID{kept, added}, OutgoingVoters: []ReplicaID{kept, outgoing},
		Learners: []ReplicaID{learner}, Retiring: []ReplicaID{retiring},
	}
	require.Equal(t, []ReplicaID{kept, added, outgoing, learner, retiring}, membership.ListMembers())
	require.Equal(t, []ReplicaID{kept, added, outgoing, learner}, membership.ListBodyTargets())
	require.True(t, membership.IsVoter(outgoing))
	require.False(t, membership.IsVoter(learner))
	require.Equal(t, retiring, membership.FindMember(5))
	require.Zero(t, membership.FindMember(6))
}

package multiraft

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// The former leader has the longest log and may not campaign. The remaining voter of the old set still needs its vote.
func TestVotersElectALeaderAfterMissingTheCommitOfAMembershipChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 4, 3, cluster.Version3)
		const addedIndex = 3
		added := cluster.NewReplicaID(c.Endpoints[addedIndex].Node(), 2)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{added} }))
		c.readValues(addedIndex)
		leaderIndex := c.waitForLeader()
		leader, keptIndex, lostIndex := c.getGroup(leaderIndex), (leaderIndex+1)%3, (leaderIndex+2)%3
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
			next.OutgoingVoters, next.Learners = next.Voters, nil
			next.Voters = []cluster.ReplicaID{c.getGroup(keptIndex).replica, c.getGroup(lostIndex).replica, added}
		}))
		c.write("acknowledged")
		time.Sleep(time.Second)

		// The change takes three round trips of 2 ms. This entry follows it in the leader's log, and reaches no other.
		time.AfterFunc(5500*time.Microsecond, func() { _, _ = leader.Propose(context.Background(), []byte("unacknowledged")) })
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
			next.OutgoingVoters, next.Retiring = nil, []cluster.ReplicaID{leader.replica}
		}))
		for _, index := range []int{keptIndex, lostIndex, addedIndex} {
			c.crashNode(index)
		}
		for _, index := range []int{keptIndex, addedIndex} {
			c.startNode(index)
			require.True(t, c.getGroup(index).GetStatus().Membership.IsJoint())
		}
		c.write("later")
		require.Equal(t, []string{"acknowledged", "later"}, c.readValues(addedIndex))
	})
}

package multiraft

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueNewVoterCannotConfirmOneThatWasDownWhenItJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 4, 3, cluster.Version3)
		c.waitForRegistrations()
		c.crashNode(1)
		added := cluster.NewReplicaID(c.Endpoints[3].Node(), 2)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{added} }))
		c.readValues(3)
		leaderIndex := c.waitForLeader()
		outgoing := c.getGroup(2 - leaderIndex).replica
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
			next.OutgoingVoters, next.Learners, next.Retiring = next.Voters, nil, []cluster.ReplicaID{outgoing}
			next.Voters = append(slices.DeleteFunc(slices.Clone(next.Voters), func(id cluster.ReplicaID) bool { return id == outgoing }), added)
		}))
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
		c.waitForRegistrations()
		c.crashNode(leaderIndex)
		c.startNode(1)
		time.Sleep(20 * time.Second)
		var violation error
		if c.findLeader() < 0 {
			violation = errors.New("two of three voters have run for 20 s without a leader")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// replaceVoterBesideAbsentOne makes node 3 a voter in place of the follower, while node 1 is down. It then crashes both other old voters.
func (c *testCluster) replaceVoterBesideAbsentOne() {
	added := cluster.NewReplicaID(c.Endpoints[3].Node(), 2)
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{added} }))
	c.readValues(3)
	leaderIndex := c.waitForLeader()
	outgoing := c.getGroup(2 - leaderIndex).replica
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) {
		next.OutgoingVoters, next.Learners, next.Retiring = next.Voters, nil, []cluster.ReplicaID{outgoing}
		next.Voters = append(slices.DeleteFunc(slices.Clone(next.Voters), func(id cluster.ReplicaID) bool { return id == outgoing }), added)
	}))
	require.NoError(c.t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
	clusterMap := *c.Maps.GetMap()
	placement := &cluster.Placement{Nodes: []cluster.NodeID{c.Endpoints[leaderIndex].Node(), c.Endpoints[1].Node(), added.Node()}}
	clusterMap.Shards = slices.Repeat([]*cluster.Placement{placement}, int(testGroup)+1)
	c.Maps.SetMap(&clusterMap)
	c.write("after the move")
	time.Sleep(10 * time.Second)
	c.crashNode(0)
	c.crashNode(2)
}

func TestNewVoterConfirmsOneThatWasDownWhenItJoined(t *testing.T) {
	for _, isStopClean := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 6, 3)
			c.waitForRegistrations()
			if isStopClean {
				require.NoError(t, c.stopNode(1))
			} else {
				c.crashNode(1)
			}
			c.replaceVoterBesideAbsentOne()
			c.startNode(1)
			c.waitForLeader()
			require.Equal(t, []string{"after the move"}, c.readValues(1))
		})
	}
}

// Node 1 has had a later lineage on a second runtime directory, which only the old voters have recorded.
func TestNewVoterInheritsTheRecordThatExposesAnOldMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		c.waitForRegistrations()
		c.crashNode(1)
		restored := c.nodes[1]
		image, runtime := c.captureImage(1), restored.runtime
		restored.runtime = vfs.NewMem()
		c.startNode(1)
		c.readValues(1)
		c.crashNode(1)
		c.replaceVoterBesideAbsentOne()
		restored.disk, restored.runtime = image, runtime
		c.startNode(1)
		c.requireNoLeader(20 * time.Second)
	})
}

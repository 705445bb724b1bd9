package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const movedNodeIndex = 3

// moveAndRestoreVoters moves the group from nodes 0 to 2 to movedNodeIndex, whose log then has a high term and is
// truncated. It leaves all nodes crashed, and the first restoredCount of them with their disks from before the move.
func moveAndRestoreVoters(t *testing.T, restoredCount int) *testCluster {
	c := newTestCluster(t, 4, 3)
	c.write("old")
	c.waitForRegistrations()
	c.crashNodes(0, 1, 2)
	images := []*vfs.MemFS{c.captureImage(0), c.captureImage(1), c.captureImage(2)}
	c.startNodes(0, 1, 2)
	added := []cluster.ReplicaID{cluster.NewReplicaID(c.Endpoints[movedNodeIndex].Node(), 2)}
	require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = added }))
	c.readValues(movedNodeIndex)
	require.NoError(t, c.changeMembership(func(next *cluster.Membership) {
		next.OutgoingVoters, next.Retiring, next.Voters, next.Learners = next.Voters, next.Voters, added, nil
	}))
	c.waitUntil("the added voter leads", func() bool {
		c.getGroup(c.waitForLeader()).TransferLeadership(added[0])
		return c.findLeader() == movedNodeIndex
	})
	require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.OutgoingVoters = nil }))
	require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Retiring = nil }))
	c.waitUntil("the earlier voters are destroyed", func() bool { return c.getGroup(0) == nil && c.getGroup(1) == nil && c.getGroup(2) == nil })
	c.waitForRegistrations()
	for range 10 {
		c.crashNode(movedNodeIndex)
		c.startNode(movedNodeIndex)
		c.write(slices.Repeat([]string{"moved"}, 10)...)
		// crashNode copies the disk before it closes the host, so a sync in between would look like a restore.
		synctest.Wait()
	}
	c.crashNodes(0, 1, 2, movedNodeIndex)
	for index, image := range images[:restoredCount] {
		*c.nodes[index] = testNode{disk: image, runtime: vfs.NewMem()}
	}
	return c
}

// addLearnerOnFirstNode starts movedNodeIndex, which then addresses a later replica on node 0.
func (c *testCluster) addLearnerOnFirstNode() (learner cluster.ReplicaID) {
	c.startNode(movedNodeIndex)
	c.waitUntil("the moved group has a leader", func() bool { return c.readIndex(movedNodeIndex) == nil })
	group := c.getGroup(movedNodeIndex)
	next := group.GetStatus().Membership
	next.Generation++
	next.Learners = []cluster.ReplicaID{cluster.NewReplicaID(c.Endpoints[0].Node(), next.Generation)}
	require.NoError(c.t, group.ChangeMembership(c.t.Context(), next))
	time.Sleep(time.Minute)
	return next.Learners[0]
}

func TestRestoredVotersKeepTheirWritesUntilARecovery(t *testing.T) {
	for _, hasQuorum := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := moveAndRestoreVoters(t, 3)
			c.startNodes(0, 1, 2)
			c.write("restored")
			c.readValues(0)
			c.crashNode(2)
			if !hasQuorum {
				c.crashNode(1)
				time.Sleep(time.Minute)
			}
			c.addLearnerOnFirstNode()
			require.EqualValues(t, 1, c.getGroup(0).replica.Generation(), "the restored replica was destroyed")
			if c.startNode(2); !hasQuorum {
				c.startNode(1)
			}
			c.requireDivergence()

			moved := c.getGroup(movedNodeIndex)
			floor := RecoveryFloor{Generation: moved.GetStatus().Membership.Generation, Term: getHardState(c, movedNodeIndex).Term}
			require.NoError(t, c.getGroup(0).ForceMembership(t.Context(), []cluster.ReplicaID{c.getGroup(0).replica}, floor))
			c.waitUntil("the other replicas are destroyed", func() bool { return c.getGroup(1) == nil && c.getGroup(2) == nil && c.getGroup(movedNodeIndex) == nil })
			require.Equal(t, []string{"old", "restored"}, c.readValues(0))
		})
	}
}

func TestOneRestoredVoterOfAnEarlierMembershipIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := moveAndRestoreVoters(t, 1)
		c.startNodes(0, 1)
		learner := c.addLearnerOnFirstNode()
		require.Equal(t, learner, c.getGroup(0).replica)
		require.Len(t, c.readValues(0), 101)
	})
}

func TestAppendFromOutsideTheMembershipIsCompared(t *testing.T) {
	runOnSettledCluster(t, 3, func(t *testing.T, c *testCluster) {
		group := c.getGroup(0)
		isForeign, err := callInGroup(t.Context(), group, func() bool {
			last := group.storage.state.Last
			digest := group.storage.computeEntryDigest(last.Index)
			digest[len(digest)-1]++
			return group.isForeignAppend(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(cluster.NewReplicaID(99, 2))), Term: new(group.storage.state.Term), Index: &last.Index, Context: digest,
			})
		})
		require.NoError(t, err)
		require.True(t, isForeign)
	})
}

func TestDigestOfAnEmptyEntryCoversTheLastData(t *testing.T) {
	computeDigest := func(data string) []byte {
		log := &storage{}
		log.append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: []byte(data)}, {Term: new(uint64(2)), Index: new(uint64(2))}})
		return log.computeEntryDigest(2)
	}
	require.Equal(t, computeDigest("first"), computeDigest("first"))
	require.NotEqual(t, computeDigest("first"), computeDigest("second"))
}

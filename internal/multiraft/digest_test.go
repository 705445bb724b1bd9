package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func (c *testCluster) waitForSum(index int) (sum uint64) {
	c.t.Helper()
	c.readValues(index)
	c.waitUntil("the replica has a digest", func() bool {
		var err error
		sum, err = ReadSum(c.nodes[index].store, testGroup)
		return err == nil
	})
	return sum
}

func (c *testCluster) hasWrongRows(index int) bool {
	_, err := c.getGroup(index).CheckRows(c.t.Context())
	require.NoError(c.t, err)
	return c.getGroup(index).GetStatus().HasWrongRows
}

func (c *testCluster) requireEqualDigests() {
	c.t.Helper()
	for index := range c.nodes {
		require.Equal(c.t, c.waitForSum(0), c.waitForSum(index))
		require.False(c.t, c.hasWrongRows(index))
	}
}

func (c *testCluster) writeForeignRow(index int) {
	require.NoError(c.t, c.nodes[index].store.Set(metastore.SpaceState.MakeGroupKey(testGroup, 0xff), nil, pebble.Sync))
}

func TestFirstSumDelaysNoWriteAndOutlastsACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 3, 3, cluster.Version3)
		c.write(makeValues(80, sumStepBytes/4)...)
		leader := c.waitForLeader()
		_, err := ReadSum(c.nodes[leader].store, testGroup)
		require.ErrorIs(t, err, ErrNoDigest)

		c.setClusterVersion(cluster.Version4)
		time.Sleep(sumPause)
		c.write("during", "the", "sum")
		_, err = ReadSum(c.nodes[leader].store, testGroup)
		require.ErrorIs(t, err, ErrNoDigest, "the writes have waited for the sum")
		c.crashNode((leader + 1) % 3)
		c.startNode((leader + 1) % 3)
		c.requireEqualDigests()
		c.write("after")
		c.requireEqualDigests()
	})
}

func TestSnapshotBringsItsDigest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 3, 3, cluster.Version4)
		follower := (c.waitForLeader() + 1) % 3
		c.waitForSum(follower)
		c.writeForeignRow(follower)
		require.True(t, c.hasWrongRows(follower))
		c.crashNode(follower)
		c.write(makeValues(600, 10)...)
		c.startNode(follower)
		require.True(t, c.getGroup(follower).GetStatus().HasWrongRows)
		c.requireEqualDigests()
		c.write("after")
		c.requireEqualDigests()
	})
}

func TestLeaderWithWrongRowsSendsNoSnapshotUntilTheyAreAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 3, 3, cluster.Version4)
		leader := c.waitForLeader()
		follower := (leader + 1) % 3
		c.waitForSum(leader)
		c.crashNode(follower)
		c.writeForeignRow(leader)
		c.write(makeValues(600, 10)...)
		c.startNode(follower)
		time.Sleep(time.Minute)
		require.True(t, c.getGroup(leader).GetStatus().HasWrongRows)
		require.Less(t, c.getGroup(follower).GetStatus().AppliedIndex, uint64(600))

		require.NoError(t, c.getGroup(leader).AcceptRows(t.Context()))
		require.Equal(t, c.waitForSum(leader), c.waitForSum(follower))
		require.False(t, c.hasWrongRows(follower))
	})
}

func TestReceiverRefusesRowsThatDifferFromTheirSum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOfVersion(t, 3, 3, cluster.Version4)
		c.write("value")
		leader := c.waitForLeader()
		sender, receiver := c.getGroup(leader), c.getGroup((leader+1)%3)
		status := sender.GetStatus()
		page := snapshotPage{
			Group: testGroup, From: sender.replica, To: receiver.replica, Term: status.Term, Membership: status.Membership,
			Entry: EntryID{Term: status.Term, Index: 100}, IsLast: true, Sum: new(c.waitForSum(leader)),
		}
		require.ErrorContains(t, sender.sendSnapshotPage(page, buffer.Copy(appendField(appendField(nil, []byte("key")), nil))), ErrWrongRows.Error())
		require.Equal(t, []string{"value"}, c.readValues((leader+1)%3))
	})
}

package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestLaggingFollowerInstallsSnapshotOfSeveralPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.write("first")
		follower := (c.waitForLeader() + 1) % 3
		c.crashNode(follower)
		values := makeValues(600, 3*snapshotPageSize/600)
		c.write(values...)
		c.startNode(follower)
		expected := append([]string{"first"}, values...)
		require.Equal(t, expected, c.readValues(follower))
		snapshotIndex, err := GetSnapshotIndex(c.nodes[follower].store, testGroup)
		require.NoError(t, err)
		require.Greater(t, snapshotIndex, uint64(600))
		c.crashNode(follower)
		c.startNode(follower)
		require.Equal(t, expected, c.readValues(follower))
	})
}

func TestSnapshotOfANewReplicaFlushesNoMemtable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		c.write("before")
		learner := cluster.NewReplicaID(c.Endpoints[3].Node(), 2)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{learner} }))
		require.Equal(t, []string{"before"}, c.readValues(3))
		synctest.Wait()
		metrics := c.nodes[3].store.Metrics()
		require.Equal(t, uint64(1), metrics.Ingest.Count)
		require.Zero(t, metrics.Flush.Count)
	})
}

func TestPowerLossAfterTheIngestionKeepsTheSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		follower := (c.waitForLeader() + 1) % 3
		node := c.nodes[follower]
		c.crashNode(follower)
		values := makeValues(600, 10)
		c.write(values...)
		images := make(chan *vfs.MemFS, 1)
		node.onLoad = func(reader pebble.Reader) {
			if index, err := GetSnapshotIndex(reader, testGroup); err == nil && index > 1 {
				images <- c.captureImage(follower)
			}
		}
		c.startNode(follower)
		require.Equal(t, values, c.readValues(follower))
		expectedIndex, err := GetSnapshotIndex(node.store, testGroup)
		require.NoError(t, err)
		c.crashNode(follower)

		node.disk, node.onLoad = <-images, nil
		require.True(t, hasInstallRow(t, c.captureImage(follower)), "the image must be from between the two steps")
		c.Network.Isolate(transporttest.GetHostName(follower))
		c.startNode(follower)
		require.Equal(t, expectedIndex, c.getGroup(follower).GetStatus().AppliedIndex)

		c.Network.Heal()
		c.write("after")
		require.Equal(t, append(values, "after"), c.readValues(follower))
		require.False(t, hasInstallRow(t, c.captureImage(follower)), "a later start must not repeat the installation")
	})
}

func hasInstallRow(t *testing.T, image *vfs.MemFS) bool {
	store := openTestStore(t, image)
	isFound, err := metastore.GetRow(store, makeRowKey(testGroup, rowInstall), nil)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	return isFound
}

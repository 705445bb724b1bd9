package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/buffer"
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
	for size, ingestionCount := range map[int]uint64{10: 0, maxBatchSnapshotBytes: 1} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 4, 3)
			values := makeValues(1, size)
			c.write(values...)
			learner := cluster.NewReplicaID(c.Endpoints[3].Node(), 2)
			require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{learner} }))
			require.Equal(t, values, c.readValues(3))
			synctest.Wait()
			metrics := c.nodes[3].store.Metrics()
			require.Equal(t, ingestionCount, metrics.Ingest.Count)
			require.Zero(t, metrics.Flush.Count)

			time.Sleep(time.Second)
			snapshotIndex := c.getGroup(3).GetStatus().SnapshotIndex
			c.crashNode(3)
			c.startNode(3)
			require.Equal(t, snapshotIndex, c.getGroup(3).GetStatus().SnapshotIndex, "the acknowledged snapshot is durable")
			require.Equal(t, values, c.readValues(3))
		})
	}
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

func TestFailedSnapshotPageEndsItsTransferAtTheNextPage(t *testing.T) {
	for _, isLast := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			c.write("first")
			leaderIndex := c.waitForLeader()
			leader, follower := c.getGroup(leaderIndex), c.getGroup((leaderIndex+1)%3)
			page := snapshotPage{Group: testGroup, From: leader.replica, To: follower.replica, Term: 1, Membership: leader.GetStatus().Membership, TransferID: 1}
			truncatedRow := appendField(nil, []byte("key"))[:2]
			require.NoError(t, leader.sendSnapshotPage(page, buffer.Copy(truncatedRow)))

			page.Sequence, page.IsLast = 1, isLast
			validRow := appendField(appendField(nil, []byte("key")), []byte("value"))
			require.ErrorContains(t, leader.sendSnapshotPage(page, buffer.Copy(validRow)), "snapshot field of 3 bytes exceeds the remaining")
			hasFiles, err := follower.host.DiscardAbandonedSnapshots()
			require.NoError(t, err)
			require.False(t, hasFiles)
			require.Equal(t, []string{"first"}, c.readValues((leaderIndex+1)%3))
		})
	}
}

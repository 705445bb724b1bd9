package multiraft

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// readPositionsWithoutInstallTable removes the ingested table with the installRow from image, and salvages the rest.
func readPositionsWithoutInstallTable(t *testing.T, image *vfs.MemFS, levels [][]pebble.SSTableInfo) QuarantinedReplica {
	key := makeRowKey(testGroup, rowInstall)
	tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return !slices.Equal(table.Smallest.UserKey, key) || !slices.Equal(table.Largest.UserKey, key)
	})
	require.Len(t, tables, 1)
	require.NoError(t, image.Remove("metadata/"+tables[0].FileNum.String()+".sst"))

	destination := openTestStore(t, vfs.NewMem())
	defer destination.Close()
	result, err := metastore.Salvage(metastore.Config{FileSystem: image, Directory: "metadata", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, destination)
	require.NoError(t, err)
	record := QuarantinedReplica{Group: testGroup, Unreadable: result.Unreadable.Intersect(metastore.ListReplicaPrefixes(testGroup)...)}
	require.NoError(t, record.readPositions(destination))
	return record
}

func TestQuarantineFileHasNoStaleAppliedIndexAfterTheLossOfTheInstallRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 3)
		c.setClusterVersion(cluster.Version3)
		follower := (c.waitForLeader() + 1) % 3
		c.crashNode(follower)
		c.write(makeValues(600, 10)...)
		images := make(chan *vfs.MemFS, 1)
		var levels [][]pebble.SSTableInfo
		c.nodes[follower].onLoad = func(reader pebble.Reader) {
			if index, err := GetSnapshotIndex(reader, testGroup); err == nil && index > 1 {
				levels, _ = c.nodes[follower].store.SSTables()
				images <- c.captureImage(follower)
			}
		}
		c.startNode(follower)
		c.readValues(follower)

		image := <-images
		record := readPositionsWithoutInstallTable(t, image, levels)
		require.Zero(t, record.Membership.Generation, "the applied index %d precedes the state, so it must count as unknown", record.AppliedIndex)
		require.Equal(t, record.Last.Index, record.AppliedIndex, "no entry may be replayed on the newer state")

		c.write("after")
		c.readValues(follower)
		require.NoError(t, c.nodes[follower].host.syncMetadata())
		record = readPositionsWithoutInstallTable(t, c.captureImage(follower), levels)
		require.NotZero(t, record.Membership.Generation, "a finished installation leaves the applied index known")
	})
}

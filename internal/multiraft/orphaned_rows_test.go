package multiraft

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

const orphanNodeIndex = 3

// ingestedValue makes a snapshot too large for a batch.
var ingestedValue = strings.Repeat("b", maxBatchSnapshotBytes)

// newClusterWithOrphanedSnapshot stops the node at orphanNodeIndex after it has ingested ingestedValue, and zeroes
// its write-ahead log from the creation of its replica on. It also returns the path of the table with the state.
func newClusterWithOrphanedSnapshot(t *testing.T) (c *testCluster, stateTablePath string) {
	c = newTestCluster(t, 4, 3)
	c.write(ingestedValue)
	node := c.nodes[orphanNodeIndex]
	names, err := node.disk.List("metadata")
	require.NoError(t, err)
	logPath := "metadata/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })]
	synctest.Wait()
	content, err := node.disk.UnsafeGetFileDataBuffer(logPath)
	require.NoError(t, err)
	keptSize := len(bytes.TrimRight(content, "\x00"))

	learner := cluster.NewReplicaID(c.Endpoints[orphanNodeIndex].Node(), 2)
	require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = []cluster.ReplicaID{learner} }))
	require.Equal(t, []string{ingestedValue}, c.readValues(orphanNodeIndex))
	levels, err := node.store.SSTables(pebble.WithKeyRangeFilter([]byte{byte(metastore.SpaceState)}, []byte{byte(metastore.SpaceState) + 1}))
	require.NoError(t, err)
	tables := slices.Concat(levels...)
	require.Len(t, tables, 1)
	c.crashNode(orphanNodeIndex)
	content, err = node.disk.UnsafeGetFileDataBuffer(logPath)
	require.NoError(t, err)
	clear(content[keptSize:])
	// CrashClone copies the synced content, which is a separate buffer.
	file, err := node.disk.OpenReadWrite(logPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Sync(), file.Close()))
	require.True(t, hasInstallRow(t, c.captureImage(orphanNodeIndex)))
	return c, "metadata/" + tables[0].FileNum.String() + ".sst"
}

func TestSalvageLeavesNoPartOfAnOrphanedSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, stateTablePath := newClusterWithOrphanedSnapshot(t)
		node, salvagedDisk := c.nodes[orphanNodeIndex], vfs.NewCrashableMem()
		require.NoError(t, node.disk.Remove(stateTablePath))
		destination := openTestStore(t, salvagedDisk)
		result, err := metastore.Salvage(metastore.Config{FileSystem: node.disk, Directory: "metadata", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, destination)
		require.NoError(t, err)
		_, err = QuarantineDamagedReplicas(destination, c.Endpoints[orphanNodeIndex].Node(), result)
		require.NoError(t, err)
		require.NoError(t, destination.Flush())
		require.NoError(t, destination.Close())
		node.disk = salvagedDisk
		isInstallPending := hasInstallRow(t, c.captureImage(orphanNodeIndex))

		c.startNode(orphanNodeIndex)
		c.write("after")
		require.Equal(t, []string{ingestedValue, "after"}, c.readValues(orphanNodeIndex))
		require.False(t, isInstallPending, "SaveFormerReplicas would save the incomplete state as intact")
	})
}

func TestBootstrapDoesNotMergeItsStateWithAnOrphanedSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newClusterWithOrphanedSnapshot(t)
		c.Network.Isolate(transporttest.GetHostName(orphanNodeIndex))
		c.startNode(orphanNodeIndex)
		node, membership := c.nodes[orphanNodeIndex], cluster.NewMembership([]cluster.NodeID{c.Endpoints[0].Node(), c.Endpoints[orphanNodeIndex].Node()})
		require.NoError(t, node.host.Bootstrap(testGroup, membership, func(batch *pebble.Batch) error {
			return batch.Set(metastore.SpaceState.MakeGroupKey(testGroup, 0), []byte("initial"), nil)
		}))
		time.Sleep(time.Second)
		require.Equal(t, []string{"initial"}, listStateValues(t, node.store))
		require.Equal(t, uint64(1), c.getGroup(orphanNodeIndex).GetStatus().AppliedIndex)
	})
}

func TestStartDeletesAnOrphanedSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := newClusterWithOrphanedSnapshot(t)
		require.NoError(t, c.changeMembership(func(next *cluster.Membership) { next.Learners = nil }))
		c.startNode(orphanNodeIndex)
		time.Sleep(10 * time.Minute)
		node := c.nodes[orphanNodeIndex]
		require.Nil(t, node.host.GetGroup(testGroup))
		require.Empty(t, listStateValues(t, node.store))
	})
}

// A crash during RestoreQuarantinedReplica leaves state rows without a replica.
func TestNewReplicaDeletesOrphanedStateAndKeepsTheTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4, 3)
		node := c.nodes[orphanNodeIndex]
		require.NoError(t, setRow(node.store, testGroup, rowTombstone, uint32(4)))
		require.NoError(t, node.store.Set(metastore.SpaceState.MakeGroupKey(testGroup, 0), []byte("restored"), pebble.Sync))
		require.NoError(t, node.host.createReplica(testGroup, cluster.NewReplicaID(c.Endpoints[orphanNodeIndex].Node(), 5), nil))
		require.Empty(t, listStateValues(t, node.store))
		var destroyedGeneration uint32
		_, err := metastore.GetRow(node.store, makeRowKey(testGroup, rowTombstone), &destroyedGeneration)
		require.NoError(t, err)
		require.Equal(t, uint32(4), destroyedGeneration)
	})
}

func listStateValues(t *testing.T, store *metastore.Store) (values []string) {
	require.NoError(t, metastore.ScanPrefix(store, metastore.SpaceState.MakeGroupKey(testGroup), func(_, value []byte) error {
		values = append(values, string(value))
		return nil
	}))
	return values
}

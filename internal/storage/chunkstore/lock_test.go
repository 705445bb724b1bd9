package chunkstore

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// openWithNewMetadata opens a store that adopts the empty disks of any other store of these tests.
func openWithNewMetadata(t *testing.T, node cluster.NodeID, directories ...string) (*Store, error) {
	logger := slog.New(slog.DiscardHandler)
	metadata, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, metadata.Close()) })
	store, err := Open(Config{FileSystem: disk.OS{}, Directories: directories, Node: node, NodeName: "host", Metadata: metadata, Logger: logger})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, store.Close()) })
	}
	return store, err
}

func TestSecondStoreDoesNotAdoptADirectoryThatIsInUse(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	first, err := openWithNewMetadata(t, 1, directory)
	require.NoError(t, err)
	_, err = openWithNewMetadata(t, 2, directory)
	require.ErrorContains(t, err, "another kavrel server")
	found, err := first.volumes[0].readLabel()
	require.NoError(t, err)
	require.EqualValues(t, 1, found.Node)

	require.NoError(t, first.Close())
	_, err = openWithNewMetadata(t, 2, directory)
	require.NoError(t, err)
}

func TestDrainedOrFailedDiskKeepsNoLockThatPreventsUnmounting(t *testing.T) {
	drained, failed := t.TempDir(), t.TempDir()
	store, err := openWithNewMetadata(t, 1, drained, failed, t.TempDir())
	require.NoError(t, err)
	waitForLockState := func(index int, isExpected bool) {
		require.Eventually(t, func() bool { return store.volumes[index].device.isBound() == isExpected }, time.Minute, 10*time.Millisecond)
	}
	foreignLabel, err := label{Version: formatVersion, Disk: 7, Node: 7, NodeName: "other"}.encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(failed, labelName), foreignLabel, 0o600))
	require.NoError(t, store.DrainDisk(t.Context(), drained))
	waitForLockState(0, false)
	require.NoError(t, store.CancelDrain(drained))
	waitForLockState(0, true)
	waitForLockState(1, false)
}

package metastore

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Pebble's statistics job estimates how much a range deletion covers, and repeats that for as long as it fails.
func TestCorruptIndexUnderARangeDeletionIsReportedWithoutARead(t *testing.T) {
	config := Config{FileSystem: vfs.Default, Directory: t.TempDir(), MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	store, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, store.Flush())
	require.NoError(t, store.Set(SpaceState.MakeGroupKey(1, 1), nil, pebble.Sync))
	require.NoError(t, store.Set(SpaceState.MakeGroupKey(3, 1), nil, pebble.Sync))
	require.NoError(t, store.Compact(t.Context(), SpaceState.MakeGroupKey(1), SpaceState.MakeGroupKey(4), false))
	require.NoError(t, store.DeleteRange(SpaceState.MakeGroupKey(1), SpaceState.MakeGroupKey(2), pebble.Sync))
	require.NoError(t, store.Flush())
	require.NoError(t, store.Close())

	paths, err := filepath.Glob(filepath.Join(config.Directory, "*.sst"))
	require.NoError(t, err)
	path := paths[len(paths)-2]
	table, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := sstable.NewMemReader(table, store.Options.MakeReaderOptions())
	require.NoError(t, err)
	layout, err := reader.Layout()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	table[layout.Index[0].Offset] ^= 0xff
	require.NoError(t, os.WriteFile(path, table, 0o600))

	store, err = Open(config)
	require.NoError(t, err)
	defer store.Close()
	select {
	case err := <-store.WatchCorruption():
		require.ErrorIs(t, err, ErrCorrupt)
	case <-time.After(time.Minute):
		t.Fatal("no corruption was reported within a minute")
	}
}

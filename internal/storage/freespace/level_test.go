package freespace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestBallastCountsAsUsableSpaceForTheLevel(t *testing.T) {
	for ballastBytes, expectedLevel := range map[int64]Level{0: LevelCritical, BallastFileBytes: LevelNormal} {
		guard := newGuardWithBallast(t, &smallVolume{FS: vfs.NewMem(), freeBytes: 3 << 20}, ballastBytes/BallastFileBytes)
		store, err := metastore.Open(metastore.Config{
			FileSystem: vfs.NewMem(), MemoryBytes: 64 << 20, MaxMemtableBytes: guard.GetMaxMemtableBytes(), Logger: guard.config.Logger,
		})
		require.NoError(t, err)
		require.NoError(t, guard.checkVolume(store))
		require.Equal(t, expectedLevel, guard.GetStatus().Level, "%d bytes of ballast", ballastBytes)
		require.NoError(t, store.Close())
	}
}

package freespace

import (
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/metastore"
)

func newGuardWithBallast(t *testing.T, fileSystem vfs.FS, fileCount int64) *Guard {
	guard := NewGuard(Config{FileSystem: fileSystem, DataDirectory: "data", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, guard.ballast.resize(fileCount*BallastFileBytes, maxBallastBytes))
	return guard
}

func TestDeferrableWritesLeaveBallastForTheLogAndDoNotSpin(t *testing.T) {
	for _, category := range []vfs.DiskWriteCategory{categoryCompaction, CategorySnapshot} {
		synctest.Test(t, func(t *testing.T) {
			guard, startTime := newGuardWithBallast(t, vfs.NewMem(), 8), time.Now()
			require.ErrorIs(t, guard.runWithBallast(category, func() error { return syscall.ENOSPC }), syscall.ENOSPC)
			require.Equal(t, failureDelay, time.Since(startTime))
			require.EqualValues(t, 2*BallastFileBytes, NewGuard(guard.config).ballast.getBytes())
		})
	}
}

// categoryRecorder records the category of each file that is created.
type categoryRecorder struct {
	vfs.FS
	categories *sync.Map
}

func (r categoryRecorder) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	r.categories.Store(category, true)
	return r.FS.Create(path, category)
}

func TestPebbleUsesTheCompactionCategory(t *testing.T) {
	var categories sync.Map
	store, err := metastore.Open(metastore.Config{
		FileSystem: categoryRecorder{vfs.NewMem(), &categories}, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer store.Close()
	for range 2 {
		require.NoError(t, errors.Join(store.Set([]byte("key"), nil, nil), store.Flush()))
	}
	require.NoError(t, store.Compact(t.Context(), []byte("a"), []byte("z"), false))
	_, isUsed := categories.Load(categoryCompaction)
	require.True(t, isUsed)
}

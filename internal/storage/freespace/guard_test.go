package freespace

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/metastore"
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
			_, err := guard.Create("next-attempt", category)
			require.NoError(t, err)
			require.Equal(t, failureDelay, time.Since(startTime))
			require.EqualValues(t, 2*BallastFileBytes, NewGuard(guard.config).ballast.getBytes())
		})
	}
}

func TestFailedCompactionReleasesItsOutputWithoutDelay(t *testing.T) {
	requireFailureWithoutDelay(t, categoryCompaction)
}

func TestFailedSnapshotReleasesItsFileWithoutDelay(t *testing.T) {
	requireFailureWithoutDelay(t, CategorySnapshot)
}

func requireFailureWithoutDelay(t *testing.T, category vfs.DiskWriteCategory) {
	synctest.Test(t, func(t *testing.T) {
		guard, startTime := newGuardWithBallast(t, vfs.NewMem(), 8), time.Now()
		require.ErrorIs(t, guard.runWithBallast(category, func() error { return syscall.ENOSPC }), syscall.ENOSPC)
		require.Zero(t, time.Since(startTime))
	})
}

func TestWriteWithoutBallastWaitsForTheSpaceOfACompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newGuardWithBallast(t, vfs.NewMem(), 0)
		var isDeleted, hasExited atomic.Bool
		guard.config.ExitProcess = func(error) {
			hasExited.Store(true)
			isDeleted.Store(true)
		}
		writeLog := func() error {
			if !isDeleted.Load() {
				return syscall.ENOSPC
			}
			return nil
		}
		writeCompaction := func() error { return guard.runWithBallast(categoryCompaction, func() error { return nil }) }
		require.NoError(t, writeCompaction())
		go func() {
			for !hasExited.Load() && writeCompaction() == nil {
				time.Sleep(time.Millisecond)
			}
			isDeleted.Store(true)
		}()
		require.NoError(t, guard.runWithBallast(vfs.WriteCategoryUnspecified, writeLog))
		time.Sleep(failureDelay)
		require.False(t, hasExited.Load())

		require.NoError(t, writeCompaction())
		isDeleted.Store(false)
		startTime := time.Now()
		require.NoError(t, guard.runWithBallast(vfs.WriteCategoryUnspecified, writeLog))
		require.True(t, hasExited.Load(), "no space was released")
		require.LessOrEqual(t, time.Since(startTime), failureDelay)
	})
}

// smallVolume has 64 MiB, and no preallocation.
type smallVolume struct {
	vfs.FS
	freeBytes uint64
}

func (v *smallVolume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: v.freeBytes}, nil
}

func TestLevelsOfASmallVolumeLeaveSpaceForFlushes(t *testing.T) {
	const ballastBytes = 8 << 20
	volume := &smallVolume{FS: vfs.NewMem()}
	guard := newGuardWithBallast(t, volume, 0)
	store, err := metastore.Open(metastore.Config{
		FileSystem: vfs.NewMem(), MemoryBytes: 64 << 20, MaxMemtableBytes: guard.GetMaxMemtableBytes(), Logger: guard.config.Logger,
	})
	require.NoError(t, err)
	defer store.Close()
	require.EqualValues(t, ballastBytes, ballastMemtableCount*store.Options.MemTableSize)
	snapshot, err := guard.Create("snapshot", CategorySnapshot)
	require.NoError(t, err)
	for _, step := range []struct {
		freeMiB          uint64
		expectedLevel    Level
		expectedWriteErr error
	}{{4, LevelNormal, nil}, {3, LevelCritical, nil}, {1, LevelCritical, disk.ErrNoSpace}, {7, LevelCritical, nil}, {8, LevelNormal, nil}} {
		// Neither the ballast nor a failed snapshot of the previous step may decide the level.
		require.NoError(t, guard.ballast.resize(0, 0))
		guard.failedSnapshot.Store(nil)
		volume.freeBytes = step.freeMiB << 20
		require.NoError(t, guard.checkVolume(store))
		require.Equal(t, step.expectedLevel, guard.GetStatus().Level, "%d MiB", step.freeMiB)
		_, err := snapshot.Write([]byte("row"))
		require.ErrorIs(t, err, step.expectedWriteErr, "%d MiB", step.freeMiB)
	}
}

func TestSnapshotThatDoesNotFitKeepsTheLevelCritical(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		volume := &smallVolume{FS: vfs.NewMem()}
		guard := newGuardWithBallast(t, volume, 0)
		store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), MemoryBytes: 8 << 20, Logger: guard.config.Logger})
		require.NoError(t, err)
		defer store.Close()
		requireLevel := func(freeMiB uint64, expected Level) {
			// The fake volume does not subtract the ballast from its free space.
			require.NoError(t, guard.ballast.resize(0, 0))
			volume.freeBytes = freeMiB << 20
			require.NoError(t, guard.checkVolume(store))
			require.Equal(t, expected, guard.GetStatus().Level, "%d MiB", freeMiB)
		}
		snapshot, err := guard.Create("snapshot", CategorySnapshot)
		require.NoError(t, err)
		_, err = snapshot.Write(make([]byte, 8<<20))
		require.NoError(t, err)
		requireLevel(1, LevelCritical)
		_, err = snapshot.Write([]byte("row"))
		require.ErrorIs(t, err, disk.ErrNoSpace)
		requireLevel(9, LevelCritical)
		requireLevel(16, LevelNormal)
		time.Sleep(failedSnapshotLifetime)
		requireLevel(9, LevelNormal)
	})
}

func TestBurstOfEntriesIsRefusedBeforeAMeasurementShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newGuardWithBallast(t, &smallVolume{FS: vfs.NewMem(), freeBytes: 4<<20 + entryAmplification*1000}, 0)
		store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), MemoryBytes: 8 << 20, Logger: guard.config.Logger})
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, guard.checkVolume(store))
		guard.RecordEntries(1000)
		require.True(t, guard.HasSpaceForEntries())
		guard.RecordEntries(1)
		for range 2 {
			require.False(t, guard.HasSpaceForEntries())
			time.Sleep(pendingInterval)
			require.NoError(t, guard.checkVolume(store))
		}
		require.True(t, guard.HasSpaceForEntries())
	})
}

func TestDeleteBudgetCountsTheMemtablesUntilTheirFlush(t *testing.T) {
	const rowBytes = 100 << 10
	volume := &smallVolume{FS: vfs.NewMem(), freeBytes: 4 << 20}
	guard := newGuardWithBallast(t, volume, 0)
	store, err := metastore.Open(metastore.Config{FileSystem: vfs.NewMem(), MemoryBytes: 8 << 20, Logger: guard.config.Logger})
	require.NoError(t, err)
	defer store.Close()
	measureHeadroom := func() int {
		require.NoError(t, guard.checkVolume(store))
		return guard.GetDeleteBudget() * deleteAmplification
	}
	initialHeadroom := measureHeadroom()
	require.NoError(t, store.Set([]byte("key"), make([]byte, rowBytes), pebble.Sync))
	require.LessOrEqual(t, measureHeadroom(), initialHeadroom-rowBytes)

	volume.freeBytes -= uint64(initialHeadroom - rowBytes/2)
	require.Negative(t, measureHeadroom())
	require.Eventually(t, func() bool { return measureHeadroom() > 0 }, time.Minute, time.Millisecond, "the guard starts a flush")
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

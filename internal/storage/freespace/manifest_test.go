package freespace

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// meteredVolume has 64 MiB. It subtracts each write from freeBytes, and never adds to it.
type meteredVolume struct {
	vfs.FS
	freeBytes, compactionBytes atomic.Int64
}

func (v *meteredVolume) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: uint64(v.freeBytes.Load())}, nil
}

func (v *meteredVolume) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := v.FS.Create(path, category)
	return meteredFile{file, v, category}, err
}

type meteredFile struct {
	vfs.File
	volume   *meteredVolume
	category vfs.DiskWriteCategory
}

func (f meteredFile) Write(data []byte) (int, error) {
	if int64(len(data)) > f.volume.freeBytes.Load() {
		return 0, syscall.ENOSPC
	}
	if f.volume.freeBytes.Add(-int64(len(data))); f.category == categoryCompaction {
		f.volume.compactionBytes.Add(int64(len(data)))
	}
	return f.File.Write(data)
}

// compactWithoutBallast merges two tables on a volume with freeBytes, and returns the size of the output.
func compactWithoutBallast(t *testing.T, freeBytes int64) (outputBytes int64, err error) {
	synctest.Test(t, func(t *testing.T) {
		volume := &meteredVolume{FS: vfs.NewMem()}
		volume.freeBytes.Store(32 << 20)
		guard := newGuardWithBallast(t, volume, 0)
		guard.config.ExitProcess = func(exitErr error) {
			t.Errorf("freeBytes=%d: %v", freeBytes, exitErr)
			volume.freeBytes.Store(32 << 20)
		}
		store, openErr := metastore.Open(metastore.Config{FileSystem: guard, MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, openErr)
		defer store.Close()
		defer volume.freeBytes.Store(32 << 20)
		require.NoError(t, errors.Join(store.Set([]byte("key"), nil, nil), store.Flush(), store.Compact(t.Context(), []byte("a"), []byte("z"), false)))
		value := make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		volume.freeBytes.Store(int64(2*len(value)) + BallastFileBytes)
		require.NoError(t, guard.checkVolume(store))
		volume.compactionBytes.Store(0)
		require.NoError(t, errors.Join(store.Set([]byte("key"), value, nil), store.Flush()))
		require.Zero(t, volume.compactionBytes.Load(), "an automatic compaction has run")
		volume.freeBytes.Store(freeBytes)
		err = store.Compact(t.Context(), []byte("a"), []byte("z"), false)
		outputBytes = volume.compactionBytes.Load()
	})
	return outputBytes, err
}

// A compaction releases its input only after its record in the manifest, and its output only if it fails.
func TestCompactionWithoutBallastLeavesSpaceForTheManifest(t *testing.T) {
	outputBytes, err := compactWithoutBallast(t, 3*BallastFileBytes)
	require.NoError(t, err)
	require.Positive(t, outputBytes)
	_, err = compactWithoutBallast(t, outputBytes)
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func writeFile(guard *Guard, category vfs.DiskWriteCategory, byteCount int) error {
	file, err := guard.Create(string(category), category)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, byteCount))
	return errors.Join(err, file.Close())
}

// Pebble compacts while it opens, and Guard.Start needs the open store.
func TestCompactionBeforeTheFirstMeasurementLeavesSpaceForTheManifest(t *testing.T) {
	volume := &meteredVolume{FS: vfs.NewMem()}
	volume.freeBytes.Store(BallastFileBytes)
	guard := newGuardWithBallast(t, volume, 0)
	require.NoError(t, writeFile(guard, categoryCompaction, BallastFileBytes-manifestReserveBytes))
	require.ErrorIs(t, writeFile(guard, categoryCompaction, 1), syscall.ENOSPC)
}

func TestFlushUsesTheSpaceForTheManifestOnlyAfterACompactionHasEnded(t *testing.T) {
	for _, isInputDeleted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			volume := &meteredVolume{FS: vfs.NewMem()}
			volume.freeBytes.Store(BallastFileBytes)
			guard, startTime := newGuardWithBallast(t, volume, 0), time.Now()
			guard.status.Store(&Status{Level: LevelCritical, CapacityBytes: 64 << 20})
			guard.config.ExitProcess = func(exitErr error) {
				t.Errorf("isInputDeleted=%t: %v", isInputDeleted, exitErr)
				volume.freeBytes.Store(BallastFileBytes)
			}
			const recordBytes = 100
			require.NoError(t, writeFile(guard, categoryCompaction, BallastFileBytes-manifestReserveBytes))
			flushResult := make(chan error, 1)
			go func() { flushResult <- writeFile(guard, categoryFlush, manifestReserveBytes-recordBytes) }()
			synctest.Wait()
			require.EqualValues(t, manifestReserveBytes, volume.freeBytes.Load())
			require.NoError(t, writeFile(guard, "pebble-manifest", recordBytes))
			require.Zero(t, time.Since(startTime))
			if isInputDeleted {
				volume.freeBytes.Add(BallastFileBytes)
			}
			require.NoError(t, <-flushResult)
			require.Equal(t, isInputDeleted, time.Since(startTime) < failureDelay)
		})
	}
}

// A crash leaves the partial output of a compaction, which Pebble deletes only after it has flushed the logs.
func TestCompactionWithoutBallastLeavesSpaceForARestart(t *testing.T) {
	volume := &meteredVolume{FS: vfs.NewMem()}
	volume.freeBytes.Store(32 << 20)
	guard := newGuardWithBallast(t, volume, 0)
	guard.config.ExitProcess = func(exitErr error) {
		t.Error(exitErr)
		volume.freeBytes.Store(32 << 20)
	}
	config := metastore.Config{FileSystem: guard, MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)}
	store, err := metastore.Open(config)
	require.NoError(t, err)
	value := make([]byte, 2*manifestReserveBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	require.NoError(t, store.Set([]byte("key"), value, nil))
	volume.freeBytes.Store(3 * BallastFileBytes)
	require.NoError(t, guard.checkVolume(store))
	// Close flushes no memtable.
	require.NoError(t, store.Close())
	for err == nil {
		err = writeFile(guard, categoryCompaction, 4<<10)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)

	config.FileSystem = NewGuard(guard.config)
	store, err = metastore.Open(config)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

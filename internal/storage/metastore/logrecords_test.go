package metastore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func makeRowKey(index int64) []byte { return SpaceNode.MakeNamedKey(fmt.Sprint("row", index)) }

// captureUnflushedLogs returns the image of a power loss with one row in each of three logs, and their names.
func captureUnflushedLogs(t *testing.T) (image *vfs.MemFS, logNames []string) {
	fileSystem, flushAllowed := vfs.NewCrashableMem(), make(chan struct{})
	store, err := openStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-flushAllowed
		}
		return nil
	})))
	require.NoError(t, err)
	for index := range int64(3) {
		require.NoError(t, store.Set(makeRowKey(index), nil, pebble.Sync))
		_, err := store.AsyncFlush()
		require.NoError(t, err)
	}
	image = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	close(flushAllowed)
	require.NoError(t, store.Close())
	names, err := image.List("")
	require.NoError(t, err)
	slices.Sort(names)
	return image, slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, logSuffix) })[:3]
}

func TestLostLogBeforeANewerOneIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(*vfs.MemFS, string) error{
		"deleted": (*vfs.MemFS).Remove,
		"truncated": func(image *vfs.MemFS, path string) error {
			_, err := image.Create(path, vfs.WriteCategoryUnspecified)
			return err
		},
		"zeroed": func(image *vfs.MemFS, path string) error {
			content, err := image.UnsafeGetFileDataBuffer(path)
			clear(content)
			return err
		},
	} {
		for index := range 3 {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				image, logNames := captureUnflushedLogs(t)
				require.NoError(t, damage(image, logNames[index]))
				// A failed attempt must not remove the record of the lost log.
				for range 2 {
					_, err := openStore(image)
					require.ErrorIs(t, err, ErrCorrupt)
				}
			})
		}
	}
}

func TestPowerLossWhileLogsRotateKeepsEverySyncedRow(t *testing.T) {
	var mutex sync.Mutex
	var syncedCount atomic.Int64
	fileSystem, random, syncedCounts := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0)), map[*vfs.MemFS]int64{}
	observed := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if count := syncedCount.Load(); count > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			syncedCounts[fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})] = count
		}
		return nil
	}))
	for range 2 {
		store, err := openStore(observed)
		require.NoError(t, err)
		for range 4 {
			require.NoError(t, store.Set(makeRowKey(syncedCount.Load()), nil, pebble.Sync))
			syncedCount.Add(1)
			require.NoError(t, store.Flush())
		}
		require.NoError(t, store.Close())
	}
	for image, count := range syncedCounts {
		store, err := openStore(image)
		require.NoError(t, err)
		for index := range count {
			isFound, err := GetRow(store, makeRowKey(index), nil)
			require.NoError(t, err)
			require.True(t, isFound)
		}
		require.NoError(t, store.Close())
		names, err := image.List("")
		require.NoError(t, err)
		records := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "wal.") })
		require.Len(t, records, 1, "the records of obsolete logs must be removed")
	}
}

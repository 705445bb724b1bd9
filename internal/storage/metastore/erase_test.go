package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/testutil/filesearch"
)

const deletedText, keptText = "DELETED-TEXT", "KEPT-TEXT"

func runStepNow(_ context.Context, _ int64, compact func() error) error { return compact() }

func openErasableStore(t *testing.T, disk vfs.FS) *Store {
	store, err := Open(Config{FileSystem: disk, Directory: "db", MemoryBytes: 1 << 20, MaxMemtableBytes: 256 << 10, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return store
}

func findDeletedText(t *testing.T, disk *vfs.MemFS) []string {
	paths, err := filesearch.FindFiles(disk, "db", deletedText)
	require.NoError(t, err)
	return paths
}

// writeAndDeleteRows leaves deletedText in tombstones, pinned rows, excised tables, logs and manifests, and returns the rows without it.
func writeAndDeleteRows(t *testing.T, store *Store, random *rand.Rand) map[string]string {
	rows, doomedKeys := map[string]string{}, []string{}
	var snapshots []*pebble.Snapshot
	for round := range 2 + random.IntN(12) {
		for range random.IntN(400) {
			key, value := fmt.Sprintf("s%02d/%d", random.IntN(20), random.Uint32()), make([]byte, random.IntN(600))
			for index := range value {
				value[index] = byte(random.Uint32())
			}
			switch random.IntN(3) {
			case 0:
				doomedKeys = append(doomedKeys, key+deletedText)
				require.NoError(t, store.Set([]byte(key+deletedText), value, pebble.NoSync))
			case 1:
				require.NoError(t, store.Set([]byte(key), append(value, deletedText...), pebble.NoSync))
				snapshots = append(snapshots, store.NewSnapshot())
				fallthrough
			default:
				rows[key] = keptText + string(value)
				require.NoError(t, store.Set([]byte(key), []byte(rows[key]), pebble.NoSync))
			}
		}
		// This range has no live row in the end.
		for index := range 300 {
			require.NoError(t, store.Set(fmt.Appendf(nil, "m%d-%d%s", round, index, deletedText), make([]byte, 100), pebble.NoSync))
		}
		if random.IntN(2) == 0 {
			require.NoError(t, store.Compact(t.Context(), []byte{0}, []byte{paddingSpace}, false))
		}
	}
	for _, key := range doomedKeys {
		require.NoError(t, store.Delete([]byte(key), pebble.NoSync))
	}
	isExcised := random.IntN(2) == 0
	if !isExcised {
		require.NoError(t, DeletePrefix(store, replacedPrefix))
	}
	if random.IntN(2) == 0 {
		require.NoError(t, store.Compact(t.Context(), []byte{0}, []byte{paddingSpace}, false))
	}
	for _, snapshot := range snapshots {
		require.NoError(t, snapshot.Close())
	}
	if isExcised {
		replaceRows(t, store, 0)
	}
	require.NoError(t, store.Sync())
	return rows
}

func TestEraseDeletedRowsLeavesThemInNoFileAndKeepsAllOthers(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			store := openErasableStore(t, disk)
			expected := writeAndDeleteRows(t, store, rand.New(rand.NewPCG(seed, 0)))
			require.NotEmpty(t, findDeletedText(t, disk))
			ctx, cancel := context.WithCancel(t.Context())
			var writer sync.WaitGroup
			writer.Go(func() {
				// A snapshot is open at all times.
				for snapshot := store.NewSnapshot(); ; time.Sleep(30 * time.Millisecond) {
					previous := snapshot
					if ctx.Err() == nil {
						snapshot = store.NewSnapshot()
					}
					require.NoError(t, store.Set([]byte("t"), make([]byte, 20<<10), pebble.NoSync))
					if require.NoError(t, previous.Close()); snapshot == previous {
						return
					}
				}
			})
			require.NoError(t, store.EraseDeletedRows(t.Context(), runStepNow))
			require.Empty(t, findDeletedText(t, disk))
			crashed := disk.CrashClone(vfs.CrashCloneCfg{})
			cancel()
			writer.Wait()
			require.NoError(t, store.Close())

			require.Empty(t, findDeletedText(t, crashed))
			store = openErasableStore(t, crashed)
			require.Equal(t, expected, readStateRows(t, store))
			require.NoError(t, store.Close())
		})
	}
}

func TestEraseDeletedRowsRemovesALogThatPebbleHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, toggle := vfs.NewCrashableMem(), &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, logSuffix) {
				return errorfs.ErrInjected
			}
			return nil
		})}
		store := openErasableStore(t, errorfs.Wrap(disk, toggle))
		defer store.Close()
		toggle.On()
		require.NoError(t, errors.Join(store.Set([]byte(deletedText), nil, pebble.Sync), store.Delete([]byte(deletedText), pebble.Sync), store.Flush()))
		synctest.Wait()
		toggle.Off()
		require.NoError(t, store.EraseDeletedRows(t.Context(), runStepNow))
		require.Empty(t, findDeletedText(t, disk))
	})
}

func TestEraseDeletedRowsWaitsForTheReadersThatKeepThem(t *testing.T) {
	for name, openReader := range map[string]func(*Store) interface{ Close() error }{
		"snapshot": func(store *Store) interface{ Close() error } { return store.NewSnapshot() },
		"iterator": func(store *Store) interface{ Close() error } {
			iterator, err := store.NewIter(nil)
			require.NoError(t, err)
			return iterator
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				store := openErasableStore(t, disk)
				defer store.Close()
				require.NoError(t, store.Set([]byte(deletedText), nil, pebble.NoSync))
				require.NoError(t, store.Flush())
				reader := openReader(store)
				require.NoError(t, store.Delete([]byte(deletedText), pebble.NoSync))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.ErrorIs(t, store.EraseDeletedRows(ctx, runStepNow), context.DeadlineExceeded)
				require.NoError(t, reader.Close())
				require.NoError(t, store.EraseDeletedRows(t.Context(), runStepNow))
				require.Empty(t, findDeletedText(t, disk))
			})
		})
	}
}

func TestCrashDuringEraseDeletedRowsLosesNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
		var images []*vfs.MemFS
		var mutex sync.Mutex
		var isErasing bool
		store := openErasableStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if isErasing && (operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpCreate) && random.IntN(8) == 0 {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})))
		expected := writeAndDeleteRows(t, store, rand.New(rand.NewPCG(2, 0)))
		mutex.Lock()
		isErasing = true
		mutex.Unlock()
		require.NoError(t, store.EraseDeletedRows(t.Context(), runStepNow))
		require.NoError(t, store.Close())
		require.NotEmpty(t, images)
		for _, image := range images {
			store := openErasableStore(t, image)
			require.Equal(t, expected, readStateRows(t, store))
			require.NoError(t, store.Close())
		}
	})
}

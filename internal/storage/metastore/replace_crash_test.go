package metastore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestPowerLossDuringAReplacementLeavesTheOldOrTheNewRows(t *testing.T) {
	const path = "snapshot"
	for seed := range uint64(6) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 2)), vfs.NewCrashableMem()
		oldRows := writeRandomRows(t, fileSystem, random, 2)
		var mutex sync.Mutex
		var images []*vfs.MemFS
		isRecording := false
		store, err := openStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if isRecording && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				images = append(images, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(images) % 3), RNG: random}))
			}
			return nil
		})))
		require.NoError(t, err)
		prefix := SpaceState.MakeGroupKey(cluster.GroupID(1 + seed))
		newRows := maps.Clone(oldRows)
		maps.DeleteFunc(newRows, func(key, _ string) bool { return strings.HasPrefix(key, string(prefix)) })
		// If a memtable overlaps the prefix, Pebble logs the excision and applies it at a flush.
		if seed%2 == 0 {
			key := string(prefix) + "memtable"
			oldRows[key] = "old"
			require.NoError(t, store.Set([]byte(key), []byte("old"), pebble.Sync))
		}
		file, err := store.Options.FS.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.Options.MakeWriterOptions(0, store.TableFormat()))
		require.NoError(t, writer.DeleteRange(prefix, GetPrefixEnd(prefix)))
		for index := range 3 {
			key := fmt.Sprint(string(prefix), index)
			newRows[key] = "new"
			require.NoError(t, writer.Set([]byte(key), []byte("new")))
		}
		require.NoError(t, writer.Close())

		mutex.Lock()
		isRecording = true
		mutex.Unlock()
		require.NoError(t, store.IngestReplacement(t.Context(), []string{path}, prefix))
		mutex.Lock()
		firstDurableIndex := len(images)
		images = append(images, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		mutex.Unlock()
		snapshot := store.NewSnapshot()
		require.NoError(t, store.Flush())
		require.True(t, hasRow(t, snapshot, []byte(string(prefix)+"0")))
		require.NoError(t, snapshot.Close())
		require.NoError(t, store.Close())

		for index, image := range images {
			salvagedRows, result, err := salvageRows(t, image)
			require.NoError(t, err, "seed %d, image %d", seed, index)
			require.Empty(t, result.Unreadable)
			store, err := openStore(image)
			require.NoError(t, err, "seed %d, image %d", seed, index)
			rows := readStateRows(t, store)
			require.NoError(t, store.Close())
			require.True(t, maps.Equal(rows, newRows) || index < firstDurableIndex && maps.Equal(rows, oldRows), "seed %d, image %d", seed, index)
			require.True(t, maps.Equal(rows, salvagedRows), "salvage of seed %d, image %d", seed, index)
		}
	}
}

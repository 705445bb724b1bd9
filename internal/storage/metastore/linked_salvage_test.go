package metastore

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

func readFiles(t *testing.T, fileSystem *vfs.MemFS) map[string]string {
	names, err := fileSystem.List("")
	require.NoError(t, err)
	contents := map[string]string{}
	for _, name := range names {
		if name != "linked" {
			content, err := fileSystem.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			contents[name] = string(content)
		}
	}
	return contents
}

// requireEqualLinkedSalvage requires that SalvageWithLinks gives the rows and the result of Salvage, changes no file of
// the source, and keeps no damaged one.
func requireEqualLinkedSalvage(t *testing.T, fileSystem vfs.FS, expected map[string]string, expectedResult *SalvageResult, seed uint64) {
	files := readFiles(t, fileSystem.(*vfs.MemFS))
	config := Config{FileSystem: fileSystem, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	store, result, err := SalvageWithLinks(config, "linked")
	require.NoError(t, err, "seed %d", seed)
	require.NoError(t, store.Close())
	require.Equal(t, expectedResult.Unreadable, result.Unreadable, "seed %d", seed)
	require.Equal(t, expectedResult.Groups, result.Groups, "seed %d", seed)

	config.Directory = "linked"
	store, err = Open(config)
	require.NoError(t, err, "seed %d", seed)
	defer store.Close()
	require.Equal(t, expected, readStateRows(t, store), "seed %d", seed)
	for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
		cursor, _, err = store.VerifyNextFile(t.Context(), cursor)
		require.NoError(t, err, "seed %d", seed)
	}
	require.NoError(t, store.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.Equal(t, expected, readStateRows(t, store), "seed %d", seed)
	names, err := fileSystem.List(config.Directory)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(result.DamagedTableNames, func(name string) bool { return slices.Contains(names, name) }), "seed %d", seed)
	require.Equal(t, files, readFiles(t, fileSystem.(*vfs.MemFS)), "seed %d", seed)
}

// capturePendingIngests returns the image of a crash whose logs have ingests, the rows in it, and the tables that precede those ingests.
func capturePendingIngests(t *testing.T, random *rand.Rand) (image *vfs.MemFS, rows map[string]string, tableNames []string) {
	fileSystem, flushAllowed := vfs.NewCrashableMem(), make(chan struct{})
	writeRandomRows(t, fileSystem, random, 2)
	var isFlushHeld atomic.Bool
	store, err := openStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, tableSuffix) && isFlushHeld.Load() {
			<-flushAllowed
		}
		return nil
	})))
	require.NoError(t, err)
	synctest.Wait()
	isFlushHeld.Store(true)
	tableNames = listTableNames(t, fileSystem)
	for range 1 + random.IntN(2) {
		// Pebble only logs an ingest that overlaps a memtable.
		prefix := SpaceState.MakeGroupKey(cluster.GroupID(1 + random.IntN(salvagedGroupCount-2)))
		require.NoError(t, store.Set(append(prefix, 0), nil, pebble.Sync))
		writeRandomState(t, store, random, ParseGroup(prefix))
		if random.IntN(2) == 0 {
			require.NoError(t, store.Ingest(t.Context(), []string{snapshotPath}))
		} else {
			require.NoError(t, store.IngestReplacement(t.Context(), []string{snapshotPath}, prefix))
		}
	}
	rows, image = readStateRows(t, store), cloneAfterKill(fileSystem)
	close(flushAllowed)
	require.NoError(t, store.Close())
	return image, rows, tableNames
}

func TestLinkedSalvageEndsIfAPendingIngestOverlapsADamagedTable(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			image, expected, tableNames := capturePendingIngests(t, random)
			name := tableNames[random.IntN(len(tableNames))]
			content, err := image.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			if clear(content[:len(content)*(1+random.IntN(4))/4]); seed%5 == 0 {
				require.NoError(t, image.Remove(name))
			}
			requireExactSalvage(t, image, expected, seed)
		})
	}
}

func TestLinkedSalvageLinksNoDamagedTableOfAPendingIngest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image, _, tableNames := capturePendingIngests(t, rand.New(rand.NewPCG(1, 2)))
		name := listTableNames(t, image)[len(tableNames)]
		source, err := openDatabase(Config{FileSystem: image, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, true)
		require.NoError(t, err)
		defer source.Close()
		content, err := image.UnsafeGetFileDataBuffer(name)
		require.NoError(t, err)
		content[0] ^= 1
		require.NoError(t, source.linkFiles(image, "linked", nil))
		linkedNames, err := image.List("linked")
		require.NoError(t, err)
		require.Subset(t, linkedNames, tableNames)
		require.NotContains(t, linkedNames, name)
	})
}

package metastore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const salvagedGroupCount = 8

// writeRandomRows returns the rows of a new database with tableCount overlapping tables and a write-ahead log.
func writeRandomRows(t *testing.T, fileSystem vfs.FS, random *rand.Rand, tableCount int) map[string]string {
	store, err := openStore(fileSystem)
	require.NoError(t, err)
	for round := range tableCount + 1 {
		for range 1200 >> round {
			group := cluster.GroupID(random.IntN(salvagedGroupCount))
			key := SpaceState.MakeGroupKey(group, byte(random.IntN(200)))
			switch draw := random.IntN(400); {
			case round > 0 && draw == 0:
				require.NoError(t, store.DeleteRange(SpaceState.MakeGroupKey(group), key, pebble.NoSync))
			case draw < 80:
				require.NoError(t, store.Delete(key, pebble.NoSync))
			default:
				require.NoError(t, store.Set(key, fmt.Append(nil, random.Perm(40)), pebble.NoSync))
			}
		}
		if round == 0 {
			require.NoError(t, store.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
		} else if round < tableCount {
			require.NoError(t, store.Flush())
		}
	}
	defer store.Close()
	return readStateRows(t, store)
}

func readStateRows(t *testing.T, store *Store) map[string]string {
	rows := map[string]string{}
	require.NoError(t, ScanPrefix(store, []byte{byte(SpaceState)}, func(key, value []byte) error {
		rows[string(key)] = string(value)
		return nil
	}))
	return rows
}

func listTableNames(t *testing.T, fileSystem vfs.FS) []string {
	names, err := fileSystem.List("")
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
}

func salvageRows(t *testing.T, fileSystem vfs.FS) (map[string]string, *SalvageResult, error) {
	destination, err := openStore(vfs.NewMem())
	require.NoError(t, err)
	defer destination.Close()
	result, err := Salvage(Config{FileSystem: fileSystem, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}, destination)
	return readStateRows(t, destination), result, err
}

func TestSalvageCopiesOnlyNewestRowsAndReportsAllOthers(t *testing.T) {
	for seed := range uint64(150) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		expected := writeRandomRows(t, fileSystem, random, 1+random.IntN(2))
		names := listTableNames(t, fileSystem)
		name := names[random.IntN(len(names))]
		content, err := fileSystem.UnsafeGetFileDataBuffer(name)
		require.NoError(t, err)
		// The footer, the index and the other small blocks are at the end of a table.
		content[len(content)-1-random.IntN([]int{64, 2000, len(content)}[seed%3])] ^= 0xff
		if seed%25 == 0 {
			require.NoError(t, fileSystem.Remove(name))
		}
		requireExactSalvage(t, fileSystem, expected, seed)
	}
}

const snapshotPath = "snapshot"

// writeRandomState writes the table that replaces the state of group with up to three rows, as a snapshot does.
func writeRandomState(t *testing.T, store *Store, random *rand.Rand, group cluster.GroupID) {
	file, err := store.Options.FS.Create(snapshotPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.Options.MakeWriterOptions(0, store.TableFormat()))
	require.NoError(t, writer.DeleteRange(SpaceState.MakeGroupKey(group), GetPrefixEnd(SpaceState.MakeGroupKey(group))))
	for index := range random.IntN(4) {
		require.NoError(t, writer.Set(SpaceState.MakeGroupKey(group, byte(50*index+random.IntN(50))), fmt.Append(nil, random.Uint64())))
	}
	require.NoError(t, writer.Close())
}

func TestSalvageResurrectsNoRowAfterTheLossOfARangeDeletion(t *testing.T) {
	for seed := range uint64(40) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem()
		writeRandomRows(t, fileSystem, random, 1)
		store, err := openStore(fileSystem)
		require.NoError(t, err)
		for range 1 + random.IntN(3) {
			if group := cluster.GroupID(random.IntN(salvagedGroupCount)); random.IntN(2) == 0 {
				writeRandomState(t, store, random, group)
				require.NoError(t, store.Ingest(t.Context(), []string{snapshotPath}))
			} else {
				require.NoError(t, errors.Join(DeletePrefix(store, SpaceState.MakeGroupKey(group)), store.Flush()))
			}
		}
		expected := readStateRows(t, store)
		require.NoError(t, errors.Join(store.Flush(), store.Close()))
		for _, name := range listTableNames(t, fileSystem) {
			content, err := fileSystem.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			switch random.IntN(5) {
			case 0:
				require.NoError(t, fileSystem.Remove(name))
			case 1:
				content[random.IntN(len(content))] ^= 0xff
			}
		}
		requireExactSalvage(t, fileSystem, expected, seed)
	}
}

// requireExactSalvage requires that a salvage copies only rows of expected, and reports all others as unreadable.
func requireExactSalvage(t *testing.T, fileSystem vfs.FS, expected map[string]string, seed uint64) {
	actual, result, err := salvageRows(t, fileSystem)
	require.NoError(t, err, "seed %d", seed)
	for key, value := range actual {
		require.Equal(t, expected[key], value, "seed %d, key %x", seed, key)
	}
	for key := range expected {
		require.True(t, actual[key] != "" || len(result.Unreadable.Intersect([]byte(key))) > 0, "seed %d, key %x", seed, key)
	}
	requireEqualLinkedSalvage(t, fileSystem, actual, result, seed)
}

func TestSalvageKeepsTheGroupsBetweenTwoBadBlocks(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeRandomRows(t, fileSystem, rand.New(rand.NewPCG(1, 0)), 1)
	content, err := fileSystem.UnsafeGetFileDataBuffer(listTableNames(t, fileSystem)[0])
	require.NoError(t, err)
	content[0] ^= 0xff
	content[len(content)*9/10] ^= 0xff
	_, result, err := salvageRows(t, fileSystem)
	require.NoError(t, err)
	require.NotEmpty(t, result.Unreadable.Intersect(SpaceState.MakeGroupKey(0)))
	require.NotEmpty(t, result.Unreadable.Intersect(SpaceState.MakeGroupKey(salvagedGroupCount-1)))
	for group := cluster.GroupID(1); group < salvagedGroupCount-2; group++ {
		require.Empty(t, result.Unreadable.Intersect(ListReplicaPrefixes(group)...), "group %s", group)
	}
}

func TestSalvageFailsOnAnErrorThatIsNoDamage(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeRandomRows(t, fileSystem, rand.New(rand.NewPCG(1, 0)), 1)
	failTables := func(failure error) vfs.FS {
		return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sst") {
				return failure
			}
			return nil
		}))
	}
	_, _, err := salvageRows(t, failTables(syscall.EMFILE))
	require.ErrorIs(t, err, syscall.EMFILE)
	require.NotErrorIs(t, err, ErrCorrupt)
	_, result, err := salvageRows(t, failTables(syscall.EIO))
	require.NoError(t, err)
	require.True(t, result.Unreadable.OverlapsSpace(SpaceState))
}

func TestReportedCorruptionOutlastsAPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store, err := openStore(fileSystem)
	require.NoError(t, err)
	defer store.Close()
	store.ReportCorruption(syscall.EIO)
	require.ErrorIs(t, <-store.WatchCorruption(), ErrCorrupt)
	_, err = openStore(fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	require.ErrorIs(t, err, ErrCorrupt)
}

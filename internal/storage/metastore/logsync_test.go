package metastore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// cloneAfterKill keeps all unsynced data, as the end of a process does.
func cloneAfterKill(fileSystem *vfs.MemFS) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func TestLossOfAnySyncedByteOfTheNewestLogIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		store, err := Open(makeDamageConfig(fileSystem))
		require.NoError(t, err)
		defer store.Close()
		writeSyncedRows(t, store)
		path := findNewestLog(t, fileSystem)
		info, err := fileSystem.Stat(path)
		require.NoError(t, err)
		requireAllRows(t, cloneAfterKill(fileSystem), "intact log")
		for offset := range int(info.Size()) {
			for kind, damage := range map[string]func([]byte) []byte{
				"truncated": func(content []byte) []byte { return content[:offset] },
				"changed":   func(content []byte) []byte { return slices.Replace(content, offset, offset+1, ^content[offset]) },
			} {
				image := cloneAfterKill(fileSystem)
				rewriteFile(t, image, path, damage)
				_, err := countRows(t, image)
				require.ErrorIs(t, err, ErrCorrupt, "%s at offset %d", kind, offset)
			}
		}
	})
}

func TestDamagedEndOfALogIsCorruptionAfterAPowerLossIfItsRecordIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewCrashableMem()
		store, err := Open(makeDamageConfig(fileSystem))
		require.NoError(t, err)
		defer store.Close()
		store.SyncRecordsWhile(func() bool { return true })
		writeSyncedRows(t, store)
		requireAllRows(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "intact log")
		image := fileSystem.CrashClone(vfs.CrashCloneCfg{})
		rewriteFile(t, image, findNewestLog(t, image), func(content []byte) []byte { return content[:len(content)-1] })
		_, err = countRows(t, image)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

// The records end at every distance from the end of a block at which Pebble pads it.
func TestSyncedSizeIncludesThePaddingOfABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for valueBytes := logBlockBytes - 120; valueBytes < logBlockBytes-60; valueBytes++ {
			fileSystem := vfs.NewCrashableMem()
			store, err := Open(makeDamageConfig(fileSystem))
			require.NoError(t, err)
			require.NoError(t, store.Set([]byte("z"), make([]byte, valueBytes), pebble.Sync))
			_, err = countRows(t, cloneAfterKill(fileSystem))
			require.NoError(t, err, "value of %d bytes", valueBytes)
			writeSyncedRows(t, store)
			requireAllRows(t, cloneAfterKill(fileSystem), fmt.Sprint("value bytes: ", valueBytes))
			require.NoError(t, store.Close())
		}
	})
}

func TestOnlyExistingLogsHaveSyncRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, _ := writeClosedHistory(t)
		orphan, err := fileSystem.Create(makeSyncRecordPath(fileSystem, damagedDirectory+"/000001.log"), vfs.WriteCategoryUnspecified)
		require.NoError(t, errors.Join(err, orphan.Close()))
		requireAllRows(t, fileSystem, "orphaned record")
		names := slices.DeleteFunc(listFileNames(t, fileSystem), func(name string) bool { return !strings.HasPrefix(name, syncRecordPrefix) })
		require.Equal(t, []string{fileSystem.PathBase(makeSyncRecordPath(fileSystem, findNewestLog(t, fileSystem)))}, names)
	})
}

func TestPrefilledLogKeepsItsContentAndHasADurableSize(t *testing.T) {
	const allocatedBytes = 1 << 20
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	file, err := PrefillLogs(fileSystem).Create("000002.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, errors.Join(err, SyncDirectory(fileSystem, ""), file.Preallocate(0, allocatedBytes)))
	defer file.Close()
	var expected []byte
	var sizes []int
	for len(expected) < allocatedBytes-20_000 {
		data := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(20_000))
		expected = append(expected, data...)
		_, err := file.Write(data)
		require.NoError(t, errors.Join(err, file.SyncData()))
		durable, err := readFile(fileSystem.CrashClone(vfs.CrashCloneCfg{}), "000002.log")
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		require.EqualValues(t, len(durable), info.Size())
		require.True(t, bytes.Equal(expected, bytes.TrimRight(durable, "\x00")))
		if len(sizes) == 0 {
			require.Len(t, durable, len(expected), "the first sync must have no zeros")
		}
		sizes = append(sizes, len(durable))
	}
	require.Equal(t, allocatedBytes, slices.Max(sizes))
	require.LessOrEqual(t, len(slices.Compact(sizes)), 1+allocatedBytes/logPrefillBytes)
}

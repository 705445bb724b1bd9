package metastore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var replacedPrefix = []byte("m")

func openWithoutCompactions(t *testing.T) *Store {
	store, err := Open(Config{FileSystem: vfs.NewMem(), MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler), isLinkedCopy: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func makeReplacedKey(index uint32) []byte { return binary.BigEndian.AppendUint32([]byte("m"), index) }

// replaceRows replaces the rows with replacedPrefix by rowCount rows of 1 KiB.
func replaceRows(t *testing.T, store *Store, rowCount uint32) {
	const path = "replacement"
	file, err := store.Options.FS.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), store.Options.MakeWriterOptions(0, store.TableFormat()))
	require.NoError(t, writer.DeleteRange(replacedPrefix, GetPrefixEnd(replacedPrefix)))
	for index := range rowCount {
		value := make([]byte, 1<<10)
		rand.Read(value)
		require.NoError(t, writer.Set(makeReplacedKey(index), value))
	}
	require.NoError(t, writer.Close())
	require.NoError(t, store.IngestReplacement(t.Context(), []string{path}, replacedPrefix))
}

func hasRow(t *testing.T, reader pebble.Reader, key []byte) bool {
	isFound, err := GetRow(reader, key, nil)
	require.NoError(t, err)
	return isFound
}

func TestReplacedRowsAreFreedWithoutACompaction(t *testing.T) {
	store := openWithoutCompactions(t)
	replaceRows(t, store, 1000)
	defer store.NewPrefixSnapshot([]byte("n")).Close()
	for _, key := range [][]byte{[]byte("l"), makeReplacedKey(2000), []byte("n")} {
		require.NoError(t, store.Set(key, nil, pebble.NoSync))
	}
	replaceRows(t, store, 10)
	require.NoError(t, store.Flush())
	require.Less(t, store.Metrics().Table.Local.LiveSize, uint64(100<<10))
	for key, isExpected := range map[string]bool{
		"l": true, "n": true, string(makeReplacedKey(9)): true, string(makeReplacedKey(10)): false, string(makeReplacedKey(2000)): false,
	} {
		require.Equal(t, isExpected, hasRow(t, store, []byte(key)), "key %x", key)
	}
}

func TestOpenSnapshotKeepsReplacedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, openDuration := range []time.Duration{openSnapshotTimeout / 2, 2 * openSnapshotTimeout} {
			for _, hasPrefix := range []bool{false, true} {
				store, isRowKept := openWithoutCompactions(t), make(chan bool)
				replaceRows(t, store, 1000)
				var snapshot pebble.Reader
				if hasPrefix {
					snapshot = store.NewPrefixSnapshot(replacedPrefix)
				} else {
					snapshot = store.NewSnapshot()
				}
				time.AfterFunc(openDuration, func() {
					isFound, err := GetRow(snapshot, makeReplacedKey(999), nil)
					isRowKept <- errors.Join(err, snapshot.Close()) == nil && isFound
				})
				replaceRows(t, store, 10)
				require.True(t, <-isRowKept)
				require.False(t, hasRow(t, store, makeReplacedKey(999)))
				require.Equal(t, openDuration < openSnapshotTimeout, store.Metrics().Table.Local.LiveSize < 100<<10, "whether the space is free")
			}
		}
	})
}

package metastore

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openStoreWithTables returns a store with two small tables whose blocks are cached.
func openStoreWithTables(t *testing.T, fileSystem vfs.FS, directory string) *Store {
	store, err := Open(Config{FileSystem: fileSystem, Directory: directory, MemoryBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	for index := range 2 {
		key := SpaceNode.MakeNamedKey(fmt.Sprint("row", index))
		require.NoError(t, store.Set(key, []byte("value"), pebble.NoSync))
		require.NoError(t, store.Flush())
		_, err := GetRow(store, key, nil)
		require.NoError(t, err)
	}
	return store
}

func verifyAllFiles(t *testing.T, store *Store) error {
	cursor, _, err := store.VerifyNextFile(t.Context(), 0)
	for cursor != 0 && err == nil {
		cursor, _, err = store.VerifyNextFile(t.Context(), cursor)
	}
	return err
}

func TestVerificationFindsEveryInvertedByteOfATableOrManifest(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := openStoreWithTables(t, fileSystem, "/store")
	require.NoError(t, verifyAllFiles(t, store))
	names, err := fileSystem.List(store.Directory)
	require.NoError(t, err)
	contents := map[vfs.File][]byte{}
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, manifestPrefix) {
			file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(store.Directory, name), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			contents[file], err = io.ReadAll(file)
			require.NoError(t, err)
		}
	}
	require.Len(t, contents, 3)
	for file, content := range contents {
		for offset, value := range content {
			_, err := file.WriteAt([]byte{^value}, int64(offset))
			require.NoError(t, err)
			require.ErrorIs(t, verifyAllFiles(t, store), ErrCorrupt, "offset %d of %d", offset, len(content))
			_, err = file.WriteAt([]byte{value}, int64(offset))
			require.NoError(t, err)
		}
	}
	require.NoError(t, verifyAllFiles(t, store))
}

func TestVerificationAcceptsTablesThatAreCompactedMeanwhile(t *testing.T) {
	store := openStoreWithTables(t, vfs.Default, t.TempDir())
	done := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 30 && err == nil; index++ {
			if err = store.Set([]byte("key"), nil, pebble.NoSync); err == nil {
				err = store.Compact(t.Context(), []byte("a"), []byte("z"), false)
			}
		}
		done <- err
	}()
	for len(done) == 0 {
		_, _, err := store.VerifyNextFile(t.Context(), 1<<62)
		require.NoError(t, err)
	}
	require.NoError(t, <-done)
}

func TestOnlyARepeatedErrorOfTheFileIsDamage(t *testing.T) {
	require.ErrorIs(t, verifyTwice("path", func() error { return fmt.Errorf("%w: %w", pebble.ErrCorruption, syscall.EIO) }), ErrCorrupt)
	require.Equal(t, syscall.EIO, verifyTwice("path", func() error { return syscall.EIO }))
	require.Equal(t, syscall.EMFILE, verifyTwice("path", func() error { return syscall.EMFILE }))
	results := []error{syscall.EIO, nil}
	require.NoError(t, verifyTwice("path", func() (err error) {
		err, results = results[0], results[1:]
		return err
	}))
}

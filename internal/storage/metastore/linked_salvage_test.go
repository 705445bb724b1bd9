package metastore

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
// the source, and keeps no damaged one. It may fail only if a table is absent.
func requireEqualLinkedSalvage(t *testing.T, fileSystem vfs.FS, expected map[string]string, expectedResult *SalvageResult, seed uint64) {
	files := readFiles(t, fileSystem.(*vfs.MemFS))
	config := Config{FileSystem: fileSystem, MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	store, result, err := SalvageWithLinks(config, "linked")
	if err != nil {
		require.ErrorContains(t, err, "unknown to the objstorage provider", "seed %d", seed)
		return
	}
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

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/node"
)

func TestMetadataKeyInsideTheDataDirectoryIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.Mkdir("data", 0o700))
	for _, path := range []string{"data/key", "data-key"} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("k", minMetadataKeyLength)), 0o600))
	}
	require.NoError(t, os.Symlink("data/key", "linked-key"))
	require.NoError(t, os.Symlink("data", "linked-data"))
	readKeys := func(keyPath, dataDirectory string) error {
		absolute, err := filepath.Abs(dataDirectory)
		require.NoError(t, err)
		return (&serverCommand{MetadataKeyFile: keyPath}).readMetadataKeys(&node.Config{DataDirectory: absolute})
	}
	for _, dataDirectory := range []string{"data", "linked-data"} {
		for _, keyPath := range []string{"data/key", "linked-key", "linked-data/key"} {
			require.ErrorContains(t, readKeys(keyPath, dataDirectory), "is inside --data-dir", "%s in %s", keyPath, dataDirectory)
		}
		require.NoError(t, readKeys("data-key", dataDirectory))
	}
	require.NoError(t, readKeys("data-key", "absent"))
}

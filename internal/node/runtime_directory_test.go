package node

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuntimeDirectoryThatLinksIntoTheDataDirectoryIsRefused(t *testing.T) {
	dataDirectory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(dataDirectory, link))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, paths := range [][2]string{{dataDirectory, link}, {dataDirectory, link + "/absent"}, {link + "/new", dataDirectory + "/new/run"}} {
		config := Config{DataDirectory: paths[0], RuntimeDirectory: paths[1], Logger: slog.New(slog.DiscardHandler)}
		require.ErrorContains(t, Run(ctx, config, func(int) {}), "is inside --data-dir", "%s", paths)
	}
}

package process

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestFirstBodyDirectoryCanBeAddedOnAFullVolume(t *testing.T) {
	runInMountNamespace(t, func() {
		config := localcluster.Config{Binary: binaryPath, ServerLauncher: getServerLauncher(), Directory: t.TempDir(), NodeCount: 1, ShardCount: 1}
		require.NoError(t, config.ChooseFreeAddresses())
		cluster, err := localcluster.New(config)
		require.NoError(t, err)
		defer cluster.Close()
		node := cluster.GetNode(0)
		mountVolume(t, node.DataDirectory)
		ctx, cancel := context.WithTimeout(t.Context(), healTimeout)
		defer cancel()
		require.NoError(t, cluster.Start(ctx))
		require.NoError(t, node.Stop())
		fillVolume(t, node)
		node.ExtraFlags = []string{"--body-dir", filepath.Join(node.DataDirectory, "bodies"), "--body-dir", t.TempDir()}
		require.NoError(t, cluster.Start(ctx))
		require.FileExists(t, filepath.Join(node.DataDirectory, "mounts.json"))
	})
}

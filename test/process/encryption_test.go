package process

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
)

// readDataFiles returns the content of each file under directory by its path.
func readDataFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = string(content)
		return err
	}))
	return files
}

func hasText(files map[string]string, text string) bool {
	for _, content := range files {
		if strings.Contains(content, text) {
			return true
		}
	}
	return false
}

func TestMetadataKeyHidesSecretsAndEarlierReleaseRefusesTheDirectory(t *testing.T) {
	runCluster(t, 1, func(ctx context.Context, bed *testbed.Testbed) error {
		const objectName = "a-name-that-reveals-something"
		node, stored, released := bed.GetNode(0), newArchive(ctx, bed), buildRelease(t, cluster.Version3)
		stored.node = node
		stored.put("private", "")
		stored.putObject("private/"+objectName, 1000)
		secrets := []string{objectName, stored.createKey().SecretAccessKey}
		require.NoError(t, node.Stop())
		for _, secret := range secrets {
			require.True(t, hasText(readDataFiles(t, node.DataDirectory), secret), "the search misses plain text")
		}

		first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
		require.NoError(t, os.WriteFile(first, []byte(strings.Repeat("1", 64)+"\n"), 0o600))
		require.NoError(t, os.WriteFile(second, []byte(strings.Repeat("2", 64)+"\n"), 0o600))
		restartWithFlags := func(flags ...string) {
			node.ExtraFlags = flags
			require.NoError(t, startWithBinary(ctx, bed, node, binaryPath))
			require.NoError(t, stored.check(node))
			secrets = append(secrets, stored.createKey().SecretAccessKey)
			output, err := node.RunAdminCommand(ctx, "status")
			require.NoError(t, err)
			require.Contains(t, string(output), "Metadata encrypted on 1 of 1 nodes")
			key, err := os.ReadFile(flags[1])
			require.NoError(t, err)
			require.Contains(t, string(output), "key "+cryptfs.Key(strings.TrimSpace(string(key))).GetID().String()+" is needed by node0")
			require.NoError(t, node.Stop())
			for _, secret := range secrets {
				require.False(t, hasText(readDataFiles(t, node.DataDirectory), secret))
			}
		}
		restartWithFlags("--metadata-key-file", first)
		restartWithFlags("--metadata-key-file", first, "--previous-metadata-key-file", second) // The files are swapped.
		restartWithFlags("--metadata-key-file", second, "--previous-metadata-key-file", first)

		expected := readDataFiles(t, node.DataDirectory)
		requireRefusedStart(t, node, binaryPath, cryptfs.ErrWrongKey)
		node.Binary = released
		_, err := node.RunAdminCommand(ctx, "server", "--name", node.Name, "--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory,
			"--s3-addr", node.S3Address, "--peer-addr", node.PeerAddress, "--admin-addr", node.AdminAddress, "--join", node.PeerAddress)
		require.ErrorContains(t, err, "encrypted-needs-metadata-key-file")
		require.Equal(t, expected, readDataFiles(t, node.DataDirectory))
		restartWithFlags("--metadata-key-file", second)
		return startWithBinary(ctx, bed, node, binaryPath)
	})
}

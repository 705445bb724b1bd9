package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestNodeSalvagesCorruptTablesWithoutExiting(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
		require.NoError(t, err)
		node := bed.GetNode(1)
		// The restart turns the write-ahead log into a table.
		require.NoError(t, errors.Join(node.Stop(), node.Start(ctx), node.Stop(), rotTables(node)))
		return runUnderLoad(ctx, generator, func() error {
			return errors.Join(node.Start(ctx), waitUntil("the metadata is quarantined", func() (bool, error) {
				paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "metadata.suspect-*"))
				return len(paths) > 0, err
			}), bed.VerifyHealed(ctx))
		})
	})
}

// rotTables inverts a byte in the first block of each table, which holds rows that a start reads.
func rotTables(node *localcluster.Node) error {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "metadata", "*.sst"))
	if err != nil || len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("%s has no metadata table", node.Name))
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		content[0] ^= 0xff
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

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
		return runUnderLoad(ctx, generator, func() error {
			return errors.Join(restartWithRottenTables(ctx, bed.GetNode(1)), bed.VerifyHealed(ctx))
		})
	})
}

// restartWithRottenTables returns once node has quarantined its metadata directory.
func restartWithRottenTables(ctx context.Context, node *localcluster.Node) error {
	// The first restart turns the write-ahead log into a table.
	if err := errors.Join(node.Stop(), node.Start(ctx), node.Stop(), rotTables(node), node.Start(ctx)); err != nil {
		return err
	}
	return waitUntil("the metadata is quarantined", func() (bool, error) {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "metadata.suspect-*"))
		return len(paths) > 0, err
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

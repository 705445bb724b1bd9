package process

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/localcluster"
)

// findShardWithoutControlMajority returns the replicas of a shard whose nodes the control group can spare.
func findShardWithoutControlMajority(status *adminapi.Status) map[string]bool {
	for _, shard := range status.Shards {
		names, spareCount := map[string]bool{}, 0
		for _, replica := range shard.Replicas {
			names[replica.Node] = true
		}
		for _, replica := range status.Control.Replicas {
			if !names[replica.Node] {
				spareCount++
			}
		}
		if 2*spareCount > len(status.Control.Replicas) {
			return names
		}
	}
	return nil
}

func TestRecoveryAtVersion1RecreatesNoShardThatANodeStillHolds(t *testing.T) {
	config := buildConfig(t, 6)
	config.Binary = buildRelease(t, releasedCommits[cluster.Version1])
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		_, err := bed.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "true")
		require.NoError(t, err)
		for _, node := range bed.ListNodes() {
			require.NoError(t, restartWithBinary(ctx, bed, node, binaryPath))
		}
		output, err := bed.RunAdminCommand(ctx, "status", "--all-shards", "--json")
		require.NoError(t, err)
		var status adminapi.Status
		require.NoError(t, json.Unmarshal(output, &status))
		isReplaced := findShardWithoutControlMajority(&status)
		require.NotEmpty(t, isReplaced)
		var intact *localcluster.Node
		for _, node := range bed.ListNodes() {
			if !isReplaced[node.Name] {
				intact = node
				continue
			}
			node.Kill()
			directory := filepath.Join(node.DataDirectory, "metadata")
			require.NoError(t, os.Rename(directory, directory+".suspect-1"))
		}
		require.NoError(t, bed.Start(ctx))
		_, err = intact.RunAdminCommand(ctx, "cluster", "recover", "--dry-run")
		require.ErrorContains(t, err, "hold-upgrade false")
		_, err = intact.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "false")
		return errors.Join(err, waitUntil("the plan uses the quarantined replicas", func() (bool, error) {
			plan, err := intact.RunAdminCommand(ctx, "cluster", "recover", "--dry-run")
			return err == nil && strings.Contains(string(plan), "starts again from its rows") && !strings.Contains(string(plan), "--recreate"), nil
		}))
	}))
}

package process

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/cluster"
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
		upgradeUnderHold(ctx, t, bed)
		isReplaced := findShardWithoutControlMajority(fetchFullStatus(ctx, t, bed))
		require.NotEmpty(t, isReplaced)
		var intact *localcluster.Node
		for _, node := range bed.ListNodes() {
			if !isReplaced[node.Name] {
				intact = node
				continue
			}
			setMetadataAside(t, node)
		}
		require.NoError(t, bed.Start(ctx))
		_, err := intact.RunAdminCommand(ctx, "cluster", "recover", "--dry-run")
		require.ErrorContains(t, err, "hold-upgrade false")
		_, err = intact.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "false")
		return errors.Join(err, waitUntil("the plan uses the quarantined replicas", func() (bool, error) {
			plan, err := intact.RunAdminCommand(ctx, "cluster", "recover", "--dry-run")
			return err == nil && strings.Contains(string(plan), "starts again from its rows") && !strings.Contains(string(plan), "--recreate"), nil
		}))
	}))
}

func upgradeUnderHold(ctx context.Context, t *testing.T, bed *testbed.Testbed) {
	_, err := bed.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "true")
	require.NoError(t, err)
	for _, node := range bed.ListNodes() {
		require.NoError(t, restartWithBinary(ctx, bed, node, binaryPath))
	}
}

func fetchFullStatus(ctx context.Context, t *testing.T, bed *testbed.Testbed) *adminapi.Status {
	output, err := bed.RunAdminCommand(ctx, "status", "--all-shards", "--json")
	require.NoError(t, err)
	var status adminapi.Status
	require.NoError(t, json.Unmarshal(output, &status))
	return &status
}

func setMetadataAside(t *testing.T, node *localcluster.Node) {
	node.Kill()
	directory := filepath.Join(node.DataDirectory, "metadata")
	require.NoError(t, os.Rename(directory, directory+".suspect-1"))
}

func TestRecoveryAtVersion1RecoversTheControlGroupFirst(t *testing.T) {
	config := buildConfig(t, 4)
	config.Binary = buildRelease(t, releasedCommits[cluster.Version1])
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		upgradeUnderHold(ctx, t, bed)
		generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), 3)
		require.NoError(t, err)
		var intact *localcluster.Node
		voters := fetchFullStatus(ctx, t, bed).Control.Replicas
		for _, node := range bed.ListNodes() {
			if slices.ContainsFunc(voters, func(voter adminapi.ReplicaStatus) bool { return voter.Node == node.Name }) {
				setMetadataAside(t, node)
			} else {
				intact = node
			}
		}
		for _, node := range bed.ListNodes() {
			if node != intact {
				require.NoError(t, node.Start(ctx))
			}
		}
		_, err = intact.RunAdminCommand(ctx, "cluster", "recover", "--recreate", "--yes")
		require.ErrorContains(t, err, "only the control group is recovered")
		_, err = intact.RunAdminCommand(ctx, "config", "set", "hold-upgrade", "false")
		require.NoError(t, err)
		require.NoError(t, waitUntil("the shards are recovered", func() (bool, error) {
			_, err := intact.RunAdminCommand(ctx, "cluster", "recover", "--yes")
			return err == nil, nil
		}))
		return errors.Join(bed.WaitHealed(ctx, healTimeout), generator.ReadBack(ctx, readBackWorkers).Check())
	}))
}

package process

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const snapshotName = "copy"

func forEachNode(nodes []*localcluster.Node, action func(*localcluster.Node) error) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, action(node))
	}
	return err
}

// saveCopies stops all nodes, and then copies their data directories.
func saveCopies(ctx context.Context, nodes []*localcluster.Node) error {
	return errors.Join(forEachNode(nodes, (*localcluster.Node).Stop),
		forEachNode(nodes, func(node *localcluster.Node) error { return node.SaveSnapshot(ctx, snapshotName) }))
}

// startFromCopies also removes the markers, as a reboot does.
func startFromCopies(ctx context.Context, nodes []*localcluster.Node) error {
	return forEachNode(nodes, func(node *localcluster.Node) error {
		return errors.Join(node.RestoreSnapshot(ctx, snapshotName), os.RemoveAll(node.RuntimeDirectory), node.Start(ctx))
	})
}

func waitForProblem(ctx context.Context, bed *testbed.Testbed, code string) error {
	return waitUntil("the status has "+code, func() (bool, error) {
		status, err := readStatus(ctx, bed)
		return err == nil && slices.ContainsFunc(status.Problems, func(problem adminapi.Problem) bool { return problem.Code == code }), nil
	})
}

func TestClusterServesAfterACopyOfEveryDataDirectory(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
		require.NoError(t, err)
		require.NoError(t, errors.Join(saveCopies(ctx, bed.ListNodes()), startFromCopies(ctx, bed.ListNodes())))
		return errors.Join(bed.VerifyHealed(ctx), generator.ReadBack(ctx, readBackWorkers).Check())
	})
}

func TestWritesThatARestoreAndARecoveryLostAreListedAndDiscarded(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		nodes := bed.ListNodes()
		restored, original := nodes[:2], nodes[2]
		runCommand := func(arguments ...string) []byte {
			output, err := nodes[0].RunAdminCommand(ctx, arguments...)
			require.NoError(t, err)
			return output
		}
		require.NoError(t, errors.Join(saveCopies(ctx, nodes), forEachNode(nodes, func(node *localcluster.Node) error { return node.Start(ctx) })))
		_, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
		require.NoError(t, errors.Join(err, forEachNode(nodes, (*localcluster.Node).Stop), startFromCopies(ctx, restored)))

		// The copies wait for the third voter, and continue without its writes once the operator skips it.
		require.NoError(t, waitUntil("the copies serve", func() (bool, error) {
			_, _ = nodes[0].RunAdminCommand(ctx, "node", "skip", original.Name, "--yes")
			status, err := readStatus(ctx, bed)
			return err == nil && status.Health != adminapi.HealthUnavailable && status.IsMapCurrent, nil
		}))
		require.NoError(t, errors.Join(original.Start(ctx), waitForProblem(ctx, bed, "diverged")))
		require.NoError(t, waitUntil("the recovery has healed the cluster", func() (bool, error) {
			_, _ = nodes[0].RunAdminCommand(ctx, "cluster", "recover", "--keep-history-of", nodes[0].Name+","+nodes[1].Name, "--yes")
			return nodes[0].WaitHealed(ctx, 10*time.Second) == nil, nil
		}))

		var listings []struct {
			Shard  json.Number
			Writes []adminapi.UnprovenWrite
		}
		require.NoError(t, waitUntil("every lost write is listed", func() (bool, error) {
			err, writeCount := json.Unmarshal(runCommand("unproven", "list", "--json"), &listings), 0
			for _, listing := range listings {
				writeCount += len(listing.Writes)
			}
			return writeCount >= preloadCount, err
		}))
		require.Contains(t, string(runCommand("unproven", "list")), listings[0].Writes[0].Key)
		arguments := []string{"unproven", "discard", "--yes"}
		for _, listing := range listings {
			arguments = append(arguments, listing.Shard.String())
		}
		runCommand(arguments...)
		require.Contains(t, string(runCommand("unproven", "list")), "No node")
		_, err = nodes[0].RunAdminCommand(ctx, arguments...)
		require.ErrorContains(t, err, "no node that answers keeps unproven writes of shard")
		return bed.VerifyHealed(ctx)
	})
}

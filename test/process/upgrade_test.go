package process

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/metastore"
)

// releasedCommit is the release of cluster version 1.
const releasedCommit = "f128536"

// buildRelease returns the executable of releasedCommit.
func buildRelease(t *testing.T) string {
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	if output, err := exec.Command("git", "-C", "../..", "archive", "--output", archivePath, releasedCommit).CombinedOutput(); err != nil {
		t.Skipf("the upgrade test needs a Git checkout with commit %s: %v: %s", releasedCommit, err, output)
	}
	for _, arguments := range [][]string{{"tar", "-xf", archivePath}, {"go", "build", "-trimpath", "-o", "kavrel", "./cmd/kavrel"}} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "kavrel")
}

func restartWithBinary(ctx context.Context, bed *testbed.Testbed, node *localcluster.Node, binary string) error {
	bed.Logf("restarting %s with %s", node.Name, binary)
	stopErr := node.Stop()
	node.Binary = binary
	if err := errors.Join(stopErr, node.Start(ctx)); err != nil {
		return err
	}
	return errors.Join(node.WaitReady(ctx), bed.WaitHealed(ctx, healTimeout))
}

func TestReleasedClusterUpgradesAndReturnsUnderLoad(t *testing.T) {
	config := buildConfig(t, 4)
	released := buildRelease(t)
	config.Binary = released
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
		if err != nil {
			return err
		}
		nodes := bed.ListNodes()
		restartNodes := func(binary string, nodes []*localcluster.Node) func() error {
			return func() (err error) {
				for index := 0; index < len(nodes) && err == nil; index++ {
					err = restartWithBinary(ctx, bed, nodes[index], binary)
				}
				return err
			}
		}
		setUpgradeHold := func(value string) error {
			_, err := bed.RunAdminCommand(ctx, "config", "set", "hold-upgrade", value)
			return err
		}
		raiseVersion := func() error {
			return errors.Join(setUpgradeHold("false"), waitUntil("the cluster version rises", func() (bool, error) {
				status, err := readStatus(ctx, bed)
				return status.ClusterVersion == cluster.SupportedVersion, err
			}))
		}
		stored := newArchive(ctx, bed)
		for _, step := range []struct {
			name string
			run  func() error
		}{
			{"released", func() error { return setUpgradeHold("true") }},
			{"mixed", restartNodes(binaryPath, nodes[:2])},
			{"held", restartNodes(binaryPath, nodes[2:])},
			{"held-refusal", func() error {
				// A released node would drop the limit from the key.
				_, err := bed.RunAdminCommand(ctx, "key", "create", "--no-delete")
				assert.ErrorContains(t, err, "hold-upgrade false")
				return nil
			}},
			{"half-returned", restartNodes(released, nodes[:2])},
			{"mixed-rebuilt", func() error { return errors.Join(wipeAndHeal(ctx, bed, nodes[1]), wipeAndHeal(ctx, bed, nodes[2])) }},
			{"mixed-salvaged", func() error {
				return errors.Join(restartWithRottenTables(ctx, nodes[3]), bed.WaitHealed(ctx, healTimeout))
			}},
			{"returned", restartNodes(released, nodes[2:])},
			{"held-again", restartNodes(binaryPath, nodes)},
			{"raised", raiseVersion},
			{"rebuilt", func() error { return wipeAndHeal(ctx, bed, nodes[0]) }},
		} {
			bed.Logf("step %s", step.name)
			err := runUnderLoad(ctx, generator, func() error {
				if err := step.run(); err != nil {
					return err
				}
				return errors.Join(stored.extend(step.name+"-first", nodes[0]), stored.extend(step.name+"-last", nodes[3]))
			})
			if err = errors.Join(err, stored.check(nodes[0]), stored.check(nodes[3]), bed.VerifyHealed(ctx)); err != nil {
				return err
			}
		}
		if err := stored.checkContinuedUse(nodes[0]); err != nil {
			return err
		}
		requireRefusedStart(t, nodes[3], released)
		return restartWithBinary(ctx, bed, nodes[3], binaryPath)
	}))
}

// requireRefusedStart runs the server as a command, because the testbed takes the exit of a started node for a crash.
func requireRefusedStart(t *testing.T, node *localcluster.Node, binary string) {
	require.NoError(t, node.Stop())
	node.Binary = binary
	ctx, cancel := context.WithTimeout(t.Context(), healTimeout)
	defer cancel()
	_, err := node.RunAdminCommand(ctx, "server", "--name", node.Name, "--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory,
		"--s3-addr", node.S3Address, "--peer-addr", node.PeerAddress, "--join", node.PeerAddress)
	require.ErrorContains(t, err, metastore.ErrNewerFormat.Error())
}

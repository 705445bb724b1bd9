package process

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/prerequisite"
)

// releasedCommits maps each released cluster version to its commit.
var releasedCommits = map[int]string{cluster.Version1: "f128536", cluster.Version2: "1d27b62"}

// buildRelease returns the executable of commit.
func buildRelease(t *testing.T, commit string) string {
	directory := t.TempDir()
	archivePath := filepath.Join(directory, "source.tar")
	prerequisite.Require(t, "a Git checkout with commit "+commit, exec.Command("git", "-C", "../..", "archive", "--output", archivePath, commit).Run())
	for _, arguments := range [][]string{{"tar", "-xf", archivePath}, {"go", "build", "-trimpath", "-o", "kavrel", "./cmd/kavrel"}} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "kavrel")
}

// restartWithBinary follows "Restart or upgrade" in docs/operations.md.
func restartWithBinary(ctx context.Context, bed *testbed.Testbed, node *localcluster.Node, binary string) error {
	bed.Logf("restarting %s with %s", node.Name, binary)
	if _, err := bed.RunAdminCommand(ctx, "node", "ok-to-stop", node.Name, "--wait", healTimeout.String()); err != nil {
		return err
	}
	if err := node.Stop(); err != nil {
		return err
	}
	return startWithBinary(ctx, bed, node, binary)
}

func startWithBinary(ctx context.Context, bed *testbed.Testbed, node *localcluster.Node, binary string) error {
	node.Binary = binary
	if err := node.Start(ctx); err != nil {
		return err
	}
	return errors.Join(node.WaitReady(ctx), bed.WaitHealed(ctx, healTimeout))
}

// crashWithOpenIntents kills every node right after writes were acknowledged, and starts them with binary. From cluster
// version 2 on, an idle shard logs the decision of its last write 500 ms later, so binary inherits that intent.
func crashWithOpenIntents(ctx context.Context, bed *testbed.Testbed, generator *load.Generator, binary string) error {
	if err := generator.Preload(ctx, 4*bed.GetConfig().ShardCount, readBackWorkers).Check(); err != nil {
		return err
	}
	for _, node := range bed.ListNodes() {
		node.Pause()
	}
	for _, node := range bed.ListNodes() {
		node.Kill()
		node.Binary = binary
	}
	if err := bed.Start(ctx); err != nil {
		return err
	}
	return errors.Join(bed.WaitHealed(ctx, healTimeout), generator.ReadBack(ctx, readBackWorkers).Check())
}

func TestReleasedClusterUpgradesAndReturnsUnderLoad(t *testing.T) {
	t.Parallel()
	for version, commit := range releasedCommits {
		t.Run(commit, func(t *testing.T) {
			config := buildConfig(t, 4)
			config.Binary = buildRelease(t, commit)
			require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
				return checkUpgrade(ctx, t, bed, config.Binary, version)
			}))
		})
	}
}

// checkUpgrade takes a cluster of the executable released, which supports version, to this build and back, and then
// raises its cluster version. Each step stores every kind of data, and is followed by a read-back of all of it.
func checkUpgrade(ctx context.Context, t *testing.T, bed *testbed.Testbed, released string, version int) error {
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
		version = cluster.SupportedVersion
		return errors.Join(setUpgradeHold("false"), waitUntil("the cluster version rises", func() (bool, error) {
			status, err := readStatus(ctx, bed)
			return int(status.ClusterVersion) == version, err
		}))
	}
	stored := newArchive(ctx, bed)
	extendArchive := func(name string, node *localcluster.Node) error {
		if err := stored.extend(name, node); err != nil || version < cluster.Version2 {
			return err
		}
		return stored.extendWithVersion2Data(name, node)
	}
	for _, step := range []struct {
		name string
		// binaryAfterCrash, if set, is what crashWithOpenIntents starts before the load does.
		binaryAfterCrash string
		// waitsForMoves delays only the verification until the rebalance has ended.
		waitsForMoves bool
		run           func() error
	}{
		{name: "released", run: func() error { return setUpgradeHold("true") }},
		{name: "mixed", run: restartNodes(binaryPath, nodes[:2])},
		{name: "held", run: restartNodes(binaryPath, nodes[2:])},
		{name: "held-refusal", run: func() error {
			if version == cluster.Version1 {
				// A released node would drop the limit from the key.
				_, err := bed.RunAdminCommand(ctx, "key", "create", "--no-delete")
				assert.ErrorContains(t, err, "hold-upgrade false")
			}
			return nil
		}},
		{name: "half-returned", run: restartNodes(released, nodes[:2])},
		{name: "mixed-rebuilt", run: func() error { return errors.Join(wipeAndHeal(ctx, bed, nodes[1]), wipeAndHeal(ctx, bed, nodes[2])) }},
		// A released node has then run longest and gets the commands. Its verify fails if the rebalance moves a leader meanwhile.
		{name: "mixed-salvaged", waitsForMoves: version != cluster.Version1, run: func() error {
			return errors.Join(restartWithRottenTables(ctx, nodes[3]), bed.WaitHealed(ctx, healTimeout))
		}},
		{name: "returned", run: restartNodes(released, nodes[2:])},
		{name: "held-after-crash", binaryAfterCrash: binaryPath, run: func() error { return nil }},
		{name: "returned-after-crash", binaryAfterCrash: released, run: func() error { return nil }},
		{name: "held-again", run: restartNodes(binaryPath, nodes)},
		{name: "raised", run: raiseVersion},
		{name: "rebuilt", run: func() error { return wipeAndHeal(ctx, bed, nodes[0]) }},
	} {
		bed.Logf("step %s", step.name)
		if step.binaryAfterCrash != "" {
			if err := crashWithOpenIntents(ctx, bed, generator, step.binaryAfterCrash); err != nil {
				return err
			}
		}
		err := runUnderLoad(ctx, generator, func() error {
			if err := step.run(); err != nil {
				return err
			}
			return errors.Join(extendArchive(step.name+"-first", nodes[0]), extendArchive(step.name+"-last", nodes[3]))
		})
		if err = errors.Join(err, stored.check(nodes[0]), stored.check(nodes[3])); err == nil && step.waitsForMoves {
			_, err = bed.RunAdminCommand(ctx, "wait-healed", "--moves", "--timeout", healTimeout.String())
		}
		if err = errors.Join(err, bed.VerifyHealed(ctx)); err != nil {
			return err
		}
		// The status of the first release has no version.
		if status, err := readStatus(ctx, bed); err != nil || max(int(status.ClusterVersion), cluster.Version1) != version {
			return errors.Join(err, fmt.Errorf("cluster version %d, expected %d", status.ClusterVersion, version))
		}
	}
	bed.Logf("reading everything without %s", nodes[3].Name)
	nodes[3].Kill()
	if err := errors.Join(generator.ReadBack(ctx, readBackWorkers).Check(), stored.check(nodes[0])); err != nil {
		return err
	}
	if err := errors.Join(startWithBinary(ctx, bed, nodes[3], binaryPath), stored.checkContinuedUse(nodes[0])); err != nil {
		return err
	}
	requireRefusedStart(t, nodes[3], released)
	return startWithBinary(ctx, bed, nodes[3], binaryPath)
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

package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
	"github.com/kavrel/kavrel/test/prerequisite"
)

// releasedCommits maps each released cluster version to its commit.
var releasedCommits = map[int]string{cluster.Version1: "f128536", cluster.Version2: "1d27b62", cluster.Version3: "ff7e82e", cluster.Version4: "eea5d304"}

// buildRelease returns the executable of the release that supports version.
func buildRelease(t *testing.T, version int) string {
	commit, directory := releasedCommits[version], t.TempDir()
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

// restartWithBinary follows docs/upgrade.md.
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

func restartNodes(ctx context.Context, bed *testbed.Testbed, nodes []*localcluster.Node, binary string) (err error) {
	for index := 0; index < len(nodes) && err == nil; index++ {
		err = restartWithBinary(ctx, bed, nodes[index], binary)
	}
	return err
}

// crashAfterWrites kills every node right after writes were acknowledged, and selects binary for its next start. With the
// release of cluster version 2, an idle shard logs the decision of its last write 500 ms later, so that intent stays open.
func crashAfterWrites(ctx context.Context, bed *testbed.Testbed, generator *load.Generator, binary string) error {
	err := generator.Preload(ctx, 4*bed.GetConfig().ShardCount, readBackWorkers).Check()
	for _, node := range bed.ListNodes() {
		node.Pause()
	}
	for _, node := range bed.ListNodes() {
		node.Kill()
		node.Binary = binary
	}
	return err
}

func setUpgradeHold(ctx context.Context, bed *testbed.Testbed, isHeld bool) error {
	_, err := bed.RunAdminCommand(ctx, "config", "set", "hold-upgrade", strconv.FormatBool(isHeld))
	return err
}

func checkClusterVersion(ctx context.Context, bed *testbed.Testbed, expected int) error {
	// The status of the first release has no version.
	if status, err := readStatus(ctx, bed); err != nil || max(int(status.ClusterVersion), cluster.Version1) != expected {
		return errors.Join(err, fmt.Errorf("cluster version %d, expected %d", status.ClusterVersion, expected))
	}
	return nil
}

func waitForSupportedVersion(ctx context.Context, bed *testbed.Testbed) error {
	return waitUntil("the cluster version rises", func() (bool, error) {
		status, err := readStatus(ctx, bed)
		return status.ClusterVersion == cluster.SupportedVersion, err
	})
}

// extendArchive stores every kind of data that a cluster of version accepts.
func extendArchive(stored *archive, name string, node *localcluster.Node, version int) error {
	if err := stored.extend(name, node); err != nil || version < cluster.Version2 {
		return err
	}
	if err := stored.extendWithVersion2Data(name, node); err != nil || version < cluster.Version4 {
		return err
	}
	return stored.extendWithVersion4Data(name, node)
}

// checkLossOfNodes rebuilds the first node of a cluster of this build, codes all objects, and reads everything without the last
// both before and after that.
func checkLossOfNodes(ctx context.Context, bed *testbed.Testbed, generator *load.Generator, stored *archive) error {
	nodes := bed.ListNodes()
	first, last := nodes[0], nodes[len(nodes)-1]
	if err := runUnderLoad(ctx, generator, func() error { return wipeAndHeal(ctx, bed, first) }); err != nil {
		return err
	}
	readWithoutLast := func() error {
		bed.Logf("reading everything without %s", last.Name)
		last.Kill()
		return errors.Join(generator.ReadBack(ctx, readBackWorkers).Check(), stored.check(first), startWithBinary(ctx, bed, last, binaryPath))
	}
	for _, step := range []func() error{readWithoutLast, stored.codeAllObjects, readWithoutLast} {
		if err := step(); err != nil {
			return err
		}
	}
	return errors.Join(stored.checkContinuedUse(first), bed.VerifyHealed(ctx))
}

func TestReleasedClusterUpgradesAndReturnsUnderLoad(t *testing.T) {
	t.Parallel()
	for version := cluster.MinServingVersion; version < cluster.SupportedVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			config := buildConfig(t, 4)
			config.Binary = buildRelease(t, version)
			require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
				if version >= cluster.Version4 {
					require.NoError(t, encryptMetadata(ctx, t, bed, bed.GetNode(0), bed.GetNode(2)))
				}
				return checkUpgrade(ctx, t, bed, config.Binary, version)
			}))
		})
	}
}

// encryptMetadata restarts each of nodes with a metadata key, which it keeps.
func encryptMetadata(ctx context.Context, t *testing.T, bed *testbed.Testbed, nodes ...*localcluster.Node) error {
	keyPath := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("1", 64)+"\n"), 0o600))
	for _, node := range nodes {
		node.ExtraFlags = append(node.ExtraFlags, "--metadata-key-file", keyPath)
	}
	return restartNodes(ctx, bed, nodes, nodes[0].Binary)
}

// checkUpgrade takes a cluster of the executable released, which has version, to this build and back, and then raises its cluster version.
// Each step stores every kind of data, and is followed by a read-back of all of it and a comparison of the replicas.
func checkUpgrade(ctx context.Context, t *testing.T, bed *testbed.Testbed, released string, version int) error {
	generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
	if err != nil {
		return err
	}
	nodes, stored := bed.ListNodes(), newArchive(ctx, bed)
	newRestart := func(binary string, nodes []*localcluster.Node) func() error {
		return func() error { return restartNodes(ctx, bed, nodes, binary) }
	}
	raiseVersion := func() error {
		version = cluster.SupportedVersion
		return errors.Join(setUpgradeHold(ctx, bed, false), waitForSupportedVersion(ctx, bed))
	}
	for _, step := range []struct {
		name string
		// binaryAfterCrash, if set, is what all nodes run after a crash that precedes the load.
		binaryAfterCrash string
		// waitsForMoves delays only the verification until the rebalance has ended.
		waitsForMoves bool
		run           func() error
	}{
		{name: "released", run: func() error { return setUpgradeHold(ctx, bed, true) }},
		{name: "mixed", run: func() error {
			if err := restartNodes(ctx, bed, nodes[:2], binaryPath); err != nil {
				return err
			}
			return stored.checkVersion5Refusals(t, nodes[0], nodes[3])
		}},
		{name: "held", run: newRestart(binaryPath, nodes[2:])},
		{name: "half-returned", run: newRestart(released, nodes[:2])},
		{name: "mixed-rebuilt", run: func() error { return errors.Join(wipeAndHeal(ctx, bed, nodes[1]), wipeAndHeal(ctx, bed, nodes[2])) }},
		// A released node has then run longest and gets the commands. Its verify fails if the rebalance moves a leader meanwhile.
		{name: "mixed-salvaged", waitsForMoves: true, run: func() error {
			return errors.Join(restartWithRottenTables(ctx, nodes[3]), bed.WaitHealed(ctx, healTimeout))
		}},
		{name: "returned", run: newRestart(released, nodes[2:])},
		{name: "held-after-crash", binaryAfterCrash: binaryPath, run: func() error { return nil }},
		{name: "returned-after-crash", binaryAfterCrash: released, run: func() error { return nil }},
		{name: "held-again", run: newRestart(binaryPath, nodes)},
		{name: "raised", run: raiseVersion},
	} {
		bed.Logf("step %s", step.name)
		if step.binaryAfterCrash != "" {
			if err := errors.Join(crashAfterWrites(ctx, bed, generator, step.binaryAfterCrash), bed.Start(ctx), bed.WaitHealed(ctx, healTimeout)); err != nil {
				return err
			}
			if err := generator.ReadBack(ctx, readBackWorkers).Check(); err != nil {
				return err
			}
		}
		err := runUnderLoad(ctx, generator, func() error {
			if err := step.run(); err != nil {
				return err
			}
			return errors.Join(extendArchive(stored, step.name+"-first", nodes[0], version), extendArchive(stored, step.name+"-last", nodes[3], version),
				stored.checkRetries(step.name+"-retries", [2]*localcluster.Node{nodes[0], nodes[3]}))
		})
		if err = errors.Join(err, stored.check(nodes[0]), stored.check(nodes[3])); err == nil && step.waitsForMoves {
			_, err = bed.RunAdminCommand(ctx, "wait-healed", "--moves", "--timeout", healTimeout.String())
		}
		if err = errors.Join(err, bed.VerifyHealed(ctx), checkClusterVersion(ctx, bed, version)); err != nil {
			return err
		}
	}
	if err := checkLossOfNodes(ctx, bed, generator, stored); err != nil {
		return err
	}
	requireRefusedStart(t, nodes[3], released, metastore.ErrNewerFormat)
	return startWithBinary(ctx, bed, nodes[3], binaryPath)
}

// requireRefusedStart runs the server as a command, because the testbed takes the exit of a started node for a crash.
func requireRefusedStart(t *testing.T, node *localcluster.Node, binary string, expected error) {
	require.NoError(t, node.Stop())
	node.Binary = binary
	ctx, cancel := context.WithTimeout(t.Context(), healTimeout)
	defer cancel()
	_, err := node.RunAdminCommand(ctx, "server", "--name", node.Name, "--data-dir", node.DataDirectory, "--runtime-dir", node.RuntimeDirectory,
		"--s3-addr", node.S3Address, "--peer-addr", node.PeerAddress, "--join", node.PeerAddress)
	require.ErrorContains(t, err, expected.Error())
}

package process

import (
	"context"
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/load"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

func TestOldDataOpensAfterAStopOfAllNodes(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ dataVersion, releaseVersion int }{
		"version 1":                   {cluster.Version1, cluster.Version1},
		"version 2":                   {cluster.Version2, cluster.Version2},
		"version 1 held by version 3": {cluster.Version1, cluster.Version3},
	} {
		t.Run(name, func(t *testing.T) {
			config := buildConfig(t, 4)
			config.Binary = buildRelease(t, test.dataVersion)
			released := buildRelease(t, test.releaseVersion)
			require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
				require.NoError(t, setUpgradeHold(ctx, bed, true))
				if test.releaseVersion != test.dataVersion {
					require.NoError(t, restartNodes(ctx, bed, bed.ListNodes(), released))
				}
				checkOldData(ctx, t, bed, released, test.dataVersion)
				return nil
			}))
		})
	}
}

// This follows docs/upgrade.md, and reboots every machine during the stop.
func TestOldDataOpensAfterAnOrderlyStop(t *testing.T) {
	config := buildConfig(t, 3)
	config.Binary = buildRelease(t, cluster.Version2)
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		stored := newArchive(ctx, bed)
		require.NoError(t, errors.Join(extendArchive(stored, "old", bed.GetNode(0), cluster.Version2), bed.WaitHealed(ctx, healTimeout)))
		for _, node := range bed.ListNodes() {
			require.NoError(t, errors.Join(node.Stop(), os.RemoveAll(node.RuntimeDirectory)))
			node.Binary = binaryPath
		}
		require.NoError(t, errors.Join(bed.Start(ctx), bed.WaitHealed(ctx, healTimeout)))
		return errors.Join(checkClusterVersion(ctx, bed, cluster.SupportedVersion), stored.check(bed.GetNode(1)), stored.checkContinuedUse(bed.GetNode(2)), bed.VerifyHealed(ctx))
	}))
}

func TestDataOfThePreviousReleaseOpensAfterARebootOfAllNodes(t *testing.T) {
	t.Parallel()
	const version = cluster.SupportedVersion - 1
	for name, isCrash := range map[string]bool{"stop": false, "crash": true} {
		t.Run(name, func(t *testing.T) {
			config := buildConfig(t, 4)
			config.Binary = buildRelease(t, version)
			require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
				nodes, stored := bed.ListNodes(), newArchive(ctx, bed)
				require.NoError(t, encryptMetadata(ctx, t, bed, nodes[1]))
				generator, err := newGenerator(ctx, bed, bed.ListEndpoints(), load.DefaultMaxAttempts)
				require.NoError(t, err)
				require.NoError(t, runUnderLoad(ctx, generator, func() error { return extendArchive(stored, "old", nodes[0], version) }))
				if isCrash {
					require.NoError(t, crashAfterWrites(ctx, bed, generator, binaryPath))
				}
				for _, node := range nodes {
					require.NoError(t, errors.Join(node.Stop(), os.RemoveAll(node.RuntimeDirectory)))
					node.Binary = binaryPath
				}
				require.NoError(t, errors.Join(bed.Start(ctx), bed.WaitHealed(ctx, healTimeout), waitForSupportedVersion(ctx, bed)))
				require.NoError(t, errors.Join(generator.ReadBack(ctx, readBackWorkers).Check(), stored.check(nodes[1]), wipeAndHeal(ctx, bed, nodes[0])))
				return errors.Join(generator.ReadBack(ctx, readBackWorkers).Check(), stored.check(nodes[0]), stored.checkContinuedUse(nodes[2]), bed.VerifyHealed(ctx))
			}))
		})
	}
}

func TestRecoveryOpensTheDataOfVersion1FromOneNode(t *testing.T) {
	config := buildConfig(t, 3)
	config.Binary = buildRelease(t, cluster.Version1)
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		nodes, stored := bed.ListNodes(), newArchive(ctx, bed)
		require.NoError(t, errors.Join(extendArchive(stored, "old", nodes[0], cluster.Version1), bed.VerifyHealed(ctx)))
		for _, node := range nodes {
			node.Kill()
		}
		nodes[0].Binary = binaryPath
		require.NoError(t, nodes[0].Start(ctx))
		_, err := nodes[0].RunAdminCommand(ctx, "cluster", "recover", nodes[1].Name, nodes[2].Name, "--yes")
		require.NoError(t, err)
		return errors.Join(waitForSupportedVersion(ctx, bed), stored.check(nodes[0]))
	}))
}

// checkOldData fills a cluster of the executable released, which has version, and opens it with this build.
func checkOldData(ctx context.Context, t *testing.T, bed *testbed.Testbed, released string, version int) {
	nodes, stored := bed.ListNodes(), newArchive(ctx, bed)
	present, absent := nodes[:3], nodes[3]
	generator, err := newGenerator(ctx, bed, listOtherEndpoints(bed, absent), load.DefaultMaxAttempts)
	require.NoError(t, err)
	require.NoError(t, runUnderLoad(ctx, generator, func() error { return extendArchive(stored, "old", nodes[0], version) }))

	bed.Logf("starting this build beside the release")
	requireRefusedStart(t, absent, binaryPath, control.ErrObsoletePeer)
	require.NoError(t, errors.Join(startWithBinary(ctx, bed, absent, released), stored.check(absent), bed.VerifyHealed(ctx)))
	require.NoError(t, checkClusterVersion(ctx, bed, version))

	// The absent node applies the remaining entries of the release with this build.
	absent.Kill()
	stored.node = present[0]
	const lateKey = "old-public/late"
	lateAttempt := signLatePut(t, stored, nodes[0], lateKey)
	stored.put(lateKey, "late", "Amz-Sdk-Invocation-Id: late", "Amz-Sdk-Request: attempt=2")
	stored.sendAs(stored.root, http.StatusNoContent, http.MethodDelete, lateKey, nil)
	// The fence has whole seconds.
	time.Sleep(time.Second)

	bed.Logf("opening the data without %s", absent.Name)
	require.NoError(t, crashAfterWrites(ctx, bed, generator, binaryPath))
	for _, node := range present {
		require.NoError(t, node.Start(ctx))
	}
	// The markers of the first two releases prove nothing, so the start-up check needs every voter or the operator.
	_, err = present[0].RunAdminCommand(ctx, "node", "skip", absent.Name, "--yes")
	require.NoError(t, err)
	readyCtx, cancel := context.WithTimeout(ctx, healTimeout)
	defer cancel()
	for _, node := range present {
		require.NoError(t, node.WaitReady(readyCtx))
	}
	require.NoError(t, errors.Join(generator.ReadBack(ctx, readBackWorkers).Check(), checkClusterVersion(ctx, bed, cluster.SupportedVersion)))
	response, err := http.DefaultClient.Do(lateAttempt)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.NoError(t, stored.check(nodes[0]))

	require.NoError(t, runUnderLoad(ctx, generator, func() error {
		return errors.Join(startWithBinary(ctx, bed, absent, binaryPath), extendArchive(stored, "new", absent, cluster.SupportedVersion))
	}))
	require.NoError(t, checkLossOfNodes(ctx, bed, generator, stored))
	requireRefusedStart(t, absent, released, metastore.ErrNewerFormat)
}

// signLatePut returns the first attempt of a call that stores "late" under target.
func signLatePut(t *testing.T, stored *archive, node *localcluster.Node, target string) *http.Request {
	const unsignedPayload = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, node.GetEndpoint()+"/"+target, strings.NewReader("late"))
	require.NoError(t, err)
	request.Close = true
	request.Header = http.Header{"Amz-Sdk-Invocation-Id": {"late"}, "Amz-Sdk-Request": {"attempt=1"}, "X-Amz-Content-Sha256": {unsignedPayload}}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), stored.root, request, unsignedPayload, "s3", "us-east-1", time.Now()))
	return request
}

package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestRetryBetweenTheFirstReleaseAndThisBuildTakesEffectOnce(t *testing.T) {
	checkRetriesAtVersion1(t, cluster.Version1)
}

func TestRetryBetweenTheSecondReleaseAndThisBuildTakesEffectOnceAtVersion1(t *testing.T) {
	checkRetriesAtVersion1(t, cluster.Version2)
}

// waitForRelease returns once the map of node has a member whose release supports version.
func waitForRelease(t *testing.T, node *localcluster.Node, version uint32) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		path := filepath.Join(t.TempDir(), "export.json")
		_, err := node.RunAdminCommand(t.Context(), "cluster", "export", path)
		require.NoError(collector, err)
		data, err := os.ReadFile(path)
		var backup adminapi.Backup
		var exported cluster.Map
		require.NoError(collector, errors.Join(err, json.Unmarshal(data, &backup)))
		require.NoError(collector, codec.Unmarshal(backup.Map, &exported))
		require.True(collector, slices.ContainsFunc(slices.Collect(maps.Values(exported.Nodes)), func(member *cluster.Node) bool { return member.SupportedVersion == version }))
	}, healTimeout, 100*time.Millisecond)
}

// checkRetriesAtVersion1 sends one attempt of each call to this build, and one to the release of version.
func checkRetriesAtVersion1(t *testing.T, version uint32) {
	earlierBinary := buildRelease(t, releasedCommits[int(version)])
	config := buildConfig(t, 3)
	currentBinary := config.Binary
	config.Binary = buildRelease(t, releasedCommits[cluster.Version1])
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		nodes, client := bed.ListNodes(), newArchive(ctx, bed)
		require.NoError(t, restartWithBinary(ctx, bed, nodes[0], currentBinary))
		require.NoError(t, restartWithBinary(ctx, bed, nodes[1], earlierBinary))
		waitForRelease(t, nodes[0], version)
		sendDelete := func(number int) {
			client.node = nodes[1]
			client.sendAs(client.root, http.StatusNoContent, http.MethodDelete, "retries/key", nil,
				"Amz-Sdk-Invocation-Id: upgrade", fmt.Sprint("Amz-Sdk-Request: attempt=", number))
		}
		client.node = nodes[0]
		client.put("retries", "")
		client.put("retries/source", "source")
		for callIndex, call := range []struct {
			method, target, body string
			status               int
			headers              []string
		}{
			{http.MethodPut, "retries/key", "older", http.StatusOK, nil},
			{http.MethodPut, "retries/key", generateBody(1 << 20), http.StatusOK, nil},
			{http.MethodPut, "retries/key", "", http.StatusOK, []string{"X-Amz-Copy-Source: retries/source"}},
			{http.MethodDelete, "retries/key", "", http.StatusNoContent, nil},
			{http.MethodPost, "retries?delete", "<Delete><Object><Key>key</Key></Object></Delete>", http.StatusOK, nil},
		} {
			for firstNodeIndex := range 2 {
				sendAttempt := func(number, nodeIndex int) {
					client.node = nodes[nodeIndex]
					headers := []string{fmt.Sprintf("Amz-Sdk-Invocation-Id: %d-%d", callIndex, firstNodeIndex), fmt.Sprint("Amz-Sdk-Request: attempt=", number)}
					client.sendAs(client.root, call.status, call.method, call.target, []byte(call.body), append(headers, call.headers...)...)
				}
				sendAttempt(1, firstNodeIndex)
				client.put("retries/key", "newer")
				sendAttempt(2, 1-firstNodeIndex)
				stored := client.getAs(client.root, http.StatusOK, "retries/key")
				require.NoError(t, client.err)
				require.True(t, string(stored.body) == "newer", "call %d, first sent to node %d, took effect twice", callIndex, firstNodeIndex)
			}
		}
		sendDelete(1)
		client.put("retries/key", "newer")
		require.NoError(t, restartWithBinary(ctx, bed, nodes[1], currentBinary))
		sendDelete(2)
		client.getAs(client.root, http.StatusOK, "retries/key")
		return client.err
	}))
}

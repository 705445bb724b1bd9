package process

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/cluster"
)

func TestRetryBetweenTheFirstReleaseAndThisBuildTakesEffectOnce(t *testing.T) {
	checkRetriesAtVersion1(t, releasedCommits[cluster.Version1])
}

func TestRetryBetweenTheSecondReleaseAndThisBuildTakesEffectOnceAtVersion1(t *testing.T) {
	checkRetriesAtVersion1(t, releasedCommits[cluster.Version2])
}

// checkRetriesAtVersion1 sends one attempt of each call to this build, and one to the release at commit.
func checkRetriesAtVersion1(t *testing.T, commit string) {
	earlierBinary := buildRelease(t, commit)
	config := buildConfig(t, 3)
	currentBinary := config.Binary
	config.Binary = buildRelease(t, releasedCommits[cluster.Version1])
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		nodes, client := bed.ListNodes(), newArchive(ctx, bed)
		require.NoError(t, restartWithBinary(ctx, bed, nodes[0], currentBinary))
		require.NoError(t, restartWithBinary(ctx, bed, nodes[1], earlierBinary))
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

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
	config := buildConfig(t, 3)
	currentBinary := config.Binary
	config.Binary = buildRelease(t, releasedCommits[cluster.Version1])
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		nodes, client := bed.ListNodes(), newArchive(ctx, bed)
		require.NoError(t, restartWithBinary(ctx, bed, nodes[0], currentBinary))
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
		return nil
	}))
}

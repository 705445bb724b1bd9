package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// The gateway regains its peers within the 10 s for which it repeats a proposal.
func TestOldWriteIsProposedOnlyForAClientThatIsKnownToWait(t *testing.T) {
	for name, test := range map[string]struct {
		method, target, body string
		isProxied            bool
		expectedStatus       int
	}{
		"direct deletion":     {http.MethodDelete, "/bucket/key", "", false, http.StatusNoContent},
		"proxied deletion":    {http.MethodDelete, "/bucket/key", "", true, http.StatusServiceUnavailable},
		"proxied upload":      {http.MethodPut, "/bucket/key", "old", true, http.StatusServiceUnavailable},
		"proxied bucket call": {http.MethodPut, "/bucket?lifecycle", expiryDocument, true, http.StatusServiceUnavailable},
		"proxied batch":       {http.MethodPost, "/bucket?delete", "<Delete><Object><Key>key</Key></Object></Delete>", true, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, gateway, _ := f.getShardMachines()
				f.putObject(gateway, "key", objectSize)
				f.Partition(gateway)
				call := f.newCall(test.method, test.target, test.body)
				if test.isProxied {
					call = call.copyWithProxyID()
				}
				time.AfterFunc(6500*time.Millisecond, f.Network.Heal)
				response, err := gateway.SendS3Request(t.Context(), call.request)
				require.NoError(t, err)
				require.Equal(t, test.expectedStatus, response.Status, "%s", response.Body)
				if response.Status == http.StatusServiceUnavailable {
					require.Contains(t, string(response.Body), "behind a proxy")
					time.Sleep(time.Minute)
					f.requireObjects(leader)
					require.Empty(t, f.GetMap().Buckets[bucketName].LifecycleRules)
				}
			})
		})
	}
}

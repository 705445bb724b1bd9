package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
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

func TestLeaderRefusesAProposalThatArrivesAfterItsDeadline(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				leader, gateway, _ := f.getShardMachines()
				gateway.SetClockOffset(clockOffset)
				time.Sleep(clockSampleDelay)
				f.putObject(gateway, "key", objectSize)
				bucket := f.GetMap().Buckets[bucketName]
				deleteKey := func(checker object.AbandonmentChecker) error {
					deletion := &object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "key"}}}}
					_, err := gateway.GetNode().Gateway.Mutate(object.WithAbandonmentChecker(t.Context(), checker), bucket, deletion)
					return err
				}
				require.ErrorIs(t, deleteKey(&pausingChecker{}), object.ErrRequestAbandoned)
				f.requireObjects(leader)
				f.deleteObject(gateway, "key")
			})
		})
	}
}

// pausingChecker allows one proposal, and then pauses until its client has left.
type pausingChecker struct{ hasPaused bool }

func (c *pausingChecker) CheckAbandonment() (time.Duration, error) {
	if c.hasPaused {
		return 0, object.ErrRequestAbandoned
	}
	c.hasPaused = true
	time.Sleep(2 * time.Second)
	return time.Second, nil
}

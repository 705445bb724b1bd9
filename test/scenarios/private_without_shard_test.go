package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// makePrivateWithoutAShard publishes the bucket, kills two voters of one shard, and returns the answer to making the bucket private.
func (f *fixture) makePrivateWithoutAShard() (response simcluster.Response, killed []*machine) {
	f.putObjects(f.GetMachine(0), 16)
	f.setBucketACL(f.GetMachine(0), "public-read-objects")
	voters := f.listVoters(onlyShard)
	killed = voters[:2]
	require.Len(f.t, f.listVoters(cluster.ControlGroup), 5)
	for _, m := range killed {
		m.Kill()
	}
	time.Sleep(5 * time.Second)
	answer, err := voters[2].SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket?acl", Header: http.Header{"X-Amz-Acl": {"private"}}})
	require.NoError(f.t, err)
	return *answer, killed
}

func TestBucketBecomesPrivateOnRunningNodesWhileAShardIsUnavailable(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 7}, func(t *testing.T, f *fixture) {
		response, killed := f.makePrivateWithoutAShard()
		require.Contains(t, string(response.Body), "The change is recorded")
		requirePrivate := func() {
			for _, m := range f.ListRunningMachines() {
				for index := range 16 {
					require.Equal(t, http.StatusForbidden, f.getAnonymousStatus(m, bucketName, formatKey(index)))
				}
			}
		}
		requirePrivate()
		f.startMachines(killed...)
		f.waitUntil("the change is delivered", time.Minute, func() bool { return !f.GetMap().Buckets[bucketName].NeedsDelivery() })
		requirePrivate()
	})
}

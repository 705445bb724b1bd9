package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// killShardMajority kills two voters of onlyShard, which the control group can spare.
func (f *fixture) killShardMajority() (killed []*machine, survivor *machine) {
	require.Len(f.t, f.listVoters(cluster.ControlGroup), 5)
	voters := f.listVoters(onlyShard)
	for _, m := range voters[:2] {
		m.Kill()
	}
	time.Sleep(5 * time.Second)
	return voters[:2], voters[2]
}

// makePrivateWithoutAShard publishes the bucket, and returns the answer to making it private after killShardMajority.
func (f *fixture) makePrivateWithoutAShard() (response simcluster.Response, killed []*machine) {
	f.putObjects(f.GetMachine(0), 16)
	f.setBucketACL(f.GetMachine(0), "public-read-objects")
	killed, survivor := f.killShardMajority()
	answer, err := survivor.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket?acl", Header: http.Header{"X-Amz-Acl": {"private"}}})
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

func TestFirstPublicUploadNeedsNoOtherShard(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 7, ShardCount: 7}, func(t *testing.T, f *fixture) {
		killed, gateway := f.killShardMajority()
		index := 0
		for send(gateway, http.MethodPut, formatKey(index), nil).Status != http.StatusOK {
			index++
			require.Less(t, index, 16, "keys that were tried")
		}
		key := formatKey(index)
		response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket/" + key, Header: http.Header{"X-Amz-Acl": {"public-read"}}})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
		for _, m := range f.ListRunningMachines() {
			require.Equal(t, http.StatusOK, f.getAnonymousStatus(m, bucketName, key))
		}
		f.startMachines(killed...)
		f.waitUntil("the change is delivered", 2*time.Minute, func() bool { return !f.GetMap().Buckets[bucketName].NeedsDelivery() })
	})
}

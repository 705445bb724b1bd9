package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/shardclient"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// sendWithStaleMap hides change from gateway, which then receives requests just before it is connected again.
func (f *fixture) sendWithStaleMap(gateway *machine, change func(), requests ...simcluster.Request) []*simcluster.Response {
	f.t.Helper()
	f.Partition(gateway)
	f.waitUntil("another node leads the control group", time.Minute, func() bool {
		leader := f.FindLeader(cluster.ControlGroup)
		return leader != nil && leader != gateway
	})
	change()
	require.Less(f.t, gateway.GetNode().Control.GetMap().Buckets[bucketName].Revision, f.GetMap().Buckets[bucketName].Revision)
	time.AfterFunc(10*time.Millisecond, f.Network.Heal)
	return async.Map(requests, func(request simcluster.Request) *simcluster.Response {
		request.Target = "/" + bucketName + "/" + request.Target
		response, err := gateway.SendS3Request(f.t.Context(), request)
		if err != nil {
			return &simcluster.Response{Body: []byte(err.Error())}
		}
		return response
	})
}

func (f *fixture) setBucketACL(m *machine, acl string) {
	f.t.Helper()
	response, err := m.SendS3Request(f.t.Context(),
		simcluster.Request{Method: http.MethodPut, Target: "/" + bucketName + "?acl", Header: http.Header{"X-Amz-Acl": {acl}}})
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.Status, "%s", response.Body)
}

func TestGatewayWithAStaleMapAppliesTheNewDefaultRetention(t *testing.T) {
	// In three runs of five, the new map arrives before the gateway sends its commands.
	for range 10 {
		checkDefaultRetentionWithAStaleMap(t)
	}
}

func checkDefaultRetentionWithAStaleMap(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		f.configureBucket(leader, "versioning", enabledVersioningDocument)
		f.putObject(leader, "source", objectSize)
		requests := []simcluster.Request{
			{Method: http.MethodPut, Target: "small", Body: makeBody(objectSize)},
			{Method: http.MethodPut, Target: "appended", Body: makeBody(400 * objectSize)},
			{Method: http.MethodPut, Target: "copy", Header: http.Header{"X-Amz-Copy-Source": {bucketName + "/source"}}},
		}
		change := func() { f.configureBucket(leader, "object-lock", defaultRetentionDocument) }
		for index, response := range f.sendWithStaleMap(gateway, change, requests...) {
			require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
			f.requireStatus(http.StatusForbidden, leader, http.MethodDelete, requests[index].Target+"?versionId="+response.Header.Get("X-Amz-Version-Id"), nil)
		}
	})
}

func TestGatewayWithAStaleMapAppliesTheNewAccessSetting(t *testing.T) {
	// In half of the runs, the new map arrives before the gateway sends its queries.
	for range 8 {
		checkAccessSettingWithAStaleMap(t)
	}
}

func checkAccessSettingWithAStaleMap(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		f.setBucketACL(leader, "public-read-objects")
		requireAnonymousStatus := func(acl string, expected ...int) {
			responses := f.sendWithStaleMap(gateway, func() { f.setBucketACL(leader, acl) },
				simcluster.Request{Method: http.MethodGet, Target: "key", IsAnonymous: true},
				simcluster.Request{Method: http.MethodHead, Target: "key", IsAnonymous: true},
				simcluster.Request{Method: http.MethodGet, Target: "key"},
				simcluster.Request{Method: http.MethodGet, Target: "?list-type=2"})
			for _, response := range responses[:2] {
				require.Contains(t, expected, response.Status)
			}
			require.Equal(t, f.objects["key"], responses[2].Body)
			require.Contains(t, string(responses[3].Body), "<Key>key</Key>")
		}
		requireAnonymousStatus("private", http.StatusForbidden)
		requireAnonymousStatus("public-read-objects", http.StatusOK)
	})
}

func TestGatewayThatMissedAChangeDeniesNoPublicRead(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		requireAnonymousStatus := func(expected int, m *machine) {
			response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/bucket/key", IsAnonymous: true})
			require.NoError(t, err)
			require.Equal(t, expected, response.Status, "%s", response.Body)
		}
		requireAnonymousStatus(http.StatusForbidden, gateway)
		f.Partition(gateway)
		time.Sleep(time.Minute)
		f.setBucketACL(leader, "public-read-objects")
		requireAnonymousStatus(http.StatusOK, leader)
		requireAnonymousStatus(http.StatusServiceUnavailable, gateway)
	})
}

func TestExpiryThatWasPlannedUnderADeletedRuleIsRefused(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader := f.waitForLeader(onlyShard)
		f.configureBucket(leader, "lifecycle", expiryDocument)
		f.putObject(leader, "key", objectSize)
		f.requireHealed()
		commands, _, err := shard.NewPlanner(onlyShard).Plan(leader.GetNode().Metadata, f.GetMap(), time.Now().Add(year))
		require.NoError(t, err)
		expiry := commands[len(commands)-1]
		require.Len(t, expiry.Expire.Versions, 1)

		f.requireStatus(http.StatusNoContent, leader, http.MethodDelete, "?lifecycle", nil)
		result, err := leader.GetNode().Shards.ProposeCommand(t.Context(), shardclient.SelectShard(onlyShard), expiry)
		require.NoError(t, err)
		f.requireObjects(leader)
		require.ErrorIs(t, result.Error, object.ErrStaleCommand)
	})
}

func TestSettingIsAcknowledgedOnlyByEveryShardAndOutlivesItsGateway(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		gateway := excludeMachines(f.ListMachines(), leader, first, second)[0]
		first.Stop()
		second.Stop()
		f.requireStatus(http.StatusServiceUnavailable, gateway, http.MethodPut, "?lifecycle", []byte(expiryDocument))
		require.True(t, f.GetMap().Buckets[bucketName].HasPendingSettings)
		gateway.Kill()
		f.startMachines(first, second)
		f.waitUntil("the control leader has delivered the setting", time.Minute, func() bool { return !f.GetMap().Buckets[bucketName].HasPendingSettings })
		query := &object.Query{Bucket: f.GetMap().Buckets[bucketName].ID, BucketRevision: 1, List: &object.ListQuery{}}
		result, err := leader.GetNode().Shards.Query(t.Context(), shardclient.SelectShard(onlyShard), query)
		require.NoError(t, err)
		require.ErrorIs(t, result.Error, object.ErrStaleBucket)
	})
}

package scenarios

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) denyAction(m *machine, action string) {
	f.requireStatus(http.StatusNoContent, m, http.MethodPut, "?policy",
		fmt.Appendf(nil, `{"Statement":{"Effect":"Deny","Principal":"*","Action":%q,"Resource":"arn:aws:s3:::%s/key"}}`, action, bucketName))
}

func TestGatewayWithAStaleMapAppliesTheNewDeny(t *testing.T) {
	// In some runs, the new map arrives before the gateway sends its requests.
	for range 6 {
		runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
			leader, gateway, _ := f.getShardMachines()
			f.putObject(leader, "key", objectSize)
			responses := f.sendWithStaleMap(gateway, func() { f.denyAction(leader, "s3:*") },
				simcluster.Request{Method: http.MethodGet, Target: "key"},
				simcluster.Request{Method: http.MethodPut, Target: "key", Body: makeBody(objectSize)},
				simcluster.Request{Method: http.MethodDelete, Target: "key"},
				simcluster.Request{Method: http.MethodPut, Target: "copy", Header: http.Header{"X-Amz-Copy-Source": {bucketName + "/key"}}})
			for _, response := range responses {
				require.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, response.Status, "%s", response.Body)
			}
			responses = f.sendWithStaleMap(gateway, func() { f.denyAction(leader, "s3:GetObjectAcl") },
				simcluster.Request{Method: http.MethodDelete, Target: "key?tagging"})
			require.NotEqual(t, http.StatusForbidden, responses[0].Status, "a Deny that has been removed refuses nothing")
			f.requireObjects(leader, gateway)
		})
	}
}

func TestGatewayWithAStaleMapKeepsANewQuota(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		leader, gateway := f.waitForLeader(onlyShard), excludeMachines(f.ListMachines(), slices.Concat(f.listVoters(onlyShard), f.listVoters(cluster.ControlGroup))...)[0]
		f.putObject(gateway, "key", objectSize)
		setQuota := func(byteCount int64) func() {
			return func() {
				requireAdminCall(t, leader, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: bucketName, BucketBytes: &byteCount})
			}
		}
		put := simcluster.Request{Method: http.MethodPut, Target: "new", Body: makeBody(objectSize)}
		require.Equal(t, http.StatusOK, f.sendWithStaleMap(gateway, setQuota(10*objectSize), put)[0].Status)
		for _, response := range f.sendWithStaleMap(gateway, setQuota(2*objectSize), put,
			simcluster.Request{Method: http.MethodPut, Target: "copy", Header: http.Header{"X-Amz-Copy-Source": {bucketName + "/key"}}}) {
			require.Contains(t, string(response.Body), "QuotaExceeded")
		}
		require.EqualValues(t, 2*objectSize, requireAdminCall(t, leader, adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName}).Bytes)
	})
}

func TestQuotaCountsEarlierObjectsAndOutlastsALeader(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, first, second := f.getShardMachines()
		f.putObject(leader, "alice/a", objectSize)
		usage := requireAdminCall(t, first, adminapi.SetQuota, adminapi.QuotaRequest{Bucket: bucketName, PrefixBytes: new(int64(2 * objectSize))})
		require.EqualValues(t, objectSize, usage.Bytes)
		sendAttempt := func(m *machine, invocationID string, attemptNumber int) *simcluster.Response {
			response, err := m.SendS3Request(t.Context(), simcluster.Request{
				Method: http.MethodPut, Target: "/" + bucketName + "/alice/b", Body: make([]byte, objectSize), Header: http.Header{
					"Amz-Sdk-Invocation-Id": {invocationID}, "Amz-Sdk-Request": {fmt.Sprint("attempt=", attemptNumber)}, "User-Agent": {"Botocore/1"},
				},
			})
			require.NoError(t, err)
			return response
		}
		require.Equal(t, http.StatusOK, sendAttempt(first, "filling", 1).Status)
		f.Partition(leader)
		time.Sleep(10 * time.Second)

		// The first attempt has filled the quota, and its retry must not report a failure.
		require.Equal(t, http.StatusOK, sendAttempt(second, "filling", 2).Status)
		require.Contains(t, string(sendAttempt(second, "refused", 1).Body), "QuotaExceeded")
		f.putObject(second, "bob/a", objectSize)
		f.deleteObject(second, "alice/a")
		require.Contains(t, string(sendAttempt(first, "refused", 2).Body), "QuotaExceeded")
		f.putObject(second, "alice/c", objectSize)
		usage = requireAdminCall(t, first, adminapi.GetUsage, adminapi.UsageRequest{Bucket: bucketName, Prefix: "alice/"})
		require.EqualValues(t, 2*objectSize, usage.Bytes)
	})
}

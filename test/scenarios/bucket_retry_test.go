package scenarios

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// isBucketRecreatedAfterSuccess sends the retry of a CreateBucket for the existing bucket "other" while the control group
// has no majority, and the first attempt after the bucket's deletion.
func (f *fixture) isBucketRecreatedAfterSuccess(firstHeader, retryHeader http.Header) bool {
	sendAttempt := func(m *machine, header http.Header) int {
		response, err := m.SendS3Request(f.t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/other", Header: header})
		require.NoError(f.t, err)
		return response.Status
	}
	f.newCall(http.MethodPut, "/other", "").requireAttempt(1, http.StatusOK)
	leader, follower, _ := f.getShardMachines()
	stopped := excludeMachines(f.listVoters(cluster.ControlGroup), leader, follower)
	for _, m := range stopped {
		m.Kill()
	}
	status := sendAttempt(leader, retryHeader)
	f.startMachines(stopped...)
	f.requireHealed()
	f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
	sendAttempt(follower, firstHeader)
	return status == http.StatusOK && strings.Contains(f.fetchText("/"), "other")
}

func TestLateAttemptOfAnAcknowledgedCreateBucketCreatesNothing(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
		require.False(t, f.isBucketRecreatedAfterSuccess(
			http.Header{"Amz-Sdk-Invocation-Id": {"call"}, "Amz-Sdk-Request": {"attempt=1"}},
			http.Header{"Amz-Sdk-Invocation-Id": {"call"}, "Amz-Sdk-Request": {"attempt=2"}}))
	})
}

func TestLateCopyOfAnAcknowledgedCreateBucketCreatesNothing(t *testing.T) {
	for _, header := range []http.Header{{"X-Kavrel-Proxy-Request-Id": {"request"}}, {"Amz-Sdk-Invocation-Id": {"call"}}} {
		runScenario(t, simcluster.Config{NodeCount: 5}, func(t *testing.T, f *fixture) {
			require.False(t, f.isBucketRecreatedAfterSuccess(header.Clone(), header.Clone()), "header %v", header)
		})
	}
}

func TestCreateBucketBehindAProxyWaitsForAControlElection(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		for index := range 6 {
			leader := f.FindLeader(cluster.ControlGroup)
			gateway := excludeMachines(f.listVoters(cluster.ControlGroup), leader)[0]
			f.Partition(leader)
			header := http.Header{"X-Kavrel-Proxy-Request-Id": {strconv.Itoa(index)}}
			response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket", Header: header})
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
			f.Network.Heal()
			f.requireHealed()
		}
	})
}

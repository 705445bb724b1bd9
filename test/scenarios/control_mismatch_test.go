package scenarios

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func (f *fixture) requireBucketCalls(expected int, m *machine) {
	for _, request := range []simcluster.Request{
		{Method: http.MethodGet, Target: "/"},
		{Method: http.MethodGet, Target: "/" + bucketName + "?versioning"},
		{Method: http.MethodPut, Target: "/bucket-of-" + m.Name},
	} {
		response, err := m.SendS3Request(f.t.Context(), request)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, response.Status, "%s %s on %s", request.Method, request.Target, m)
	}
	_, err := simcluster.CallAdmin(f.t.Context(), m, adminapi.CreateKey, &adminapi.Key{})
	require.Equal(f.t, expected == http.StatusOK, err == nil, "create a key on %s: %v", m, err)
	_, err = simcluster.CallAdmin(f.t.Context(), m, adminapi.ListKeys, &adminapi.Empty{})
	require.Equal(f.t, expected == http.StatusOK, err == nil, "list the keys on %s: %v", m, err)
}

func TestControlGroupAnswersNoBucketCallUntilItsMismatchIsDecided(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		kept := f.waitForLeader(cluster.ControlGroup)
		f.putObjects(kept, 3)
		for _, m := range f.ListMachines() {
			f.writeForeignRow(m, cluster.ControlGroup, m.Name, 1)
		}
		f.requireBadMetadata(f.ListMachines()...)
		for _, m := range f.ListMachines() {
			f.requireBucketCalls(http.StatusServiceUnavailable, m)
		}
		f.putObject(kept, "later", objectSize)
		f.requireObjects(f.ListMachines()...)
		require.NoError(t, f.WaitForStatus(time.Minute, hasProblem("state_mismatch")))

		require.Same(t, kept, f.FindLeader(cluster.ControlGroup))
		for _, m := range excludeMachines(f.ListMachines(), kept) {
			m.WipeMetadata()
			f.startMachines(m)
			time.Sleep(time.Minute)
		}
		f.requireHealed()
		f.requireBucketCalls(http.StatusOK, kept)
	})
}

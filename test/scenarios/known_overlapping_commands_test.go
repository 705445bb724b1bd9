package scenarios

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/network/transport/transporttest"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRemoteIsRemovedDuringANewReplication(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m, remote := f.GetMachine(0), simcluster.SelfRemote
		f.requireStatus(http.StatusOK, m, http.MethodPut, "?versioning", formatVersioning("Enabled"))
		requireAdminCall(t, m, adminapi.AddRemote, remote)
		// The preparation of the destination takes about a second, and follows the lookup of the remote.
		f.RemoteLink.BytesPerSecond.Store(1000)
		var addition sync.WaitGroup
		addition.Go(func() {
			// Either command may be refused. The map has the result.
			_, _ = simcluster.CallAdmin(t.Context(), m, adminapi.AddReplication, &adminapi.ReplicationRequest{Bucket: bucketName, Remote: remote.Name, RemoteBucket: replicaName})
		})
		time.Sleep(200 * time.Millisecond)
		_, _ = simcluster.CallAdmin(t.Context(), m, adminapi.RemoveRemote, &adminapi.Remote{Name: remote.Name})
		addition.Wait()
		if current := f.GetMap(); current.Buckets[bucketName].Replication != nil && current.Remotes[remote.Name] == nil {
			violation = errors.New("the bucket is replicated to a removed remote, expected a refusal of one command")
		}
	})
	knownissues.ExpectFailure(t, violation)
}

// Each attempt starts the PUT one network delay later, until one commits between the listing and the approval.
func TestKnownIssueBucketIsApprovedAsEmptyDuringItsFirstPut(t *testing.T) {
	const networkDelay, attemptCount = 10 * time.Millisecond, 30
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.requireStatus(http.StatusOK, m, http.MethodPut, "?versioning", formatVersioning("Enabled"))
		requireAdminCall(t, m, adminapi.AddRemote, simcluster.SelfRemote)
		f.Network.SetConditions(transporttest.Conditions{Delay: networkDelay})
		sendPut := func(target string, body []byte) int {
			response, err := m.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: target, Body: body})
			require.NoError(t, err)
			return response.Status
		}
		for attempt := 0; attempt < attemptCount && violation == nil; attempt++ {
			request := adminapi.ReplicationRequest{Bucket: bucketName, Remote: simcluster.SelfRemote.Name, RemoteBucket: fmt.Sprint(replicaName, attempt)}
			require.Equal(t, http.StatusOK, sendPut("/"+request.RemoteBucket, nil))
			require.Equal(t, http.StatusOK, sendPut("/"+request.RemoteBucket+"?versioning", formatVersioning("Enabled")))
			results := make(chan error, 1)
			go func() {
				_, err := simcluster.CallAdmin(t.Context(), m, adminapi.AddReplication, &request)
				results <- err
			}()
			time.Sleep(time.Duration(attempt) * networkDelay)
			status := sendPut("/"+request.RemoteBucket+"/key", []byte("body"))
			if <-results != nil {
				continue
			}
			if status == http.StatusOK {
				violation = fmt.Errorf("in attempt %d, both the first PUT and the approval of the empty bucket succeeded, expected a refusal of one", attempt)
			}
			requireAdminCall(t, m, adminapi.RemoveReplication, adminapi.ReplicationRequest{Bucket: bucketName})
		}
	})
	knownissues.ExpectFailure(t, violation)
}

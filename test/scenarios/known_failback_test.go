package scenarios

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueFailbackPublishesADeletionThatAFullQueueDropped(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		requireAdminCall(t, m, adminapi.UpdateSettings, adminapi.Settings{MaxFeedBytes: new(int64(1 << 20))})
		f.replicateToSelf(m)
		var targets []string
		for index := range 600 {
			targets = append(targets, f.putVersion(m, fmt.Sprint(strings.Repeat("k", 1000), index)))
		}
		targets = append(targets, f.putVersion(m, "key"))
		f.waitForModel(m)
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		for _, target := range targets {
			require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodDelete, "/"+target, nil).Status)
		}
		require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodPut, "?policy", formatPublicPolicy(replicaName, "")).Status)
		require.EqualValues(t, object.GapOverflow, requireAdminCall(t, m, adminapi.AddReplication, failbackReplication).Gap)
		time.Sleep(time.Minute)
		if status := f.getAnonymousStatus(m, bucketName, "key"); status == http.StatusOK {
			violation = fmt.Errorf("the anonymous read of the deleted version has status %d, expected 403 or 404", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

package scenarios

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueFailbackPublishesADeletedVersion(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.replicateToSelf(m)
		target := f.putVersion(m, "key")
		f.waitForModel(m)
		requireAdminCall(t, m, adminapi.PromoteBucket, adminapi.ReplicaRequest{Bucket: replicaName})
		require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodDelete, "/"+target, nil).Status)
		require.Equal(t, http.StatusNoContent, f.sendToReplica(m, http.MethodPut, "?policy", formatPublicPolicy(replicaName, "")).Status)
		f.failBack(m)
		if status := f.getAnonymousStatus(m, bucketName, "key"); status == http.StatusOK {
			violation = fmt.Errorf("the anonymous read of the deleted version has status %d, expected 403 or 404", status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

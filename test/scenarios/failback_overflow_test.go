package scenarios

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestFailbackSendsTheDeletionsThatExceedItsQueue(t *testing.T) {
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
		require.Empty(t, requireAdminCall(t, m, adminapi.AddReplication, failbackReplication).Gap)
		time.Sleep(time.Minute)
		require.Contains(t, f.fetchText("/bucket?policy"), "Allow")
		require.Contains(t, []int{http.StatusForbidden, http.StatusNotFound}, f.getAnonymousStatus(m, bucketName, "key"))
		require.NotContains(t, f.fetchText("/bucket?versions"), "<Version>")
	})
}

package scenarios

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueFirstPublicUploadNeedsTheControlGroup(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		// Five control voters and three of the shard leave at least three that the shard can lose.
		voters := f.listVoters(onlyShard)
		for _, m := range excludeMachines(f.listVoters(cluster.ControlGroup), voters[:2]...) {
			m.Kill()
		}
		f.waitUntil("the shard takes a private upload", requestTimeout, func() bool { return send(voters[0], http.MethodPut, "key", nil).Status == http.StatusOK })
		response, err := voters[0].SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket/key", Header: http.Header{"X-Amz-Acl": {"public-read"}}})
		require.NoError(t, err)
		if response.Status != http.StatusOK {
			violation = fmt.Errorf("the public upload has status %d, expected 200", response.Status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

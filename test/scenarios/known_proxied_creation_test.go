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

func TestKnownIssueProxiedCreationOfAnExistingBucketNeedsTheControlGroup(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 9}, func(t *testing.T, f *fixture) {
		voters := f.listVoters(onlyShard)
		for _, m := range excludeMachines(f.listVoters(cluster.ControlGroup), voters[:2]...) {
			m.Kill()
		}
		f.waitUntil("the shard takes an upload", requestTimeout, func() bool { return send(voters[0], http.MethodPut, "key", nil).Status == http.StatusOK })
		header := http.Header{"X-Kavrel-Proxy-Request-Id": {"request"}}
		response, err := voters[0].SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/bucket", Header: header})
		require.NoError(t, err)
		if response.Status != http.StatusOK {
			violation = fmt.Errorf("CreateBucket has status %d, expected 200", response.Status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

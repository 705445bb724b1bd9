package scenarios

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueRelayedMapOfARemovedNodeStopsTheControlGroup(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{ShardCount: 1}, func(t *testing.T, f *fixture) {
		_, _, restored := f.relayRemovedMap()
		response, err := restored[0].SendS3Request(t.Context(), simcluster.Request{Method: http.MethodPut, Target: "/later"})
		require.NoError(t, err)
		if response.Status != http.StatusOK {
			violation = fmt.Errorf("CreateBucket has status %d before a recovery, expected 200", response.Status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

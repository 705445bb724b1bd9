package scenarios

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueWrongLeaderReplacesVotersThatFailBeforeAComparison(t *testing.T) {
	var violation error
	runScenario(t, simcluster.Config{NodeCount: 5, RetainedEntryCount: 16}, func(t *testing.T, f *fixture) {
		wrong, _ := f.loseBothIntactVoters(0)
		response, err := wrong.SendS3Request(t.Context(), simcluster.Request{Method: http.MethodGet, Target: "/" + bucketName + "/" + formatKey(0)})
		require.NoError(t, err)
		if response.Status == http.StatusNotFound {
			violation = fmt.Errorf("the read of an acknowledged object has status %d, expected 200 or 503", response.Status)
		}
	})
	knownissues.ExpectFailure(t, violation)
}

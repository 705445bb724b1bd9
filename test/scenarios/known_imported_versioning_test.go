package scenarios

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueImportedBucketHidesItsVersioning(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 4}, func(t *testing.T, f *fixture) {
		sendRequest := func(gateway *machine, method, target, body string) string {
			response, err := gateway.SendS3Request(t.Context(), simcluster.Request{Method: method, Target: target, Body: []byte(body)})
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.Status, "%s %s", method, target)
			return string(response.Body)
		}
		gateway := f.importLostBucket(t, func(m *machine) { sendRequest(m, http.MethodPut, "/newer?versioning", enabledVersioningDocument) })
		sendRequest(gateway, http.MethodPut, "/newer/key", "")
		isReported := strings.Contains(sendRequest(gateway, http.MethodGet, "/newer?versioning", ""), "Enabled")
		var violation error
		if !isReported && strings.Count(sendRequest(gateway, http.MethodGet, "/newer?versions", ""), "<Version>") > 1 {
			violation = errors.New("an overwrite kept the previous version, although GetBucketVersioning reports no versioning")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

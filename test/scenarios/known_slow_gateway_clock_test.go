package scenarios

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/sigv4"
	"github.com/kavrel/kavrel/test/knownissues"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestKnownIssueGatewayWithASlowClockAcceptsAnExpiredSignature(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		leader, gateway, _ := f.getShardMachines()
		f.putObject(leader, "key", objectSize)
		setClockOffsets(-day, gateway)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+gateway.GetS3Address()+"/"+bucketName+"/key", nil)
		require.NoError(t, err)
		signer := sigv4.Signer{AccessKeyID: simcluster.AccessKey, Secret: simcluster.SecretKey}
		require.NoError(t, signer.Sign(request, sigv4.HashPayload(nil), time.Now().Add(-day)))
		response, err := f.NewHTTPClient().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		var violation error
		if response.StatusCode == http.StatusOK {
			violation = errors.New("status 200 for a signature of the previous day, expected 403 or 503")
		}
		knownissues.ExpectFailure(t, violation)
	})
}

package s3api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

func TestAttemptFromBeforeTheCallFenceIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		method               string
		fenceAge, signingAge time.Duration
		hasInvocationID      bool
		expectedStatus       int
	}{
		"earlier attempt":     {http.MethodDelete, time.Minute, 2 * time.Minute, true, http.StatusServiceUnavailable},
		"later attempt":       {http.MethodDelete, time.Minute, 0, true, http.StatusNoContent},
		"no call":             {http.MethodDelete, time.Minute, 2 * time.Minute, false, http.StatusNoContent},
		"read":                {http.MethodGet, time.Minute, 2 * time.Minute, true, http.StatusOK},
		"fence in the future": {http.MethodDelete, -time.Hour, 0, true, http.StatusNoContent},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireSuccess("PUT", "/photos/a", "data")
			require.NoError(t, f.backend.updateMap(func(m *cluster.Map) error {
				m.CallFenceUnixMilli = time.Now().Add(-test.fenceAge).UnixMilli()
				return nil
			}))
			request := f.newRequest(test.method, "/photos/a", "")
			if test.hasInvocationID {
				request.Header.Set("Amz-Sdk-Invocation-Id", "call")
			}
			require.NoError(t, f.signer.Sign(request, sigv4.EmptyPayloadHash, time.Now().Add(-test.signingAge)))
			require.Equal(t, test.expectedStatus, f.roundTrip(request).status)
		})
	}
}

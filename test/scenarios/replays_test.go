package scenarios

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// copyWithProxyID returns the call as a proxy forwards it under a new request ID. Sending an attempt twice is a replay.
func (c *sdkCall) copyWithProxyID() *sdkCall {
	forwarded := *c
	forwarded.request.Header = c.request.Header.Clone()
	forwarded.request.Header.Set("X-Kavrel-Proxy-Request-Id", fmt.Sprintf("%x", makeBody(16)))
	return &forwarded
}

func TestProxyReplayHasNoSecondEffect(t *testing.T) {
	for name, headers := range map[string][]string{"SDK": nil, "SDK without the proxy's ID": nil, "no invocation ID": {"Amz-Sdk-Invocation-Id", ""}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
				f.setVersioningStatus("Enabled")
				f.putObject(f.GetMachine(0), "source", objectSize)
				calls := []*sdkCall{
					f.newCall(http.MethodPut, "/bucket/key", "old", append(headers, "If-None-Match", "*")...).copyWithProxyID(),
					f.newCall(http.MethodPut, "/bucket/key", "", append(headers, "X-Amz-Copy-Source", "bucket/source")...).copyWithProxyID(),
					f.newCall(http.MethodDelete, "/bucket/key", "", headers...).copyWithProxyID(),
					f.newCall(http.MethodPost, "/bucket/key?uploads", "", headers...).copyWithProxyID(),
					f.newCall(http.MethodPut, "/bucket?acl", "", append(headers, "X-Amz-Acl", "public-read")...).copyWithProxyID(),
					f.newCall(http.MethodPut, "/other", "", headers...).copyWithProxyID(),
					f.newCall(http.MethodDelete, "/other", "", headers...).copyWithProxyID(),
				}
				var firstResponses []*simcluster.Response
				for _, call := range calls {
					if strings.Contains(name, "proxy") {
						call.request.Header.Del("X-Kavrel-Proxy-Request-Id")
					}
					firstResponses = append(firstResponses, call.sendAttempt(1))
				}
				f.putObject(f.GetMachine(0), "key", objectSize)
				f.newCall(http.MethodPut, "/bucket?acl", "", "X-Amz-Acl", "private").requireAttempt(1, http.StatusOK)
				f.newCall(http.MethodPut, "/other", "").requireAttempt(1, http.StatusOK)
				versions := f.fetchText("/bucket?versions")
				for index, expected := range firstResponses {
					require.Less(t, expected.Status, http.StatusMultipleChoices)
					actual := calls[index].requireAttempt(1, expected.Status)
					require.Equal(t, string(expected.Body), string(actual.Body))
					require.Equal(t, expected.Header.Get("X-Amz-Version-Id"), actual.Header.Get("X-Amz-Version-Id"))
				}
				require.Equal(t, versions, f.fetchText("/bucket?versions"))
				require.NotContains(t, f.fetchText("/bucket?acl"), "AllUsers")
				require.Contains(t, f.fetchText("/"), "other")
			})
		})
	}
}

func TestReplayThatItsProxySignsAgainUndoesNoNewerWrite(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		put, creation := f.newForkedCall(http.MethodPut, "/bucket/key", "old"), f.newForkedCall(http.MethodPut, "/other", "")
		calls := []*sdkCall{put.copyWithProxyID(), creation.copyWithProxyID()}
		for _, call := range calls {
			call.requireLaterCall(http.StatusOK)
			call.requireLaterCall(http.StatusOK)
		}
		f.putText("/bucket/key", "new")
		f.newCall(http.MethodDelete, "/other", "").requireAttempt(1, http.StatusNoContent)
		for _, call := range calls {
			call.requireLaterCall(http.StatusServiceUnavailable)
		}
		require.Equal(t, "new", f.fetchText("/bucket/key"))
		require.NotContains(t, f.fetchText("/"), "other")

		// A forked worker's equal call has another ID of the proxy.
		put.copyWithProxyID().requireLaterCall(http.StatusOK)
		require.Equal(t, "old", f.fetchText("/bucket/key"))
	})
}

func TestRepeatedCopyWithASharedIDNamesItsSourceVersion(t *testing.T) {
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		f.setVersioningStatus("Enabled")
		f.putText("/other", "")
		expected := f.newCall(http.MethodPut, "/bucket/source", "data").requireAttempt(1, http.StatusOK).Header.Get("X-Amz-Version-Id")
		require.NotEmpty(t, expected)
		call := f.newForkedCall(http.MethodPut, "/other/copy", "", "X-Amz-Copy-Source", "bucket/source")
		for number := 1; number <= 2; number++ {
			require.Equal(t, expected, call.requireAttempt(number, http.StatusOK).Header.Get("X-Amz-Copy-Source-Version-Id"))
		}
	})
}

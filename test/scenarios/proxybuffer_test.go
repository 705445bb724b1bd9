package scenarios

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestOnlyLargeDownloadsDisableProxyBuffering(t *testing.T) {
	runScenario(t, simcluster.Config{NodeCount: 1, ChunkSize: 1 << 20}, func(t *testing.T, f *fixture) {
		f.putObject(f.GetMachine(0), "video", 128<<20+1)
		for byteRange, expected := range map[string]string{"bytes=0-": "no", "bytes=1-": ""} {
			response, err := f.GetMachine(0).SendS3Request(t.Context(), simcluster.Request{Method: http.MethodHead, Target: "/bucket/video", Header: http.Header{"Range": {byteRange}}})
			require.NoError(t, err)
			require.Equal(t, http.StatusPartialContent, response.Status)
			require.Equal(t, expected, response.Header.Get("X-Accel-Buffering"))
		}
	})
}

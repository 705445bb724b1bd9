package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/test/knownissues"
)

// The upstream reads slowly, so the end of the client's stream reaches nginx before nginx has read the whole body.
func TestKnownIssueNginxMissesACloseUnderBackpressure(t *testing.T) {
	const size = 16 << 20
	results := make(chan error, 1)
	var failure error
	runCluster(t, 3, func(_ context.Context, bed *testbed.Testbed) error {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 64<<10) {
				time.Sleep(5 * time.Millisecond)
			}
			select {
			case <-request.Context().Done():
				results <- nil
			case <-time.After(10 * time.Second):
				results <- errors.New("the upstream's connection is open 10 s after the client has closed its own")
			}
		}))
		defer server.Close()
		address := server.Listener.Addr().String()
		endpoint, err := startNginx(t, bed, []string{address, address, address})
		require.NoError(t, err)
		connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "PUT /a/b HTTP/1.1\r\nHost: %s\r\nAmz-Sdk-Invocation-Id: 1\r\nContent-Length: %d\r\n\r\n%s",
			bed.GetConfig().Host, size, strings.Repeat("o", size))
		require.NoError(t, errors.Join(err, connection.Close()))
		failure = <-results
		return nil
	})
	knownissues.ExpectFailure(t, failure)
}

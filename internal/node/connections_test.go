package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/pprof"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// connectionResponseWriter writes a response body to a connection without a buffer.
type connectionResponseWriter struct {
	http.ResponseWriter
	connection net.Conn
}

func (w connectionResponseWriter) Write(data []byte) (int, error) { return w.connection.Write(data) }

func TestNewConnectionReplacesOneThatReadsNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, writeResult := &connectionLimiter{maxCount: 1}, make(chan error, 1)
		blocked, client := net.Pipe()
		defer client.Close()
		request := httptest.NewRequestWithContext(limiter.admitConnection(t.Context(), blocked), http.MethodGet, "/", nil)
		go limiter.wrapHandler(func(w http.ResponseWriter, _ *http.Request) {
			_, err := w.Write([]byte("response"))
			writeResult <- err
		})(connectionResponseWriter{httptest.NewRecorder(), blocked}, request)
		synctest.Wait()

		next, _ := net.Pipe()
		limiter.admitConnection(t.Context(), next)
		synctest.Wait()
		require.Equal(t, []net.Conn{next}, limiter.idle)
		require.Zero(t, limiter.activeCount)
		require.ErrorIs(t, <-writeResult, io.ErrClosedPipe)
	})
}

func TestLimitedServerReturnsAnExecutionTrace(t *testing.T) {
	limiter := &connectionLimiter{maxCount: 1}
	server := httptest.NewUnstartedServer(limiter.wrapHandler(pprof.Trace))
	server.Config.ConnContext = limiter.admitConnection
	server.Start()
	client := &http.Client{Timeout: time.Minute}
	response, err := client.Get(server.URL + "?seconds=0.1")
	require.NoError(t, err)
	defer response.Body.Close()
	trace, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(trace[:16]), " trace")
	// Close would wait for a handler that hangs.
	server.Close()
}

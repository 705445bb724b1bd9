package s3api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppingServerAnswersARequestOnARecentlyUsedConnection(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		connection.writeRequest(f.newRequest("PUT", "/photos/a", "x"), 0)
		require.Equal(f.t, http.StatusOK, connection.readResponse().status)
		f.server.DisableKeepAlives()
		shutdownErrors := make(chan error, 1)
		go func() { shutdownErrors <- f.server.Shutdown(f.t.Context()) }()
		time.Sleep(time.Second)
		connection.writeRequest(f.newRequest("PUT", "/photos/a", "y"), 0)
		require.Equal(f.t, http.StatusOK, connection.readResponse().status)
		require.NoError(f.t, <-shutdownErrors)
	})
}

func TestStoppingServerClosesAnUnusedConnection(t *testing.T) {
	runOverPipe(t, func(f *fixture, _ *rawConnection) {
		f.server.DisableKeepAlives()
		startTime := time.Now()
		time.Sleep(time.Millisecond)
		require.NoError(f.t, f.server.Shutdown(f.t.Context()))
		require.Less(f.t, time.Since(startTime), headerTimeout)
	})
}

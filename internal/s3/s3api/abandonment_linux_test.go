package s3api

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// checkingBackend asks whether the client has left, as a gateway does before it proposes a command.
type checkingBackend struct{ Backend }

func (b checkingBackend) Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if _, err := object.CheckAbandonment(ctx); err != nil {
		return nil, err
	}
	return b.Backend.Mutate(ctx, bucket, command)
}

// sendIntoAcceptQueue returns the statuses of two pipelined deletions that outlast disconnectTimeout in the queue of a listener.
func sendIntoAcceptQueue(t *testing.T, closesStream bool) (statuses []int) {
	f := newFixture(t, func(config *Config) { config.Backend = checkingBackend{config.Backend} })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	for range 2 {
		require.NoError(t, f.newRequest("DELETE", "/photos/a", "").Write(connection))
	}
	if closesStream {
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	}
	time.Sleep(2 * minPause)
	f.server.mutex.Lock()
	f.server.disconnectTimeout = minPause
	f.server.mutex.Unlock()
	go func() { _ = f.server.Serve(listener) }() // The fixture shuts the server down.
	responses := bufio.NewReader(connection)
	for range 2 {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		statuses = append(statuses, readResponse(t, response).status)
	}
	return statuses
}

func TestWriteThatHasWaitedInASocketIsRefusedIfItsClientMayHaveLeft(t *testing.T) {
	refused := []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable}
	require.Equal(t, refused, sendIntoAcceptQueue(t, true))
	require.Equal(t, []int{http.StatusNoContent, http.StatusNoContent}, sendIntoAcceptQueue(t, false))
}

// slowBackend outlasts the disconnectTimeout of newSlowFixture in each upload, and in a mutation of the key "slow".
type slowBackend struct{ checkingBackend }

func (b slowBackend) Mutate(ctx context.Context, bucket *cluster.Bucket, command *object.Command) (*object.Result, error) {
	if command.Key == "slow" {
		time.Sleep(2 * minPause)
	}
	return b.checkingBackend.Mutate(ctx, bucket, command)
}

func (b slowBackend) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error) {
	time.Sleep(2 * minPause)
	if _, err := object.CheckAbandonment(ctx); err != nil {
		return nil, err
	}
	return b.Backend.Upload(ctx, bucket, command, body)
}

func newSlowFixture(t *testing.T) *fixture {
	f := newFixture(t, func(config *Config) { config.Backend = slowBackend{checkingBackend{config.Backend}} })
	f.server.mutex.Lock()
	defer f.server.mutex.Unlock()
	f.server.disconnectTimeout = minPause
	return f
}

func TestPipelinedWriteInheritsTheAgeOfThePreviousOne(t *testing.T) {
	f := newSlowFixture(t)
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	targets := []string{"/photos/slow", "/photos/a", "/photos/b"}
	for _, target := range targets {
		require.NoError(t, f.newRequest("DELETE", target, "").Write(connection))
	}
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	responses := bufio.NewReader(connection)
	for _, target := range targets {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, readResponse(t, response).status, target)
	}
}

func TestSlowUploadSucceedsIfItsProxyPassesOnAClose(t *testing.T) {
	f := newSlowFixture(t)
	f.server.mutex.Lock()
	f.server.disconnectTimeout += proxyRetryTimeout
	f.server.mutex.Unlock()
	f.requireCode("ServiceUnavailable", "PUT", "/photos/slow", "data", proxyRequestIDHeader, "1")
	f.requireSuccess("PUT", "/photos/slow", "data", proxyRequestIDHeader, "2", proxyPassesCloseHeader, "1")
}

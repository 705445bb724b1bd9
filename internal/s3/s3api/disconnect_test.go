package s3api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// slowCommitBackend reads an upload's body, and commits it after delay unless the request is canceled first.
type slowCommitBackend struct {
	Backend
	delay time.Duration
	// bodyErrors and commitErrors each receive one value for an upload.
	bodyErrors, commitErrors chan error
}

func (b *slowCommitBackend) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (result *object.Result, err error) {
	defer func() { b.commitErrors <- err }()
	data, err := io.ReadAll(body.Reader)
	if b.bodyErrors <- err; err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(b.delay):
	}
	body.Reader = &payloadReader{source: bytes.NewReader(data), size: body.Size, maxSize: maxUploadBytes}
	return b.Backend.Upload(ctx, bucket, command, body)
}

// startHalfClosedPut sends a PUT of "data" without its last missingByteCount bytes, and shuts down the sending side.
func startHalfClosedPut(t *testing.T, commitDelay, disconnectTimeout time.Duration, missingByteCount int) (*fixture, *slowCommitBackend, net.Conn) {
	backend := &slowCommitBackend{delay: commitDelay, bodyErrors: make(chan error, 1), commitErrors: make(chan error, 1)}
	f := newFixture(t, func(config *Config) { backend.Backend, config.Backend = config.Backend, backend })
	f.server.mutex.Lock()
	f.server.disconnectTimeout = disconnectTimeout
	f.server.mutex.Unlock()
	var message bytes.Buffer
	require.NoError(t, f.newRequest("PUT", "/photos/a", "data").Write(&message))
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write(message.Bytes()[:message.Len()-missingByteCount])
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	return f, backend, connection
}

func TestCompletePutIsStoredAfterAHalfClose(t *testing.T) {
	f, _, connection := startHalfClosedPut(t, 200*time.Millisecond, time.Hour, 0)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, readResponse(t, response).status)
	f.requireContents("a", "data")
}

func TestIncompletePutEndsAtAHalfClose(t *testing.T) {
	f, backend, _ := startHalfClosedPut(t, 0, time.Hour, 1)
	require.ErrorIs(t, <-backend.commitErrors, errIncompleteBody)
	f.requireCode("NoSuchKey", "GET", "/photos/a", "")
}

func TestBlockedWriteOfADisconnectedClientIsCanceled(t *testing.T) {
	_, backend, _ := startHalfClosedPut(t, time.Minute, time.Millisecond, 0)
	require.ErrorIs(t, <-backend.commitErrors, context.Canceled)
}

func TestShutdownCancelsTheWriteOfADisconnectedClient(t *testing.T) {
	f, backend, _ := startHalfClosedPut(t, time.Minute, time.Hour, 0)
	require.NoError(t, <-backend.bodyErrors)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, f.server.Shutdown(ctx), context.Canceled)
	require.ErrorIs(t, <-backend.commitErrors, context.Canceled)
}

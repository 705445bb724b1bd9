package s3api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// rawConnection is a client that shows what net/http's client hides.
type rawConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (f *fixture) dialServer() *rawConnection {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	f.t.Cleanup(func() { connection.Close() })
	return &rawConnection{connection, f.t, bufio.NewReader(connection)}
}

// writeRequest sends request without its final omittedByteCount bytes.
func (c *rawConnection) writeRequest(request *http.Request, omittedByteCount int) {
	var buffer bytes.Buffer
	require.NoError(c.t, request.Write(&buffer))
	_, err := c.Write(buffer.Bytes()[:buffer.Len()-omittedByteCount])
	require.NoError(c.t, err)
}

func (c *rawConnection) readResponse() testResponse {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	return readResponse(c.t, response)
}

func TestContinueIsSentOnlyForAcceptedOrEmptyUploads(t *testing.T) {
	f := newFixture(t)
	connection := f.dialServer()
	connection.writeRequest(f.newRequest("PUT", "/photos/a", "", "Expect", "100-continue"), 0)
	require.Equal(t, http.StatusContinue, connection.readResponse().status)
	require.Equal(t, http.StatusOK, connection.readResponse().status)
	connection.writeRequest(f.newRequest("PUT", "/absent/a", "data", "Expect", "100-continue"), 4)
	require.Equal(t, "NoSuchBucket", connection.readResponse().code)
}

func TestUserMetadataNamesAreLowerCase(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "", "X-Amz-Meta-Camera-Model", "1")
	connection := f.dialServer()
	connection.writeRequest(f.newRequest("GET", "/photos/a", "", "Connection", "close"), 0)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "\r\nx-amz-meta-camera-model: 1\r\n")
}

func TestCutOffUploadLeavesOldObject(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos/a", "old")
	connection := f.dialServer()
	connection.writeRequest(f.newRequest("PUT", "/photos/a", "new", sigv4.PayloadHashHeader, sigv4.UnsignedPayload), 1)
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
	require.Equal(t, "IncompleteBody", connection.readResponse().code)
	f.requireContents("a", "old")
}

type overloadedBackend struct{ Backend }

func (overloadedBackend) Upload(context.Context, *cluster.Bucket, *object.Command, object.Body) (*object.Result, error) {
	return nil, object.ErrSlowDown
}

func TestRefusedUploadKeepsConnectionUsable(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.Backend = overloadedBackend{config.Backend} })
	connection := f.dialServer()
	for range 2 {
		connection.writeRequest(f.newRequest("PUT", "/photos/a", strings.Repeat("x", 8<<20)), 0)
		response := connection.readResponse()
		require.Equal(t, []string{"SlowDown", "1"}, []string{response.code, response.header.Get("Retry-After")})
	}
}

func TestConnectionAndHeaderLimits(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.MaxConnections = 1 })
	first := f.dialServer()
	first.writeRequest(f.newRequest("PUT", "/photos/a", "xx"), 1)
	// The request has been admitted once it reads its body.
	require.Eventually(t, func() bool { return f.server.transfers.startedCount.Load() > 0 }, time.Minute, time.Millisecond)
	second := f.dialServer()
	second.writeRequest(f.newRequest("PUT", "/photos/b", "xx"), 1)
	f.waitForActiveConnections(2)
	_, err := f.dialServer().reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	// The refusal follows the body.
	_, err = second.Write([]byte("x"))
	require.NoError(t, err)
	require.Equal(t, "SlowDown", second.readResponse().code)
	f.waitForActiveConnections(1)
	_, err = first.Write([]byte("x"))
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, first.readResponse().status)

	first.writeRequest(f.newRequest("GET", "/photos", "", "Cookie", strings.Repeat("x", 2*maxHeaderBytes)), 0)
	response, err := http.ReadResponse(first.reader, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, response.StatusCode)
}

// pipeListener accepts one in-memory connection, whose deadlines follow the fake clock of synctest.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error   { l.closeOnce.Do(func() { close(l.connections) }); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

func runOverPipe(t *testing.T, test func(*fixture, *rawConnection)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, backend: newFakeBackend(t), endpoint: "http://pipe", signer: &sigv4.Signer{AccessKeyID: rootKeyID, Secret: rootSecret}}
		require.NoError(t, f.backend.CreateBucket(t.Context(), nil, &cluster.Bucket{Name: bucketName}))
		var err error
		f.server, err = NewServer(Config{Backend: f.backend, RootKeys: []cluster.AccessKey{{ID: rootKeyID, Secret: rootSecret}}})
		require.NoError(t, err)
		clientSide, serverSide := net.Pipe()
		listener := &pipeListener{connections: make(chan net.Conn, 1)}
		listener.connections <- serverSide
		go func() { _ = f.server.Serve(listener) }()
		defer func() {
			clientSide.Close()
			require.NoError(t, f.server.Shutdown(t.Context()))
			time.Sleep(time.Second) // net/http lingers before it closes a connection with unread data.
		}()
		test(f, &rawConnection{clientSide, t, bufio.NewReader(clientSide)})
	})
}

func TestSlowUploadSucceedsAndStalledUploadTimesOut(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		connection.writeRequest(f.newRequest("PUT", "/photos/a", "xxxx"), 4)
		for range 4 {
			time.Sleep(stallTimeout / 2)
			_, err := connection.Write([]byte("x"))
			require.NoError(f.t, err)
		}
		require.Equal(f.t, http.StatusOK, connection.readResponse().status)
		connection.writeRequest(f.newRequest("PUT", "/photos/a", "xxxx"), 1)
		require.Equal(f.t, "RequestTimeout", connection.readResponse().code)
	})
}

func TestStalledDownloadIsDisconnected(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		connection.writeRequest(f.newRequest("PUT", "/photos/a", strings.Repeat("x", 1<<20)), 0)
		require.Equal(f.t, http.StatusOK, connection.readResponse().status)
		connection.writeRequest(f.newRequest("GET", "/photos/a", ""), 0)
		time.Sleep(stallTimeout + time.Second)
		require.Zero(f.t, f.server.connectionCount.Load())
	})
}

func TestShutdownAwaitsRunningUpload(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		connection.writeRequest(f.newRequest("PUT", "/photos/a", "xx"), 1)
		synctest.Wait()
		shutdownErrors := make(chan error, 1)
		go func() { shutdownErrors <- f.server.Shutdown(f.t.Context()) }()
		time.Sleep(stallTimeout / 2)
		require.Empty(f.t, shutdownErrors)
		_, err := connection.Write([]byte("x"))
		require.NoError(f.t, err)
		require.Equal(f.t, http.StatusOK, connection.readResponse().status)
		require.NoError(f.t, <-shutdownErrors)
	})
}

func TestCertificateReload(t *testing.T) {
	path := filepath.Join(t.TempDir(), "server.pem")
	synctest.Test(t, func(t *testing.T) {
		writeCertificate(t, path)
		loader, err := newCertificateLoader(path, path, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		expected := writeCertificate(t, path)
		for range 2 {
			time.Sleep(certificateReloadInterval)
			actual, err := loader.getCertificate(nil)
			require.NoError(t, err)
			require.Equal(t, expected, actual.Certificate[0])
			require.NoError(t, os.WriteFile(path, []byte("partial write"), 0o600))
		}
	})
}

func TestLogsAreQuietAndMetricLabelsAreBounded(t *testing.T) {
	var logs bytes.Buffer
	registry := prometheus.NewRegistry()
	f := newFixture(t, func(config *Config) {
		config.Logger, config.Registerer = slog.New(slog.NewTextHandler(&logs, nil)), registry
	})
	f.requireSuccess("PUT", "/photos/a%0Ab", "data")
	f.requireCode("NoSuchKey", "GET", "/photos/absent", "")
	f.requireCode("MethodNotAllowed", "UNKNOWN", "/photos/a", "")
	f.backend.removeBody("data")
	requestID := f.requireCode("ServiceUnavailable", "GET", "/photos/a%0Ab?X-Secret=1", "").header.Get("X-Amz-Request-Id")
	require.NoError(t, f.server.Shutdown(t.Context()))
	require.Equal(t, 1, strings.Count(logs.String(), "\n"))
	require.Contains(t, logs.String(), requestID)
	require.NotContains(t, strings.ToLower(logs.String()), "secret")

	families, err := registry.Gather()
	require.NoError(t, err)
	var labels []string
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "kavrel_s3_requests_total" {
				labels = append(labels, metric.Label[1].GetValue()+" "+metric.Label[0].GetValue())
			}
		}
	}
	require.ElementsMatch(t, []string{"PutObject OK", "GetObject NoSuchKey", "Unrouted MethodNotAllowed", "GetObject ServiceUnavailable"}, labels)
}

package admin

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

// newBareServer has no node behind it, so it can serve only what needs no cluster.
func newBareServer() *Server {
	s := &Server{config: Config{
		RootKeys: []cluster.AccessKey{{ID: "root", Secret: "current"}, {ID: "root", Secret: "previous"}},
		Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
	}}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.handler = s.buildRoutes()
	return s
}

func serveRequest(s *Server, request *http.Request) int {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, request)
	return recorder.Code
}

func TestOnlyARootKeyThatSignsTheBodyIsAdmitted(t *testing.T) {
	// The bucket name is invalid, so an admitted request gets 400 before it needs the cluster.
	const body = `{"name":"_"}`
	bodyHash := sigv4.HashPayload([]byte(body))
	for name, test := range map[string]struct {
		accessKey, secret, payloadHash string
		age                            time.Duration
		expectedCode                   int
	}{
		"current key":   {"root", "current", bodyHash, 0, http.StatusBadRequest},
		"previous key":  {"root", "previous", bodyHash, 0, http.StatusBadRequest},
		"wrong secret":  {"root", "other", bodyHash, 0, http.StatusForbidden},
		"other key":     {"user", "current", bodyHash, 0, http.StatusForbidden},
		"changed body":  {"root", "current", sigv4.EmptyPayloadHash, 0, http.StatusForbidden},
		"unsigned body": {"root", "current", sigv4.UnsignedPayload, 0, http.StatusForbidden},
		"old request":   {"root", "current", bodyHash, time.Hour, http.StatusForbidden},
	} {
		s := newBareServer()
		request := httptest.NewRequest(http.MethodPost, makeChangeTarget(s), strings.NewReader(body))
		signer := sigv4.Signer{AccessKeyID: test.accessKey, Secret: test.secret}
		require.NoError(t, signer.Sign(request, test.payloadHash, time.Now().Add(-test.age)))
		require.Equal(t, test.expectedCode, serveRequest(s, request), name)
	}
}

func makeChangeTarget(s *Server) string {
	return adminapi.CreateBucket.Path + "?" + adminapi.NonceParameter + "=" + s.nonces.issueNonce()
}

func TestRecordedChangeIsAdmittedOnceAndOnOneNode(t *testing.T) {
	const body = `{"name":"_"}`
	s, signer := newBareServer(), sigv4.Signer{AccessKeyID: "root", Secret: "current"}
	target := makeChangeTarget(s)
	recorded := httptest.NewRequest(http.MethodPost, target, nil)
	require.NoError(t, signer.Sign(recorded, sigv4.HashPayload([]byte(body)), time.Now()))
	sendRecorded := func(receiver *Server, target string) int {
		request := httptest.NewRequest(http.MethodPost, target, strings.NewReader(body))
		request.Header = recorded.Header
		return serveRequest(receiver, request)
	}
	require.Equal(t, http.StatusPreconditionRequired, sendRecorded(newBareServer(), target))
	require.Equal(t, http.StatusBadRequest, sendRecorded(s, target))
	require.Equal(t, http.StatusPreconditionRequired, sendRecorded(s, target))
	require.Equal(t, http.StatusForbidden, sendRecorded(s, makeChangeTarget(s)))
}

func TestUnsignedRequests(t *testing.T) {
	s := newBareServer()
	for target, expectedCode := range map[string]int{
		"GET /":                             http.StatusOK,
		"GET /healthz":                      http.StatusOK,
		"GET /metrics":                      http.StatusOK,
		"GET /console/overview":             http.StatusUnauthorized,
		"GET /debug/pprof/":                 http.StatusForbidden,
		"GET /debug/pprof/heap":             http.StatusForbidden,
		"GET /debug/pprof/profile":          http.StatusForbidden,
		"POST " + adminapi.Export.Path:      http.StatusForbidden,
		"POST " + adminapi.PathPrefix + "x": http.StatusNotFound,
	} {
		method, path, _ := strings.Cut(target, " ")
		require.Equal(t, expectedCode, serveRequest(s, httptest.NewRequest(method, path, nil)), target)
	}
	s.Close()
	require.Equal(t, http.StatusServiceUnavailable, serveRequest(s, httptest.NewRequest(http.MethodGet, "/readyz", nil)))
}

func TestOnePortServesPlainAndTLS(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	trusted := &tls.Config{RootCAs: x509.NewCertPool()}
	trusted.RootCAs.AddCert(issuer.Certificate())

	server := httptest.NewUnstartedServer(newBareServer())
	server.Listener = AcceptTLS(server.Listener, func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &issuer.TLS.Certificates[0], nil })
	server.Start()
	defer server.Close()
	address := server.Listener.Addr().String()
	silent, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer silent.Close()

	for _, prefix := range []string{"", "https://"} {
		client, err := adminapi.NewClient(prefix+address, "root", "current", trusted)
		require.NoError(t, err)
		profile, err := client.FetchProfile(t.Context(), "goroutine", 0)
		require.NoError(t, err, prefix)
		require.NotEmpty(t, profile)
		client.Close()
	}
}

func TestConfidentialDocumentsAreEncryptedWithoutTLS(t *testing.T) {
	s, mux := newBareServer(), http.NewServeMux()
	s.console = s.newConsole()
	addRoute(router{s, mux}, adminapi.CreateKey, func(_ context.Context, request *adminapi.Key) (*adminapi.Key, error) {
		return &adminapi.Key{SecretKey: "secret of " + request.Name}, nil
	}, kindChange)
	var traffic bytes.Buffer
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		recorder := httptest.NewRecorder()
		r.Body = io.NopCloser(io.TeeReader(r.Body, &traffic))
		mux.ServeHTTP(recorder, r)
		w.WriteHeader(recorder.Code)
		_, _ = recorder.Body.WriteTo(io.MultiWriter(&traffic, w))
	}))
	client, err := adminapi.NewClient(server.URL, "root", "previous", nil)
	require.NoError(t, err)
	key, err := adminapi.CreateKey.Call(t.Context(), client, &adminapi.Key{Name: "backup"})
	server.Close()
	require.NoError(t, err)
	require.Equal(t, "secret of backup", key.SecretKey)
	require.NotZero(t, traffic.Len())
	require.NotContains(t, traffic.String(), "backup")
}

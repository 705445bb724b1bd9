package s3api

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
	"github.com/kavrel/kavrel/internal/testutil/testcert"
)

const (
	rootKeyID  = "root"
	rootSecret = "root-secret"
	bucketName = "photos"
)

// fixture is a running server with the bucket bucketName, and clients that hold the root key.
type fixture struct {
	t          *testing.T
	backend    *fakeBackend
	server     *Server
	address    string
	endpoint   string
	httpClient *http.Client
	client     *s3.Client
	// signer signs the requests of send. They are anonymous if it is nil.
	signer *sigv4.Signer
}

func newFixture(t *testing.T, options ...func(*Config)) *fixture {
	f := &fixture{t: t, backend: newFakeBackend(t), signer: &sigv4.Signer{AccessKeyID: rootKeyID, Secret: rootSecret}}
	config := Config{Backend: f.backend, RootKeys: []cluster.AccessKey{{ID: rootKeyID, Secret: rootSecret}}}
	for _, option := range options {
		option(&config)
	}
	var err error
	f.server, err = NewServer(config)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.address, f.endpoint = listener.Addr().String(), "http://"+listener.Addr().String()
	transport := &http.Transport{DisableCompression: true}
	if config.TLSCertificateFile != "" {
		certificate, err := os.ReadFile(config.TLSCertificateFile)
		require.NoError(t, err)
		f.endpoint, transport.TLSClientConfig = "https://"+f.address, &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	}
	serveErrors := make(chan error)
	go func() { serveErrors <- f.server.Serve(listener) }()
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = f.server.Shutdown(ctx)
		require.NoError(t, <-serveErrors)
	})
	f.httpClient = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	f.client = s3.New(s3.Options{
		BaseEndpoint: &f.endpoint, UsePathStyle: true, Region: "any-region", HTTPClient: f.httpClient, Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(rootKeyID, rootSecret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
	require.NoError(t, f.backend.CreateBucket(t.Context(), nil, &cluster.Bucket{Name: bucketName}))
	return f
}

// writeCertificate writes a new self-signed certificate for 127.0.0.1 and its key to the one file path.
func writeCertificate(t *testing.T, path string) (certificate []byte) {
	pair, err := testcert.Issue("127.0.0.1", 1)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, slices.Concat(pair.Certificate, pair.Key), 0o600))
	block, _ := pem.Decode(pair.Certificate)
	return block.Bytes
}

func enableTLS(t *testing.T) func(*Config) {
	path := filepath.Join(t.TempDir(), "server.pem")
	writeCertificate(t, path)
	return func(config *Config) { config.TLSCertificateFile, config.TLSKeyFile = path, path }
}

// withKey returns a copy of f whose send uses key, which it adds to the cluster. A nil key is anonymous.
func (f *fixture) withKey(key *cluster.AccessKey) *fixture {
	other := *f
	if other.signer = nil; key != nil {
		key.ID, key.Secret = rand.Text(), rand.Text()
		other.signer = &sigv4.Signer{AccessKeyID: key.ID, Secret: key.Secret}
		require.NoError(f.t, f.backend.updateMap(func(m *cluster.Map) error { m.AccessKeys[key.ID] = key; return nil }))
	}
	return &other
}

type testResponse struct {
	status int
	header http.Header
	body   string
	// code is the S3 error code in body, or "".
	code string
}

// newRequest takes header as alternating names and values.
func (f *fixture) newRequest(method, target, body string, header ...string) *http.Request {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.endpoint+target, strings.NewReader(body))
	require.NoError(f.t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	request.Host = request.Header.Get("Host")
	if f.signer != nil {
		payloadHash := request.Header.Get(sigv4.PayloadHashHeader)
		if payloadHash == "" {
			payloadHash = sigv4.HashPayload([]byte(body))
		}
		require.NoError(f.t, f.signer.Sign(request, payloadHash, time.Now()))
	}
	return request
}

func (f *fixture) roundTrip(request *http.Request) testResponse {
	f.t.Helper()
	response, err := f.httpClient.Do(request)
	require.NoError(f.t, err)
	return readResponse(f.t, response)
}

func readResponse(t *testing.T, response *http.Response) testResponse {
	t.Helper()
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NotContains(t, string(body), `xmlns=""`)
	var document errorDocument
	if response.StatusCode >= http.StatusBadRequest && len(body) > 0 {
		require.NoError(t, xml.Unmarshal(body, &document))
		require.Equal(t, response.Header.Get("X-Amz-Request-Id"), document.RequestID)
	}
	return testResponse{response.StatusCode, response.Header, string(body), document.Code}
}

func (f *fixture) send(method, target, body string, header ...string) testResponse {
	f.t.Helper()
	return f.roundTrip(f.newRequest(method, target, body, header...))
}

func (f *fixture) requireSuccess(method, target, body string, header ...string) testResponse {
	f.t.Helper()
	response := f.send(method, target, body, header...)
	require.Less(f.t, response.status, http.StatusMultipleChoices, "%s %s: %s", method, target, response.body)
	return response
}

func (f *fixture) requireCode(expectedCode, method, target, body string, header ...string) testResponse {
	f.t.Helper()
	response := f.send(method, target, body, header...)
	require.Equal(f.t, expectedCode, response.code, "%s %s %q: %s", method, target, header, response.body)
	return response
}

func (f *fixture) requireContents(key, expected string) {
	f.t.Helper()
	output, err := f.client.GetObject(f.t.Context(), &s3.GetObjectInput{Bucket: new(bucketName), Key: &key})
	require.NoError(f.t, err)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(f.t, err)
	require.True(f.t, string(actual) == expected, "key %q has %.40q, expected %.40q", key, actual, expected)
}

func requireSDKCode(t *testing.T, expectedCode string, err error) {
	t.Helper()
	var apiError smithy.APIError
	require.ErrorAs(t, err, &apiError)
	require.Equal(t, expectedCode, apiError.ErrorCode())
}

// Package clients tests real S3 clients against real server processes, over HTTP and HTTPS.
package clients

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
	"github.com/kavrel/kavrel/internal/testutil/testcert"
)

const (
	region            = "us-east-1"
	virtualHostDomain = "s3.test"
	startTimeout      = 2 * time.Minute
)

// TestMain sets these once. Node 0 of the cluster serves HTTP and node 1 serves HTTPS.
var (
	sharedCluster   *localcluster.Cluster
	certificateFile string
	tlsFlags        []string
)

func TestMain(m *testing.M) {
	localcluster.RunWithBinary(func(binary string) error { return runWithCluster(m, binary) })
}

func runWithCluster(m *testing.M, binary string) (err error) {
	directory := filepath.Dir(binary)
	config := localcluster.Config{Binary: binary, Directory: filepath.Join(directory, "cluster"), NodeCount: 3, ServerFlags: []string{"--s3-domain", virtualHostDomain}}
	config.Environment = []string{localcluster.SmallReserveVariable}
	if err := config.ChooseFreeAddresses(); err != nil {
		return err
	}
	certificateFile = filepath.Join(directory, "certificate.pem")
	keyFile := filepath.Join(directory, "key.pem")
	if err := writeCertificate(config.Host, certificateFile, keyFile); err != nil {
		return err
	}
	if sharedCluster, err = localcluster.New(config); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sharedCluster.Close()) }()
	tlsFlags = []string{"--tls-cert", certificateFile, "--tls-key", keyFile}
	sharedCluster.GetNode(1).ExtraFlags = tlsFlags
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	if err := sharedCluster.Start(ctx); err != nil {
		return err
	}
	m.Run()
	return nil
}

// writeCertificate writes a self-signed certificate for the IP address host, and its private key.
func writeCertificate(host, certificatePath, keyPath string) error {
	pair, err := testcert.Issue(host, 1)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(certificatePath, pair.Certificate, 0o600), os.WriteFile(keyPath, pair.Key, 0o600))
}

// target is an endpoint and the name of a bucket that does not exist yet.
type target struct {
	*testing.T
	localcluster.Credentials
	endpoint, bucket string
}

func newTarget(t *testing.T, endpoint string) target {
	return target{t, sharedCluster.GetConfig().Credentials, endpoint, strings.ToLower(rand.Text())}
}

// runOverBothSchemes runs test over HTTP and HTTPS, because most clients encode bodies differently on them.
func runOverBothSchemes(t *testing.T, test func(target)) {
	t.Parallel()
	for index, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			test(newTarget(t, scheme+"://"+sharedCluster.GetNode(index).S3Address))
		})
	}
}

// newHTTPClient returns a client that trusts the cluster's certificate and, like the SDKs, offers HTTP/2 over TLS.
func (t target) newHTTPClient() *http.Client {
	certificate, err := os.ReadFile(certificateFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(certificate))
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, DisableCompression: true, MaxIdleConnsPerHost: 256,
	}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// createBucket creates t.bucket and returns a Go SDK client with the default checksums and without retries.
func (t target) createBucket() *s3.Client {
	client := s3.New(s3.Options{
		BaseEndpoint: &t.endpoint, UsePathStyle: true, Region: region, HTTPClient: t.newHTTPClient(), Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider(t.AccessKey, t.SecretKey, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &t.bucket})
	require.NoError(t, err)
	return client
}

func generateData(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// generateFiles returns contents by key. The sizes cover an empty body, several chunks and several parts, and the
// keys cover the characters that URLs and XML escape.
func generateFiles() map[string][]byte {
	return map[string][]byte{
		"empty":                         {},
		"2027/01/photo.jpg":             generateData(160 << 10),
		"2027/01/a b+c%20&=;'<é>日本.txt": generateData(1),
		"2027/02/raw.dng":               generateData(4<<20 + 1),
		"video.mp4":                     generateData(17 << 20),
	}
}

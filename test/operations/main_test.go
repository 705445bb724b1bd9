// Package operations tests the procedures of docs/operations.md on real server processes.
package operations

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	bucketName   = "photos"
)

// binaryPath is set once by TestMain.
var binaryPath string

func TestMain(m *testing.M) {
	localcluster.RunWithBinary(func(binary string) error {
		binaryPath = binary
		m.Run()
		return nil
	})
}

// newCluster completes config and returns a cluster that is not started yet.
func newCluster(t *testing.T, config localcluster.Config) *localcluster.Cluster {
	config.Binary, config.ServerFlags = binaryPath, append(config.ServerFlags, "--memory", "256MiB")
	config.Environment = append(config.Environment, localcluster.SmallReserveVariable)
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	require.NoError(t, config.ChooseFreeAddresses())
	cluster, err := localcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	return cluster
}

// newS3Client returns a client that makes one attempt per request. httpClient may be nil.
func newS3Client(endpoint, accessKey, secretKey string, httpClient *http.Client) *s3.Client {
	options := s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	}
	if httpClient != nil {
		options.HTTPClient = httpClient
	}
	return s3.New(options)
}

func readObject(ctx context.Context, client *s3.Client, key string, versionID *string) ([]byte, error) {
	output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: &key, VersionId: versionID})
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

// waitUntil repeats check until it returns nil, and fails with its error after waitTimeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if err := check(); err == nil || time.Now().After(deadline) {
			require.NoError(t, err)
			return
		}
	}
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// requireResult returns a function that fails the test unless the error of a call is nil, and returns its value.
func requireResult[Value any](value Value, err error) func(*testing.T) Value {
	return func(t *testing.T) Value {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

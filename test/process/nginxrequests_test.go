package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
)

func createBucketBehindNginx(t *testing.T, bed *testbed.Testbed, endpoint string) (client *s3.Client, bucket *string) {
	client, bucket = newSDKClient(bed.Cluster, endpoint), new("photos")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	return client, bucket
}

func TestNginxServesTheLargestMetadata(t *testing.T) {
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		metadata := map[string]string{"exif": strings.Repeat("x", 8000)}
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("key"), Metadata: metadata})
		require.NoError(t, err)
		head, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: new("key"), ResponseContentDisposition: new(strings.Repeat("x", 20000))})
		require.NoError(t, err)
		require.Equal(t, metadata, head.Metadata)
		return nil
	})
}

func TestUploadThroughNginxOutlastsItsSignature(t *testing.T) {
	const validity = 10 * time.Second
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		presigned, err := s3.NewPresignClient(client).PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("key")}, s3.WithPresignExpires(validity))
		require.NoError(t, err)
		reader, writer := io.Pipe()
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, presigned.URL, reader)
		require.NoError(t, err)
		request.ContentLength = 1
		defer time.AfterFunc(validity+2*time.Second, func() {
			_, err := writer.Write([]byte("x"))
			writer.CloseWithError(err)
		}).Stop()
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body.Close()
	})
}

func TestUploadThroughNginxSurvivesAHalfCloseOnlyIfComplete(t *testing.T) {
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		for key, contentLength := range map[string]int{"complete": 4, "truncated": 5} {
			presigned, err := s3.NewPresignClient(client).PresignPutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key})
			require.NoError(t, err)
			host := strings.TrimPrefix(endpoint, "http://")
			connection, err := net.Dial("tcp", host)
			require.NoError(t, err)
			_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\ndata",
				strings.TrimPrefix(presigned.URL, endpoint), host, contentLength)
			require.NoError(t, errors.Join(err, connection.(*net.TCPConn).CloseWrite()))
			response, err := io.ReadAll(connection)
			require.NoError(t, errors.Join(err, connection.Close()))
			_, err = client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: &key})
			require.Equal(t, key == "complete", strings.HasPrefix(string(response), "HTTP/1.1 200"), "%s: %q", key, response)
			require.Equal(t, key == "complete", err == nil, "%s: %v", key, err)
		}
		return nil
	})
}

// A relay in front of each node drops the first response to a deletion, as a node does that crashes after the commit.
func TestRequestThatNginxRepeatsTakesEffectOnce(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		var deletionCount atomic.Int32
		var upstreams []string
		for _, node := range bed.ListNodes() {
			relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.S3Address})
			relay.ModifyResponse = func(response *http.Response) error {
				if response.Request.Method == http.MethodDelete && deletionCount.Add(1) == 1 {
					panic(http.ErrAbortHandler)
				}
				return nil
			}
			server := httptest.NewServer(relay)
			defer server.Close()
			upstreams = append(upstreams, server.Listener.Addr().String())
		}
		endpoint, err := startNginx(t, bed, upstreams)
		require.NoError(t, err)
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		_, err = client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
		})
		require.NoError(t, err)
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("key")})
		require.NoError(t, err)
		require.EqualValues(t, 2, deletionCount.Load())
		versions, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: bucket})
		require.NoError(t, err)
		require.Len(t, versions.DeleteMarkers, 1)
		return nil
	})
}

// The object is larger than the socket buffers between a node and the client, who reads nothing during the restarts.
func TestSlowDownloadThroughNginxOutlastsARollingRestart(t *testing.T) {
	const size = 64 << 20
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("key"), Body: strings.NewReader(strings.Repeat("x", size))})
		require.NoError(t, err)
		download, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("key")})
		require.NoError(t, err)
		require.NoError(t, restartNodesInTurn(ctx, bed))
		byteCount, err := io.Copy(io.Discard, download.Body)
		require.NoError(t, err)
		require.EqualValues(t, size, byteCount)
		return download.Body.Close()
	})
}

// downloadSlowlyThroughNginx reads an object of size bytes at bytesPerSecond for longer than nginx's default
// send_timeout and a node's stall timeout, and then at full speed. It returns the error of that read.
func downloadSlowlyThroughNginx(t *testing.T, size int, bytesPerSecond int64) (readErr error) {
	const slowSeconds = 80
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: new("key"), Body: strings.NewReader(strings.Repeat("x", size))})
		require.NoError(t, err)
		download, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("key")})
		require.NoError(t, err)
		defer download.Body.Close()
		for second := 0; second < slowSeconds && readErr == nil; second++ {
			time.Sleep(time.Second)
			_, readErr = io.CopyN(io.Discard, download.Body, bytesPerSecond)
		}
		if readErr == nil {
			_, readErr = io.CopyN(io.Discard, download.Body, int64(size)-slowSeconds*bytesPerSecond)
		}
		return nil
	})
	return readErr
}

func TestNginxDoesNotCloseASlowDownload(t *testing.T) {
	require.NoError(t, downloadSlowlyThroughNginx(t, 16<<20, 5000))
}

// runEditedNginx runs test with nginx in front of a cluster. edits are those of startNginx.
func runEditedNginx(t *testing.T, edits []string, test func(endpoint string)) {
	runCluster(t, 3, func(_ context.Context, bed *testbed.Testbed) error {
		var upstreams []string
		for _, node := range bed.ListNodes() {
			upstreams = append(upstreams, node.S3Address)
		}
		endpoint, err := startNginx(t, bed, upstreams, edits...)
		require.NoError(t, err)
		test(endpoint)
		return nil
	})
}

func TestRuleInTheLocationOfNginxAppliesToEveryClientOverHTTP2(t *testing.T) {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	runEditedNginx(t, []string{"listen 80;", "listen 80 http2;", "location / {", "location / { if ($uri ~ ^/hidden/) { return 410; }"}, func(endpoint string) {
		for target, expected := range map[string]int{"/hidden/key": http.StatusGone, "/absent/key": http.StatusNotFound} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, endpoint+target, nil)
			require.NoError(t, err)
			request.Header.Set("User-Agent", "aws-sdk-cpp/1.11.833")
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, target)
			require.Equal(t, expected == http.StatusGone, response.Header.Get("X-Amz-Request-Id") == "", target)
		}
	})
}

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
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
)

// sendAndClose passes a request to the kernel, which delivers it after the close as far as the receiver has room.
func sendAndClose(t *testing.T, method, presignedURL string, size int) {
	request, err := http.NewRequestWithContext(t.Context(), method, presignedURL, strings.NewReader(strings.Repeat("o", size)))
	require.NoError(t, err)
	connection, err := net.Dial("tcp", request.URL.Host)
	require.NoError(t, err)
	require.NoError(t, errors.Join(connection.(*net.TCPConn).SetWriteBuffer(size+4096), request.Write(connection), connection.Close()))
}

// abandonWrites sends each kind of write to endpoint without waiting for a response, and returns their keys.
func abandonWrites(t *testing.T, bed *testbed.Testbed, endpoint string, bucket *string, prefix string) (keys []string) {
	presigner := s3.NewPresignClient(newSDKClient(bed.Cluster, endpoint))
	// The larger body exceeds the receive window, so its end and the end of its stream arrive only once the node reads.
	for _, size := range []int{0, 1000, 200_000} {
		key := fmt.Sprint(prefix, size)
		upload, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
		sendAndClose(t, http.MethodPut, upload.URL, size)
		keys = append(keys, key)
	}
	deletion, err := presigner.PresignDeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new(prefix + "deleted")})
	require.NoError(t, err)
	sendAndClose(t, http.MethodDelete, deletion.URL, 0)
	return append(keys, prefix+"deleted")
}

// putUntilAccepted outlasts an election.
func putUntilAccepted(t *testing.T, client *s3.Client, bucket *string, key string) {
	require.NoError(t, waitUntil("key "+key+" is written", func() (bool, error) {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader("new")})
		return err == nil, nil
	}))
}

func requireNewContents(t *testing.T, client *s3.Client, bucket *string, keys []string) {
	for _, key := range keys {
		output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err, key)
		data, err := io.ReadAll(output.Body)
		require.NoError(t, errors.Join(err, output.Body.Close()))
		require.True(t, string(data) == "new", "key %s has %d bytes of an abandoned write", key, len(data))
	}
}

func TestResumedNodeExecutesNoWriteWhoseClientLeftLongAgo(t *testing.T) {
	runCluster(t, 3, func(ctx context.Context, bed *testbed.Testbed) error {
		paused := bed.ListNodes()[2]
		proxyEndpoint, err := startNginx(t, bed, []string{paused.S3Address, paused.S3Address, paused.S3Address})
		require.NoError(t, err)
		client, bucket := createBucketBehindNginx(t, bed, bed.ListEndpoints()[0])
		putUntilAccepted(t, newSDKClient(bed.Cluster, proxyEndpoint), bucket, "first")
		paused.Pause()
		keys := append(abandonWrites(t, bed, paused.GetEndpoint(), bucket, "direct"), abandonWrites(t, bed, proxyEndpoint, bucket, "proxied")...)
		time.Sleep(10 * time.Second)
		for _, key := range keys {
			putUntilAccepted(t, client, bucket, key)
		}
		paused.Resume()
		putUntilAccepted(t, newSDKClient(bed.Cluster, proxyEndpoint), bucket, "last")
		require.NoError(t, waitUntil("the node has ended the abandoned requests", func() (bool, error) {
			metrics, err := paused.ScrapeMetrics(ctx)
			return err == nil && metrics.GetSum("kavrel_s3_connections") == 0, nil
		}))
		requireNewContents(t, client, bucket, keys)
		return bed.WaitHealed(ctx, healTimeout)
	})
}

// The first node that nginx asks fails after 4 s, like one that is silent until nginx's read timeout.
func TestNginxRepeatsAReadButNoOldWrite(t *testing.T) {
	runCluster(t, 3, func(_ context.Context, bed *testbed.Testbed) error {
		client, bucket := createBucketBehindNginx(t, bed, bed.ListEndpoints()[0])
		putUntilAccepted(t, client, bucket, "key")
		var requestIDs sync.Map
		var upstreams []string
		for _, node := range bed.ListNodes() {
			relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.S3Address})
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if _, isRepeated := requestIDs.LoadOrStore(request.Header.Get("X-Kavrel-Proxy-Request-Id"), nil); !isRepeated {
					time.Sleep(4 * time.Second)
					panic(http.ErrAbortHandler)
				}
				relay.ServeHTTP(writer, request)
			}))
			defer server.Close()
			upstreams = append(upstreams, server.Listener.Addr().String())
		}
		endpoint, err := startNginx(t, bed, upstreams)
		require.NoError(t, err)
		proxied := newSDKClient(bed.Cluster, endpoint)
		_, err = proxied.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: new("key")})
		require.ErrorContains(t, err, "StatusCode: 502")
		requireNewContents(t, proxied, bucket, []string{"key"})
		return nil
	})
}

// The node lets these requests run for as long as their connection is open.
func TestNginxPassesOnTheCloseOfALongWrite(t *testing.T) {
	runCluster(t, 3, func(_ context.Context, bed *testbed.Testbed) error {
		started, canceled := make(chan struct{}), make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			started <- struct{}{}
			<-request.Context().Done()
			canceled <- struct{}{}
		}))
		defer server.Close()
		address := server.Listener.Addr().String()
		endpoint, err := startNginx(t, bed, []string{address, address, address})
		require.NoError(t, err)
		for _, start := range []string{
			"PUT /a/b HTTP/1.1\r\nX-Amz-Copy-Source: a/c", "PUT /a/b?X-Amz-Date=1&x-amz-copy-source=a%2Fc HTTP/1.1",
			"PUT /a/b?partNumber=1&uploadId=1 HTTP/1.1", "POST /a?delete HTTP/1.1", "POST /a?delete= HTTP/1.1", "POST /a?kavrel-replica HTTP/1.1",
		} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
			require.NoError(t, err)
			_, err = fmt.Fprintf(connection, "%s\r\nHost: %s\r\nContent-Length: 0\r\n\r\n", start, bed.GetConfig().Host)
			require.NoError(t, err)
			<-started
			require.NoError(t, connection.Close())
			select {
			case <-canceled:
			case <-time.After(50 * time.Second):
				return fmt.Errorf("nginx keeps the request %q open until its read timeout", start)
			}
		}
		return nil
	})
}

// A node that trusts the header for a hidden close would propose an abandoned write, and one without it refuses a slow upload.
func TestNginxPassesOnTheCloseOfALargeUploadIfItsClientReadsTheResponse(t *testing.T) {
	runCluster(t, 3, func(_ context.Context, bed *testbed.Testbed) error {
		headerValues, canceled := make(chan string), make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			value := request.Header.Get("X-Kavrel-Proxy-Passes-Close")
			_, _ = io.Copy(io.Discard, request.Body) // A failure ends the context.
			if headerValues <- value; value != "" {
				<-request.Context().Done()
				canceled <- struct{}{}
			}
		}))
		defer server.Close()
		address := server.Listener.Addr().String()
		endpoint, err := startNginx(t, bed, []string{address, address, address})
		require.NoError(t, err)
		large := "\r\nContent-Length: 100000\r\n\r\n" + strings.Repeat("o", 100_000)
		const chunked = "\r\nTransfer-Encoding: chunked\r\n\r\n1\r\no\r\n0\r\n\r\n"
		for remainder, expected := range map[string]string{
			"Amz-Sdk-Invocation-Id: 1" + large:                                           "1",
			"Amz-Sdk-Invocation-Id: 1\r\nX-Amz-Decoded-Content-Length: 100000" + chunked: "1",
			"X-Amz-Content-Sha256: " + strings.Repeat("a", 64) + large:                   "1",
			"User-Agent: MinIO (linux; amd64) minio-go/v7.0.70" + large:                  "1",
			"Amz-Sdk-Invocation-Id: 1\r\nContent-Length: 1\r\n\r\no":                     "",
			"User-Agent: Lavf/60.3.100\r\nX-Kavrel-Proxy-Passes-Close: 1" + large:        "",
			"User-Agent: Mozilla/5.0" + chunked:                                          "",
		} {
			connection, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://"))
			require.NoError(t, err)
			_, err = fmt.Fprintf(connection, "PUT /a/b HTTP/1.1\r\nHost: %s\r\n%s", bed.GetConfig().Host, remainder)
			require.NoError(t, err)
			actual := <-headerValues
			require.NoError(t, connection.Close())
			if actual != "" {
				select {
				case <-canceled:
				case <-time.After(50 * time.Second):
					return fmt.Errorf("nginx keeps the upload %.100q open until its read timeout", remainder)
				}
			}
			require.Equal(t, expected, actual, "%.100q", remainder)
		}
		return nil
	})
}

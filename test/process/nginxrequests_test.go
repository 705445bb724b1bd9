package process

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/test/prerequisite"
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

func TestSDKForCppReusesNoConnectionToNginx(t *testing.T) {
	runClusterBehindNginx(t, func(ctx context.Context, _ *testbed.Testbed, endpoint string) error {
		for userAgent, isClosed := range map[string]bool{"aws-sdk-cpp/1.11.833": true, "Boto3/1.40.0": false} {
			request, err := http.NewRequestWithContext(ctx, http.MethodHead, endpoint+"/bucket/key", nil)
			require.NoError(t, err)
			request.Header.Set("User-Agent", userAgent)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, isClosed, response.Close, userAgent)
		}
		// nginx must close first, or the client would keep each of its ports in TIME_WAIT.
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", strings.TrimPrefix(endpoint, "http://"))
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		_, err = fmt.Fprintf(connection, "PUT /bucket/key HTTP/1.1\r\nHost: %s\r\nUser-Agent: aws-sdk-cpp/1\r\nContent-Length: 1\r\n\r\nx", connection.RemoteAddr())
		require.NoError(t, err)
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Contains(t, string(response), "X-Amz-Request-Id")
		return nil
	})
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

func fetchStatusAsSDKForCpp(t *testing.T, client *http.Client, method, target string) int {
	return sendRequestAsSDKForCpp(t, client, method, target).status
}

// responseSummary has the status of a response, and whether it closes its connection.
type responseSummary struct {
	status   int
	isClosed bool
}

func sendRequestAsSDKForCpp(t *testing.T, client *http.Client, method, target string) responseSummary {
	request, err := http.NewRequestWithContext(t.Context(), method, target, nil)
	require.NoError(t, err)
	request.Header.Set("User-Agent", "aws-sdk-cpp/1.11.833")
	response, err := client.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return responseSummary{response.StatusCode, response.Close}
}

func TestAccessRuleOfNginxAppliesToTheSDKForCpp(t *testing.T) {
	edits := []string{"location / {", "location / { auth_basic kavrel; auth_basic_user_file /dev/null;"}
	runEditedNginx(t, edits, func(endpoint string) {
		require.Equal(t, http.StatusUnauthorized, fetchStatusAsSDKForCpp(t, http.DefaultClient, http.MethodGet, endpoint+"/photos/key"))
	})
}

func TestNginxRefusesOnlyWritesOfTheSDKForCppOverHTTP2(t *testing.T) {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	runEditedNginx(t, []string{"listen 80;", "listen 80 http2;"}, func(endpoint string) {
		for method, expected := range map[string]int{
			http.MethodGet: http.StatusNotFound, http.MethodHead: http.StatusNotFound,
			http.MethodPut: http.StatusHTTPVersionNotSupported, http.MethodPost: http.StatusHTTPVersionNotSupported, http.MethodDelete: http.StatusHTTPVersionNotSupported,
		} {
			require.Equal(t, expected, fetchStatusAsSDKForCpp(t, &http.Client{Transport: transport}, method, endpoint+"/absent/key"), method)
		}
	})
}

func TestNginxPassesThePathAndQueryOfTheSDKForCppUnchanged(t *testing.T) {
	runClusterBehindNginx(t, func(ctx context.Context, bed *testbed.Testbed, endpoint string) error {
		client, bucket := createBucketBehindNginx(t, bed, endpoint)
		return runMultipartRound(ctx, s3.New(client.Options(), func(options *s3.Options) { options.AppID = "aws-sdk-cpp" }), bucket)
	})
}

// nginx would run no "if" for the limited methods, so the SDK could resend a write on a reused connection.
func TestNginxRefusesToStartWithAnAddedLimitExcept(t *testing.T) {
	_, err := exec.LookPath("nginx")
	prerequisite.Require(t, "nginx", err)
	site, err := os.ReadFile("../../deploy/nginx.conf")
	require.NoError(t, err)
	directory := t.TempDir()
	editedSite := strings.NewReplacer("listen 80;", "listen unix:site;", "location / {", "location / { limit_except GET { deny all; }").Replace(string(site))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxMainConfig, "unix:default", editedSite), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-t", "-p", directory, "-c", "nginx.conf")
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `"limit_except" directive is duplicate`)
}

// appendNginxRule returns the edits that add rule to the outer location, after the rule for the C++ SDK.
func appendNginxRule(rule string) []string {
	const nestedLocation = "location = /./single_request {"
	return []string{nestedLocation, rule + nestedLocation}
}

func TestAppendedMethodRuleOfNginxAppliesToTheSDKForCpp(t *testing.T) {
	runEditedNginx(t, appendNginxRule("if ($request_method = DELETE) { return 410; }"), func(endpoint string) {
		require.Equal(t, http.StatusGone, fetchStatusAsSDKForCpp(t, http.DefaultClient, http.MethodDelete, endpoint+"/absent/key"))
	})
}

// deploy/nginx.conf recommends the server block for every added rule.
func TestServerRulesOfNginxApplyToTheSDKForCppAndKeepItsRule(t *testing.T) {
	for name, test := range map[string]struct {
		rule           string
		expectedStatus int
	}{
		"path":               {"if ($uri ~ ^/absent/) { return 410; }", http.StatusGone},
		"method":             {"if ($request_method = DELETE) { return 410; }", http.StatusGone},
		"deny":               {"deny all;", http.StatusForbidden},
		"break":              {"if ($request_method = DELETE) { break; } return 410;", http.StatusNotFound},
		"rewrite":            {"rewrite ^ /other;", http.StatusNotFound},
		"rewrite with break": {"rewrite ^ /other break;", http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			runEditedNginx(t, []string{"location / {", test.rule + " location / {"}, func(endpoint string) {
				response := sendRequestAsSDKForCpp(t, http.DefaultClient, http.MethodDelete, endpoint+"/absent/key")
				require.Equal(t, test.expectedStatus, response.status)
				if test.expectedStatus == http.StatusNotFound {
					require.True(t, response.isClosed, "the response of a node must close the connection")
				}
			})
		})
	}
}

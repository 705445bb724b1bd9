package clients

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

func (t target) newSignedRequest(method, path string, header http.Header) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), method, t.endpoint+"/"+t.bucket+path, nil)
	require.NoError(t, err)
	request.Header = header
	signer := sigv4.Signer{AccessKeyID: t.AccessKey, Secret: t.SecretKey}
	require.NoError(t, signer.Sign(request, sigv4.UnsignedPayload, time.Now()))
	return request
}

// sendHeader sends a request that declares a body of size bytes but sends none, and returns the response's body.
func (t target) sendHeader(request *http.Request, size int64) string {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", request.Method, request.URL.RequestURI(), request.Host, size)
	require.NoError(t, request.Header.Write(&text))
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, text.String()+"\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	body, _ := io.ReadAll(response.Body) // A reset may follow the response to an oversized header.
	return string(body)
}

func TestLimitsRefuseBeforeTheBody(test *testing.T) {
	t := newTarget(test, sharedCluster.GetNode(0).GetEndpoint())
	t.createBucket()
	uploadQuery := "?uploadId=" + strings.Repeat("1", 32)
	for _, c := range []struct {
		expected, method, path string
		size                   int64
		metadataSize           int
	}{
		{"KeyTooLongError", "PUT", "/" + strings.Repeat("k", 1025), 1, 0},
		{"MetadataTooLarge", "PUT", "/key", 1, 8 << 10},
		{"Request Header Fields Too Large", "PUT", "/key", 1, 40 << 10},
		{"EntityTooLarge", "PUT", "/key", 5<<30 + 1, 0},
		{"EntityTooLarge", "PUT", "/key" + uploadQuery + "&partNumber=1", 5<<30 + 1, 0},
		{"InvalidArgument", "PUT", "/key" + uploadQuery + "&partNumber=10001", 1, 0},
		{"EntityTooLarge", "POST", "/key" + uploadQuery, 8<<20 + 1, 0},
		{"EntityTooLarge", "POST", "?delete", 8<<20 + 1, 0},
		{"EntityTooLarge", "PUT", "?lifecycle", 2<<20 + 1, 0},
		{"EntityTooLarge", "PUT", "?cors", 64<<10 + 1, 0},
	} {
		header := http.Header{"Expect": {"100-continue"}}
		if c.metadataSize > 0 {
			header.Set("X-Amz-Meta-Padding", strings.Repeat("v", c.metadataSize))
		}
		require.Contains(t, t.sendHeader(t.newSignedRequest(c.method, c.path, header), c.size), c.expected, "%s %.80s", c.method, c.path)
	}
}

func TestStalledUploadsLeaveMemoryAndServiceToOthers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the peak resident size is read from /proc")
	}
	const stalledCount, memoryBytes = 1000, 256 << 20
	runOverBothSchemes(t, func(t target) {
		scheme, _, _ := strings.Cut(t.endpoint, "://")
		flags := []string{"--gateway-only", "--memory", strconv.Itoa(memoryBytes)}
		if scheme == "https" {
			flags = append(flags, tlsFlags...)
		}
		node, err := sharedCluster.AddNode(t.Context(), flags...)
		require.NoError(t, err)
		require.NoError(t, node.WaitReady(t.Context()))
		t.endpoint = scheme + "://" + node.S3Address
		client := t.createBucket()

		// Together the stalled requests send four times the node's memory. Some have an XML body instead of an object.
		sentData := bytes.Repeat([]byte(" "), 4*memoryBytes/stalledCount)
		var senders sync.WaitGroup
		for index := range stalledCount {
			if index%3 == 0 {
				t.startStalledRequest(&senders, "POST", "?delete", sentData)
			} else {
				t.startStalledRequest(&senders, "PUT", "/stalled"+strconv.Itoa(index), sentData)
			}
		}
		senders.Wait()

		for _, size := range []int{0, 160 << 10, 9 << 20} {
			key, contents, startTime := strconv.Itoa(size), generateData(size), time.Now()
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &t.bucket, Key: &key, Body: bytes.NewReader(contents)}, func(options *s3.Options) {
				if size > 1<<20 {
					// A large upload shares a queue with the stalled ones, whose data the node may still be reading.
					options.Retryer = retry.NewStandard()
				}
			})
			require.NoError(t, err)
			t.requireObject(client, key, contents)
			_, err = client.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: &t.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: &key}}}})
			require.NoError(t, err)
			t.Logf("writing, reading and deleting %d bytes took %s", size, time.Since(startTime))
		}
		peakBytes := t.readPeakResidentBytes(node.GetPID())
		t.Logf("the peak resident size is %d MiB", peakBytes>>20)
		require.LessOrEqual(t, peakBytes, memoryBytes)
	})
}

// startStalledRequest sends data as the start of a larger body on a new connection, which stays open until the test
// ends. senders counts the request until its data is sent or refused.
func (t target) startStalledRequest(senders *sync.WaitGroup, method, path string, data []byte) {
	bodyReader, bodyWriter := io.Pipe()
	request, client := t.newSignedRequest(method, path, http.Header{}), t.newHTTPClient()
	request.Body, request.ContentLength = bodyReader, 4<<20
	t.Cleanup(func() { bodyWriter.Close() })
	senders.Go(func() { _, _ = bodyWriter.Write(data) })
	go func() {
		if response, err := client.Do(request); err == nil {
			response.Body.Close()
		}
	}()
}

func (t target) readPeakResidentBytes(pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	require.NotNil(t, match, "%s", status)
	kibibytes, err := strconv.Atoi(string(match[1]))
	require.NoError(t, err)
	return kibibytes << 10
}

package s3api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDownload returns the body of an object of size bytes.
func (c *rawConnection) startDownload(f *fixture, size int) io.ReadCloser {
	c.writeRequest(f.newRequest("PUT", "/photos/a", strings.Repeat("x", size)), 0)
	require.Equal(f.t, http.StatusOK, c.readResponse().status)
	c.writeRequest(f.newRequest("GET", "/photos/a", ""), 0)
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(f.t, err)
	return response.Body
}

// A client's kernel, or a proxy, takes a buffer at once and then nothing until it has passed that on.
func TestDownloadAtTheLowestRateIsNotCutBetweenLargeReads(t *testing.T) {
	runOverPipe(t, func(f *fixture, connection *rawConnection) {
		const readBytes, readCount = 2 << 20, 4
		body := connection.startDownload(f, readBytes*readCount)
		defer body.Close()
		for range readCount {
			_, err := io.CopyN(io.Discard, body, readBytes)
			require.NoError(f.t, err)
			time.Sleep(readBytes / maxWriteBytes * stallTimeout)
		}
	})
}

func TestEarlierBytesExtendTheWriteTimeoutOnlyUpToItsLimit(t *testing.T) {
	for readBytes, expectedTimeout := range map[int64]time.Duration{2 * maxWriteBytes: 3 * stallTimeout, 6 << 20: maxWriteTimeout} {
		runOverPipe(t, func(f *fixture, connection *rawConnection) {
			body := connection.startDownload(f, 8<<20)
			defer body.Close()
			_, err := io.CopyN(io.Discard, body, readBytes)
			require.NoError(f.t, err)
			time.Sleep(expectedTimeout - time.Second)
			require.EqualValues(f.t, 1, f.server.connectionCount.Load())
			time.Sleep(2 * time.Second)
			require.Zero(f.t, f.server.connectionCount.Load())
		})
	}
}

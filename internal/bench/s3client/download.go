package s3client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/bench/payload"
)

// Download describes a verified response body.
type Download struct {
	// Body is the generated body that the response equals, or nil if the key does not exist.
	Body      *payload.Body
	ETag      string
	ByteCount int64
	// FirstByteTime is when the first byte of the body arrived, which can be long after the header.
	FirstByteTime time.Time
	// IsReplica means that the response is marked as that of a replica.
	IsReplica bool
}

// Get returns the Body and the ETag of Download.
func (c *Client) Get(ctx context.Context, endpoint int, key string, generator *payload.Generator) (body *payload.Body, etag string, err error) {
	download, err := c.Download(ctx, endpoint, key, generator)
	return download.Body, download.ETag, err
}

// Download reads all of key. The error wraps payload.ErrMismatch if the bytes are not a body of that key.
func (c *Client) Download(ctx context.Context, endpoint int, key string, generator *payload.Generator) (Download, error) {
	return c.DownloadVersion(ctx, endpoint, key, "", generator)
}

// DownloadVersion is Download for one version, or for the current one if versionID is empty.
func (c *Client) DownloadVersion(ctx context.Context, endpoint int, key, versionID string, generator *payload.Generator) (Download, error) {
	return c.receiveBody(ctx, c.newVersionRequest(endpoint, http.MethodGet, key, versionID), func(response *http.Response, content io.Reader) (*payload.Body, error) {
		return generator.Verify(content, key, response.ContentLength)
	})
}

// DownloadRange reads length bytes at offset of key. The error wraps payload.ErrMismatch unless they are those of expected.
func (c *Client) DownloadRange(ctx context.Context, endpoint int, key string, expected *payload.Body, offset, length int64) (Download, error) {
	request, byteRange := c.newRequest(endpoint, http.MethodGet, key), fmt.Sprintf("%d-%d", offset, offset+length-1)
	request.Header.Set("Range", "bytes="+byteRange)
	return c.receiveBody(ctx, request, func(response *http.Response, content io.Reader) (*payload.Body, error) {
		actualRange, expectedRange := response.Header.Get("Content-Range"), fmt.Sprintf("bytes %s/%d", byteRange, expected.Size())
		if response.StatusCode != http.StatusPartialContent || actualRange != expectedRange || response.ContentLength != length {
			return nil, fmt.Errorf("%w: status %d with range %q and %d bytes, expected 206 with %q",
				payload.ErrMismatch, response.StatusCode, actualRange, response.ContentLength, expectedRange)
		}
		return expected, expected.VerifyRange(content, offset, offset+length)
	})
}

func (c *Client) receiveBody(
	ctx context.Context, request *http.Request, verify func(*http.Response, io.Reader) (*payload.Body, error),
) (download Download, err error) {
	err = c.send(ctx, request, func(response *http.Response) (err error) {
		content := &meteredReader{Reader: response.Body}
		download.Body, err = verify(response, content)
		download.ETag, download.FirstByteTime = unquoteETag(response.Header.Get("Etag")), content.firstByteTime
		download.ByteCount, download.IsReplica = content.byteCount.Load(), response.Header.Get("X-Amz-Replication-Status") == "REPLICA"
		return err
	})
	if HasCode(err, "NoSuchKey") {
		return Download{}, nil
	}
	return download, err
}

// meteredReader counts the bytes that it returns and records the time of the first.
type meteredReader struct {
	io.Reader
	byteCount     atomic.Int64
	firstByteTime time.Time
}

func (r *meteredReader) Read(output []byte) (int, error) {
	count, err := r.Reader.Read(output)
	if r.byteCount.Add(int64(count)) == int64(count) {
		r.firstByteTime = time.Now()
	}
	return count, err
}

package s3client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/kavrel/kavrel/internal/bench/payload"
)

// PutExistingKey sends body to key, which must exist, with If-None-Match: *. See sendExpectingRefusal.
func (c *Client) PutExistingKey(ctx context.Context, endpoint int, key string, body *payload.Body) (sentBytes int64, err error) {
	request := c.newRequest(endpoint, http.MethodPut, key)
	request.Header.Set("If-None-Match", "*")
	return c.sendExpectingRefusal(ctx, request, body, "PreconditionFailed")
}

// PutAbortedPart starts and aborts a multipart upload, and then sends body as its part. See sendExpectingRefusal.
func (c *Client) PutAbortedPart(ctx context.Context, endpoint int, key string, body *payload.Body) (sentBytes int64, err error) {
	newRequest := func(method string, query url.Values) *http.Request {
		request := c.newRequest(endpoint, method, key)
		request.URL.RawQuery = query.Encode()
		return request
	}
	var upload struct {
		ID string `xml:"UploadId"`
	}
	err = c.send(ctx, newRequest(http.MethodPost, url.Values{"uploads": {""}}), func(response *http.Response) error { return decodeDocument(response.Body, &upload) })
	if err == nil {
		err = c.send(ctx, newRequest(http.MethodDelete, url.Values{"uploadId": {upload.ID}}), nil)
	}
	if err != nil {
		return 0, err
	}
	return c.sendExpectingRefusal(ctx, newRequest(http.MethodPut, url.Values{"uploadId": {upload.ID}, "partNumber": {"1"}}), body, "NoSuchUpload")
}

// sendExpectingRefusal sends request with Expect: 100-continue and returns how much of body it sent.
// Any answer but the S3 error expectedCode is an error.
func (c *Client) sendExpectingRefusal(ctx context.Context, request *http.Request, body *payload.Body, expectedCode string) (int64, error) {
	client := *c
	client.roundTripper = &http.Transport{ExpectContinueTimeout: c.timeout, DisableKeepAlives: true}
	content := &meteredReader{Reader: io.NewSectionReader(body, 0, body.Size())}
	request.Body, request.ContentLength = io.NopCloser(content), body.Size()
	// net/http waits for "100 Continue" only in a request that names HTTP/1.1.
	request.ProtoMajor, request.ProtoMinor = 1, 1
	request.Header.Set("Expect", "100-continue")
	if err := client.send(ctx, request, nil); !HasCode(err, expectedCode) {
		return 0, errors.Join(fmt.Errorf("PUT %s was not refused with %s", request.URL, expectedCode), err)
	}
	return content.byteCount.Load(), nil
}

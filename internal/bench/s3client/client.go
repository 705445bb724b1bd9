// Package s3client is the benchmarks' S3 client: path-style requests with unsigned payloads, no hidden retries,
// and generated bodies that are verified while they are received.
package s3client

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	defaultTimeout   = 10 * time.Second
	maxDocumentBytes = 8 << 20
	maxIdleTLSCount  = 4096
	bucketAttempts   = 8
)

// Config configures a Client.
type Config struct {
	// Endpoints are URLs such as http://10.0.0.1:9000. The scheme defaults to http.
	Endpoints []string
	Bucket    string
	AccessKey string
	SecretKey string
	Region    string
	// Timeout limits one request, including its response body. It defaults to 10 seconds.
	Timeout time.Duration
	// RoundTripper defaults to a Transport over TCP, or to net/http if an endpoint uses HTTPS.
	// It must not repeat a PUT or DELETE.
	RoundTripper http.RoundTripper

	throttle *Throttle
}

// WithThrottle returns c with its connections limited by throttle, unless that is nil. The timeout grows by twice
// the transfer time of maxBodySize.
func (c Config) WithThrottle(throttle *Throttle, maxBodySize int64) Config {
	if throttle != nil {
		c.throttle, c.Timeout = throttle, cmp.Or(c.Timeout, defaultTimeout)+2*throttle.GetMaxTransferTime(maxBodySize)
	}
	return c
}

// Client sends each request to the endpoint whose index the caller gives. It is safe for concurrent use.
type Client struct {
	endpoints    []url.URL
	bucket       string
	signer       *sigv4.Signer
	timeout      time.Duration
	roundTripper http.RoundTripper
	isThrottled  bool
}

// New validates config and returns a client.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 || config.Bucket == "" {
		return nil, fmt.Errorf("endpoints %q and bucket %q must not be empty", config.Endpoints, config.Bucket)
	}
	client := &Client{
		bucket:       config.Bucket,
		signer:       &sigv4.Signer{AccessKeyID: config.AccessKey, Secret: config.SecretKey, Region: config.Region},
		timeout:      cmp.Or(config.Timeout, defaultTimeout),
		roundTripper: config.RoundTripper,
		isThrottled:  config.throttle != nil,
	}
	dial, bufferSize := new(net.Dialer).DialContext, writeBufferSize
	if client.isThrottled {
		dial, bufferSize = config.throttle.dial, ThrottledBufferSize
	}
	for _, text := range config.Endpoints {
		if !strings.Contains(text, "://") {
			text = "http://" + text
		}
		endpoint, err := url.Parse(text)
		if err != nil || endpoint.Host == "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return nil, fmt.Errorf("endpoint is %q, expected http://HOST:PORT or https://HOST:PORT", text)
		}
		if client.roundTripper == nil && (endpoint.Scheme == "https" || endpoint.Port() == "") {
			client.roundTripper = &http.Transport{DialContext: dial, MaxIdleConnsPerHost: maxIdleTLSCount, DisableCompression: true}
		}
		client.endpoints = append(client.endpoints, url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host})
	}
	if client.roundTripper == nil {
		client.roundTripper = newTransport(dial, bufferSize)
	}
	return client, nil
}

// GetEndpointCount returns the number of endpoints.
func (c *Client) GetEndpointCount() int { return len(c.endpoints) }

// GetBucket returns the bucket's name.
func (c *Client) GetBucket() string { return c.bucket }

// IsThrottled reports whether the connections behave like slow links.
func (c *Client) IsThrottled() bool { return c.isThrottled }

// Close closes the idle connections.
func (c *Client) Close() { (&http.Client{Transport: c.roundTripper}).CloseIdleConnections() }

// ResponseError is an HTTP response with a status of 300 or above.
type ResponseError struct {
	Status  int    `xml:"-"`
	Code    string `xml:"Code"`
	Message string `xml:"Message"`
}

func (e *ResponseError) Error() string {
	return fmt.Sprintf("status %d %s: %s", e.Status, e.Code, e.Message)
}

// GetStatus returns the HTTP status in err, or 0 if err is not a response.
func GetStatus(err error) int {
	if response, isResponse := errors.AsType[*ResponseError](err); isResponse {
		return response.Status
	}
	return 0
}

// HasCode reports whether err is a response with the given S3 error code.
func HasCode(err error, code string) bool {
	response, isResponse := errors.AsType[*ResponseError](err)
	return isResponse && response.Code == code
}

// IsTransient reports whether err is a network failure, a timeout or a 5xx response.
// The outcome of a mutation that fails this way is unknown, unless err wraps ErrNotSent.
func IsTransient(err error) bool {
	status := GetStatus(err)
	return err != nil && !errors.Is(err, payload.ErrMismatch) &&
		(status == 0 || status >= http.StatusInternalServerError || HasCode(err, "RequestTimeout"))
}

// EnsureBucket creates the bucket unless it exists. It retries transient failures.
func (c *Client) EnsureBucket(ctx context.Context) error {
	return c.NewBalancer(bucketAttempts).Run(ctx, func(endpoint int) error {
		err := c.send(ctx, c.newRequest(endpoint, http.MethodHead, ""), nil)
		if GetStatus(err) == http.StatusNotFound {
			err = c.send(ctx, c.newRequest(endpoint, http.MethodPut, ""), nil)
		}
		if HasCode(err, "BucketAlreadyOwnedByYou") {
			return nil
		}
		return err
	})
}

// Condition is the precondition of a PUT. The zero value is unconditional.
type Condition struct {
	// IfMatch is an ETag without quotes.
	IfMatch  string `json:"if_match,omitempty"`
	IfAbsent bool   `json:"if_absent,omitempty"`
}

// Put uploads body and returns the response's ETag without quotes.
func (c *Client) Put(ctx context.Context, endpoint int, key string, body *payload.Body, condition Condition) (etag string, err error) {
	etag, _, err = c.PutVersion(ctx, endpoint, key, body, condition, "")
	return etag, err
}

// PutVersion is Put with a storage class, which may be empty. versionID is empty in a bucket without versioning.
func (c *Client) PutVersion(
	ctx context.Context, endpoint int, key string, body *payload.Body, condition Condition, storageClass string,
) (etag, versionID string, err error) {
	request := c.newRequest(endpoint, http.MethodPut, key)
	if storageClass != "" {
		request.Header.Set("X-Amz-Storage-Class", storageClass)
	}
	request.Body, request.ContentLength = io.NopCloser(io.NewSectionReader(body, 0, body.Size())), body.Size()
	if condition.IfMatch != "" {
		request.Header.Set("If-Match", `"`+condition.IfMatch+`"`)
	}
	if condition.IfAbsent {
		request.Header.Set("If-None-Match", "*")
	}
	err = c.send(ctx, request, func(response *http.Response) error {
		etag, versionID = unquoteETag(response.Header.Get("Etag")), response.Header.Get(versionIDHeader)
		return nil
	})
	return etag, versionID, err
}

// Delete deletes key.
func (c *Client) Delete(ctx context.Context, endpoint int, key string) error {
	_, err := c.DeleteVersion(ctx, endpoint, key, "")
	return err
}

// Entry is one object of a listing. ETag has no quotes.
type Entry struct {
	Key  string `json:"key"`
	ETag string `json:"etag"`
	Size int64  `json:"size"`
}

// Page is one ListObjectsV2 response.
type Page struct {
	Contents              []Entry
	IsTruncated           bool
	NextContinuationToken string
}

// ListPage lists at most maxKeys keys with the given prefix. continuationToken is empty for the first page.
func (c *Client) ListPage(ctx context.Context, endpoint int, prefix, continuationToken string, maxKeys int) (*Page, error) {
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {strconv.Itoa(maxKeys)}}
	if continuationToken != "" {
		query.Set("continuation-token", continuationToken)
	}
	request := c.newRequest(endpoint, http.MethodGet, "")
	request.URL.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
	page := &Page{}
	err := c.send(ctx, request, func(response *http.Response) error { return decodeDocument(response.Body, page) })
	for index := range page.Contents {
		page.Contents[index].ETag = unquoteETag(page.Contents[index].ETag)
	}
	return page, err
}

func (c *Client) newRequest(endpoint int, method, key string) *http.Request {
	target := c.endpoints[endpoint]
	target.Path = "/" + c.bucket
	if key != "" {
		target.Path += "/" + key
	}
	target.RawPath = sigv4.EscapePath(target.Path)
	return &http.Request{Method: method, URL: &target, Host: target.Host, Header: http.Header{}}
}

// send signs and sends request, and passes a successful response to readResponse, which may be nil.
func (c *Client) send(ctx context.Context, request *http.Request, readResponse func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	if err := c.exchange(request.WithContext(ctx), readResponse); err != nil {
		return fmt.Errorf("%s %s: %w", request.Method, request.URL, err)
	}
	return nil
}

func (c *Client) exchange(request *http.Request, readResponse func(*http.Response) error) error {
	if err := c.signer.Sign(request, sigv4.UnsignedPayload, time.Now()); err != nil {
		return err
	}
	response, err := c.roundTripper.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		responseError := &ResponseError{Status: response.StatusCode}
		if request.Method == http.MethodHead {
			return responseError
		}
		if err := decodeDocument(response.Body, responseError); err != nil && response.StatusCode < http.StatusInternalServerError {
			// A 4xx response without its code cannot be classified: 404 may refer to the key or to the bucket.
			return fmt.Errorf("read error document of status %d: %w", response.StatusCode, err)
		}
		return responseError
	}
	if readResponse == nil {
		return nil
	}
	return readResponse(response)
}

func decodeDocument(reader io.Reader, document any) error {
	text, err := io.ReadAll(io.LimitReader(reader, maxDocumentBytes))
	if err != nil {
		return err
	}
	return xml.Unmarshal(text, document)
}

func unquoteETag(etag string) string { return strings.Trim(etag, `"`) }

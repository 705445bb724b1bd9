package adminapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	dialTimeout   = 5 * time.Second
	maxErrorBytes = 64 << 10
)

// Error is a refusal by the asked node.
type Error struct {
	// StatusCode is the HTTP status. A 503 means that the request may succeed later.
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
	// Nonce, unless empty, means that the request had no effect and must be repeated with it.
	Nonce string `json:"nonce,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Operation is a signed POST of a JSON Request that is answered with a JSON Response.
type Operation[Request, Response any] struct{ Path string }

// Empty is the request or response of an operation that has none.
type Empty struct{}

// Call runs the operation on the client's node. A refusal is an *Error; other errors leave the outcome unknown.
func (o Operation[Request, Response]) Call(ctx context.Context, client *Client, request *Request) (*Response, error) {
	payload, err := json.Marshal(request)
	if err == nil {
		payload, err = o.Encrypt(client.signer.Secret, payload)
	}
	if err != nil {
		return nil, fmt.Errorf("encode request for %s: %w", o.Path, err)
	}
	body, err := client.send(ctx, http.MethodPost, o.Path, payload)
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal && refusal.Nonce != "" {
		body, err = client.send(ctx, http.MethodPost, o.Path+"?"+NonceParameter+"="+url.QueryEscape(refusal.Nonce), payload)
	}
	if err != nil {
		return nil, err
	}
	response := new(Response)
	if body, err = o.Decrypt(client.signer.Secret, body); err == nil {
		err = json.Unmarshal(body, response)
	}
	if err != nil {
		return nil, fmt.Errorf("decode response of %s%s: %w", client.baseURL, o.Path, err)
	}
	return response, nil
}

// Client calls the admin API of one node. It is safe for concurrent use.
type Client struct {
	baseURL    string
	signer     sigv4.Signer
	httpClient http.Client
}

// NewClient returns a client for address, which is HOST:PORT, http://HOST:PORT or https://HOST:PORT.
// tlsConfig may be nil.
func NewClient(address, accessKey, secretKey string, tlsConfig *tls.Config) (*Client, error) {
	text := address
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" {
		return nil, fmt.Errorf("invalid admin address %q: expected HOST:PORT or https://HOST:PORT", address)
	}
	// A listen address such as :13000 is accepted, so that a server and its commands can share KAVREL_ADMIN_ADDR.
	if host := parsed.Hostname(); host == "" || net.ParseIP(host).IsUnspecified() {
		parsed.Host = net.JoinHostPort("localhost", parsed.Port())
	}
	return &Client{
		baseURL: parsed.Scheme + "://" + parsed.Host,
		signer:  sigv4.Signer{AccessKeyID: accessKey, Secret: secretKey},
		httpClient: http.Client{Transport: &http.Transport{
			DialContext:     (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSClientConfig: tlsConfig,
		}},
	}, nil
}

// GetBaseURL returns the node's admin address as SCHEME://HOST:PORT.
func (c *Client) GetBaseURL() string { return c.baseURL }

// Close closes the client's idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// FetchProfile returns the runtime profile with the given net/http/pprof name. A zero duration takes a snapshot.
func (c *Client) FetchProfile(ctx context.Context, name string, duration time.Duration) ([]byte, error) {
	path := ProfilePathPrefix + url.PathEscape(name)
	if duration > 0 {
		path += fmt.Sprintf("?seconds=%d", max(duration/time.Second, 1))
	}
	return c.send(ctx, http.MethodGet, path, nil)
}

// FetchMetrics returns the node's metrics in the Prometheus text format.
func (c *Client) FetchMetrics(ctx context.Context) ([]byte, error) {
	return c.send(ctx, http.MethodGet, "/metrics", nil)
}

func (c *Client) send(ctx context.Context, method, path string, payload []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(payload))
	if err == nil {
		err = c.signer.Sign(request, sigv4.HashPayload(payload), time.Now())
	}
	if err != nil {
		return nil, fmt.Errorf("build request for %s: %w", path, err)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the admin address (check that the node runs and that --admin-addr names it): %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, c.readError(response)
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, fmt.Errorf("read response of %s%s: %w", c.baseURL, path, err)
	}
	return body, nil
}

func (c *Client) readError(response *http.Response) *Error {
	refusal := &Error{StatusCode: response.StatusCode}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if json.Unmarshal(body, refusal) != nil || refusal.Message == "" {
		refusal.Message = fmt.Sprintf("%s answered %s with %.120q; check that --admin-addr is a node's admin address and not its S3 address",
			c.baseURL, response.Status, body)
	}
	return refusal
}

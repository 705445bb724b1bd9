// Package webhook encodes S3's event records, and delivers them to HTTP endpoints that the operator has defined.
//
// It queues nothing and drops nothing. The caller keeps each event until Deliver has succeeded, and gets order by
// waiting for that. A receiver may see a message more than once.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	maxURLBytes = 2048
	// maxResponseBytes bounds the header of a response, and what is read of its body to reuse the connection.
	maxResponseBytes = 64 << 10
	idleTimeout      = 30 * time.Second
)

// ErrRefused means that the target answered with a status other than 2xx. That includes a redirect.
var ErrRefused = errors.New("the target refused the message")

// Config configures NewTarget. Each zero field selects the default in parentheses.
type Config struct {
	// Name identifies the target in errors. They omit URL, whose path or query may be a secret.
	Name, URL string
	// Secrets has one result of GenerateSecret, or two during a rotation.
	Secrets []string
	// MaxRequestCount (32) bounds the concurrent requests.
	MaxRequestCount int
	// MaxAttemptCount (5) bounds the requests of one Deliver, and AttemptTimeout (10 s) each of them.
	MaxAttemptCount int
	AttemptTimeout  time.Duration
	// The delay between attempts doubles from MinRetryDelay (250 ms) to MaxRetryDelay (30 s), which also caps Retry-After.
	MinRetryDelay, MaxRetryDelay time.Duration
	// RootCAs (the system's) verify an HTTPS target.
	RootCAs *x509.CertPool
	// Dial (TCP) opens connections. No proxy is used.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Counts are totals since NewTarget.
type Counts struct{ DeliveredCount, FailedAttemptCount int64 }

// Target shares no connection, limit or goroutine with another, so a slow one delays only its own callers.
// It is safe for concurrent use.
type Target struct {
	config Config
	keys   [][]byte
	// transport is used without an http.Client, which would follow redirects.
	transport *http.Transport
	// requestSlots has one element for each running request.
	requestSlots                       chan struct{}
	deliveredCount, failedAttemptCount atomic.Int64
}

// NewTarget validates config, and opens no connection.
func NewTarget(config Config) (*Target, error) {
	config.MaxRequestCount, config.MaxAttemptCount = cmp.Or(config.MaxRequestCount, 32), cmp.Or(config.MaxAttemptCount, 5)
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, 10*time.Second)
	config.MinRetryDelay, config.MaxRetryDelay = cmp.Or(config.MinRetryDelay, 250*time.Millisecond), cmp.Or(config.MaxRetryDelay, 30*time.Second)
	t := &Target{config: config}
	err := checkURL(config.URL)
	if len(config.Secrets) < 1 || len(config.Secrets) > 2 {
		err = errors.Join(err, fmt.Errorf("it has %d secrets, expected 1 or 2", len(config.Secrets)))
	}
	if min(config.MaxRequestCount, config.MaxAttemptCount) < 0 || min(config.AttemptTimeout, config.MinRetryDelay, config.MaxRetryDelay) < 0 {
		err = errors.Join(err, errors.New("a count, timeout or delay is negative"))
	}
	for _, secret := range config.Secrets {
		key, secretErr := parseSecret(secret)
		t.keys, err = append(t.keys, key), errors.Join(err, secretErr)
	}
	if err != nil {
		return nil, fmt.Errorf("webhook %q: %w", config.Name, err)
	}
	if config.Dial == nil {
		config.Dial = (&net.Dialer{Timeout: config.AttemptTimeout}).DialContext
	}
	t.requestSlots = make(chan struct{}, config.MaxRequestCount)
	t.transport = &http.Transport{
		DialContext: config.Dial, TLSClientConfig: &tls.Config{RootCAs: config.RootCAs}, TLSHandshakeTimeout: config.AttemptTimeout,
		MaxConnsPerHost: config.MaxRequestCount, MaxIdleConnsPerHost: config.MaxRequestCount, IdleConnTimeout: idleTimeout,
		MaxResponseHeaderBytes: maxResponseBytes, DisableCompression: true,
	}
	return t, nil
}

func checkURL(text string) error {
	parsed, err := url.Parse(text)
	switch {
	case len(text) > maxURLBytes:
		return fmt.Errorf("the URL has %d bytes, expected at most %d", len(text), maxURLBytes)
	case err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "":
		return errors.New("the URL is malformed, expected http://HOST/PATH or https://HOST/PATH")
	case parsed.User != nil || parsed.Fragment != "":
		return errors.New("the URL has a user or a fragment, which would not be sent")
	}
	if port, err := strconv.ParseUint(cmp.Or(parsed.Port(), "1"), 10, 16); err != nil || port == 0 {
		return fmt.Errorf("the URL has port %s, expected 1 to 65535", parsed.Port())
	}
	return nil
}

// Deliver returns nil once the target has answered with 2xx. After any error, the target may or may not have the message.
// It waits for a free request until ctx ends, so the caller bounds the number of its calls.
func (t *Target) Deliver(ctx context.Context, message Message) error {
	if message.id == "" {
		return fmt.Errorf("webhook %q: the message is empty", t.config.Name)
	}
	backoff := min(t.config.MinRetryDelay, t.config.MaxRetryDelay)
	for attemptCount := 1; ; attemptCount++ {
		retryAfter, err := t.sendMessage(ctx, message)
		if err == nil {
			t.deliveredCount.Add(1)
			return nil
		}
		if ctx.Err() == nil {
			t.failedAttemptCount.Add(1)
		}
		delay := min(max(backoff/2+rand.N(backoff/2+1), retryAfter), t.config.MaxRetryDelay)
		if attemptCount == t.config.MaxAttemptCount || ctx.Err() != nil || !async.Sleep(ctx, delay) {
			return fmt.Errorf("webhook %q, attempt %d: %w", t.config.Name, attemptCount, errors.Join(err, ctx.Err()))
		}
		backoff = min(2*backoff, t.config.MaxRetryDelay)
	}
}

func (t *Target) sendMessage(ctx context.Context, message Message) (retryAfter time.Duration, err error) {
	select {
	case t.requestSlots <- struct{}{}:
		defer func() { <-t.requestSlots }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, t.config.AttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.config.URL, bytes.NewReader(message.body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Kavrel")
	signMessage(request.Header, message, t.keys, time.Now())
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	// The status decides, whatever follows it.
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	// A date is ignored, because it depends on the target's clock.
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32)
	return time.Duration(seconds) * time.Second, fmt.Errorf("%w: status %d, expected 2xx", ErrRefused, response.StatusCode)
}

// GetCounts omits the attempts that the caller has canceled.
func (t *Target) GetCounts() Counts {
	return Counts{t.deliveredCount.Load(), t.failedAttemptCount.Load()}
}

// Close ends the idle connections. The caller first ends its calls of Deliver.
func (t *Target) Close() { t.transport.CloseIdleConnections() }

// Package webhook encodes S3's event records, and delivers them to HTTP endpoints that the operator has defined.
//
// It queues nothing and retries nothing. The caller keeps each event until Deliver has succeeded, and gets order by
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
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	maxURLBytes = 2048
	// maxResponseBytes bounds the header of a response, and what is read of its body to reuse the connection.
	maxResponseBytes = 64 << 10
	idleTimeout      = 30 * time.Second
)

// ErrRefused means that the target answered with a status other than 2xx. That includes a redirect.
var ErrRefused = errors.New("the target refused the message")

// ErrInvalidMessage is an ErrRefused whose status concerns the message, and not the URL, the secret or the target's load.
var ErrInvalidMessage = fmt.Errorf("%w", ErrRefused)

// Config configures NewTarget. Each zero field selects the default in parentheses.
type Config struct {
	// Name identifies the target in errors. They omit URL, whose path or query may be a secret.
	Name, URL string
	// Secrets has one result of GenerateSecret, or two during a rotation.
	Secrets []string
	// MaxRequestCount (128) bounds the concurrent requests, and Timeout (10 s) each of them.
	MaxRequestCount int
	Timeout         time.Duration
	// RootCAs (the system's) verify an HTTPS target.
	RootCAs *x509.CertPool
	// Dial (TCP) opens connections. No proxy is used.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Target shares no connection, limit or goroutine with another, so a slow one delays only its own callers.
// It is safe for concurrent use.
type Target struct {
	config Config
	keys   [][]byte
	// transport is used without an http.Client, which would follow redirects.
	transport *http.Transport
	// requestSlots has one element for each running request.
	requestSlots chan struct{}
}

// NewTarget validates config, and opens no connection.
func NewTarget(config Config) (*Target, error) {
	config.MaxRequestCount, config.Timeout = cmp.Or(config.MaxRequestCount, 128), cmp.Or(config.Timeout, 10*time.Second)
	t := &Target{config: config}
	err := checkURL(config.URL)
	if len(config.Secrets) < 1 || len(config.Secrets) > 2 {
		err = errors.Join(err, fmt.Errorf("it has %d secrets, expected 1 or 2", len(config.Secrets)))
	}
	if config.MaxRequestCount < 0 || config.Timeout < 0 {
		err = errors.Join(err, errors.New("the request count or the timeout is negative"))
	}
	for _, secret := range config.Secrets {
		key, secretErr := parseSecret(secret)
		t.keys, err = append(t.keys, key), errors.Join(err, secretErr)
	}
	if err != nil {
		return nil, fmt.Errorf("webhook %q: %w", config.Name, err)
	}
	if config.Dial == nil {
		config.Dial = (&net.Dialer{Timeout: config.Timeout}).DialContext
	}
	t.requestSlots = make(chan struct{}, config.MaxRequestCount)
	t.transport = &http.Transport{
		DialContext: config.Dial, TLSClientConfig: &tls.Config{RootCAs: config.RootCAs}, TLSHandshakeTimeout: config.Timeout,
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
	if err := t.sendMessage(ctx, message); err != nil {
		return fmt.Errorf("webhook %q: %w", t.config.Name, err)
	}
	return nil
}

func (t *Target) sendMessage(ctx context.Context, message Message) error {
	select {
	case t.requestSlots <- struct{}{}:
		defer func() { <-t.requestSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, t.config.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.config.URL, bytes.NewReader(message.body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Kavrel")
	signMessage(request.Header, message, t.keys, time.Now())
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// The status decides, whatever follows it.
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	if response.StatusCode/100 == 2 {
		return nil
	}
	refusal := ErrRefused
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusUnprocessableEntity:
		refusal = ErrInvalidMessage
	}
	return fmt.Errorf("%w: status %d, expected 2xx", refusal, response.StatusCode)
}

// Close ends the idle connections. A running call of Deliver continues.
func (t *Target) Close() { t.transport.CloseIdleConnections() }

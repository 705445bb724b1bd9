package webhook

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startTarget returns a target for a new loopback server. handler runs after the request's body is read.
func startTarget(t *testing.T, config Config, handler func(w http.ResponseWriter, r *http.Request, body []byte)) *Target {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			handler(w, r, body)
		}
	}))
	t.Cleanup(server.Close)
	config.URL = server.URL + "/hook?token=private"
	return newTestTarget(t, config)
}

func newTestTarget(t *testing.T, config Config) *Target {
	config.Name, config.Secrets = "test", append(config.Secrets, GenerateSecret())
	target, err := NewTarget(config)
	require.NoError(t, err)
	t.Cleanup(target.Close)
	return target
}

func TestDeliveryIsSignedWithEachSecret(t *testing.T) {
	key, message := []byte("a key of twenty-four bytes or more"), NewMessage(testEvent)
	config := Config{Secrets: []string{"whsec_" + base64.StdEncoding.EncodeToString(key)}}
	target := startTarget(t, config, func(w http.ResponseWriter, r *http.Request, body []byte) {
		assert.Equal(t, "POST /hook?token=private application/json", r.Method+" "+r.RequestURI+" "+r.Header.Get("Content-Type"))
		assert.Equal(t, message.body, body)
		timestamp, err := strconv.ParseInt(r.Header.Get("webhook-timestamp"), 10, 64)
		assert.NoError(t, err)
		assert.WithinDuration(t, time.Now(), time.Unix(timestamp, 0), 5*time.Minute)
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%d.%s", r.Header.Get("webhook-id"), timestamp, body)
		signatures := strings.Fields(r.Header.Get("webhook-signature"))
		assert.Len(t, signatures, 2)
		assert.Contains(t, signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
		w.WriteHeader(http.StatusNoContent)
	})
	require.NoError(t, target.Deliver(t.Context(), message))
}

func TestRedirectIsAFailure(t *testing.T) {
	for _, status := range []int{301, 302, 303, 307, 308} {
		target := startTarget(t, Config{}, func(w http.ResponseWriter, r *http.Request, _ []byte) {
			assert.Equal(t, "/hook", r.URL.Path)
			http.Redirect(w, r, "/moved", status)
		})
		err := target.Deliver(t.Context(), NewMessage(testEvent))
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, strconv.Itoa(status))
	}
}

func TestDeliverySucceedsExactlyWith2xx(t *testing.T) {
	for _, status := range []int{0, 200, 202, 204, 400, 404, 429, 500, 503} {
		target := startTarget(t, Config{}, func(w http.ResponseWriter, _ *http.Request, _ []byte) {
			if status == 0 {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		})
		err := target.Deliver(t.Context(), NewMessage(testEvent))
		require.Equal(t, status/100 == 2, err == nil, "status %d: %v", status, err)
		require.NotContains(t, fmt.Sprint(err), "private")
	}
}

func TestHungTargetDelaysOnlyItself(t *testing.T) {
	const maxRequestCount, callerCount = 2, 10
	message, arrivals := NewMessage(testEvent), make(chan struct{}, callerCount)
	hung := startTarget(t, Config{MaxRequestCount: maxRequestCount, Timeout: time.Hour}, func(_ http.ResponseWriter, r *http.Request, _ []byte) {
		arrivals <- struct{}{}
		<-r.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for range callerCount {
		callers.Go(func() { assert.ErrorIs(t, hung.Deliver(ctx, message), context.Canceled) })
	}
	for range maxRequestCount {
		<-arrivals
	}
	healthy := startTarget(t, Config{}, func(http.ResponseWriter, *http.Request, []byte) {})
	for range 50 {
		require.NoError(t, healthy.Deliver(t.Context(), message))
	}
	require.Empty(t, arrivals)
}

func TestEndlessResponseEnds(t *testing.T) {
	silent := startTarget(t, Config{Timeout: 20 * time.Millisecond}, func(_ http.ResponseWriter, r *http.Request, _ []byte) { <-r.Context().Done() })
	require.Error(t, silent.Deliver(t.Context(), NewMessage(testEvent)))
	verbose := startTarget(t, Config{Timeout: time.Hour}, func(w http.ResponseWriter, _ *http.Request, _ []byte) {
		for err := error(nil); err == nil; {
			_, err = w.Write(make([]byte, 4096))
		}
	})
	require.NoError(t, verbose.Deliver(t.Context(), NewMessage(testEvent)))
}

func TestCertificateIsVerified(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	require.ErrorAs(t, newTestTarget(t, Config{URL: server.URL, RootCAs: roots.Clone()}).Deliver(t.Context(), NewMessage(testEvent)), new(*tls.CertificateVerificationError))
	roots.AddCert(server.Certificate())
	require.NoError(t, newTestTarget(t, Config{URL: server.URL, RootCAs: roots}).Deliver(t.Context(), NewMessage(testEvent)))
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	const validURL = "http://127.0.0.1/private"
	secrets := []string{GenerateSecret()}
	configs := []Config{{URL: validURL}, {URL: validURL, Secrets: []string{"whsec_private"}}, {URL: validURL, Secrets: secrets, MaxRequestCount: -1}}
	for _, text := range []string{"", "private", "ftp://127.0.0.1/private", "http:///private", "http://u:private@127.0.0.1", validURL + "#f", validURL + "\n", "http://127.0.0.1:65536", validURL + strings.Repeat("a", maxURLBytes)} {
		configs = append(configs, Config{URL: text, Secrets: secrets})
	}
	for _, config := range configs {
		_, err := NewTarget(config)
		require.Error(t, err, config.URL)
		require.NotContains(t, err.Error(), "private")
	}
}

// FuzzConfiguration sends no request.
func FuzzConfiguration(f *testing.F) {
	f.Add("https://[::1]:8443/hook?a=b", GenerateSecret())
	f.Fuzz(func(t *testing.T, text, secret string) {
		target, err := NewTarget(Config{URL: text, Secrets: []string{secret}})
		if err != nil {
			return
		}
		require.GreaterOrEqual(t, len(target.keys[0]), minSecretBytes)
		request, err := http.NewRequest(http.MethodPost, text, nil)
		require.NoError(t, err)
		require.Contains(t, []string{"http", "https"}, request.URL.Scheme)
	})
}

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/console"
	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	// requestTimeout exceeds the node's own bound on a short operation, so that its error arrives first.
	requestTimeout = 40 * time.Second
	retryDelay     = 50 * time.Millisecond
)

// adminFlags belong to every command that calls the admin API.
type adminFlags struct {
	AdminAddr string `default:"127.0.0.1:13000" help:"Admin address of any node: HOST:PORT, or https://HOST:PORT if it has a certificate."`
	AdminCA   string `name:"admin-ca" placeholder:"FILE" help:"PEM certificates to trust for an https:// address. Default: those of the system."`
	rootKeyFlags

	// client is set by connect.
	client *adminapi.Client
}

// connect creates the client on first use. It reads the secrets and sends nothing.
func (f *adminFlags) connect() error {
	if f.client != nil {
		return nil
	}
	rootKey, keyErr := f.readRootKey()
	tlsConfig, tlsErr := readTLSConfig("--admin-ca", f.AdminCA)
	err := errors.Join(keyErr, tlsErr)
	if err == nil {
		f.client, err = adminapi.NewClient(f.AdminAddr, rootKey.AccessKey, rootKey.SecretKey, tlsConfig)
	}
	return err
}

func (f *rootKeyFlags) readRootKey() (console.Credential, error) {
	accessKey, accessKeyErr := f.getAccessKey().readRequired()
	secretKey, secretKeyErr := f.getSecretKey().readRequired()
	return console.Credential{AccessKey: accessKey, SecretKey: secretKey}, errors.Join(accessKeyErr, secretKeyErr)
}

// readTLSConfig trusts the certificates in path, the value of flagName, or those of the system if path is empty.
func readTLSConfig(flagName, path string) (*tls.Config, error) {
	tlsConfig := &tls.Config{}
	if path == "" {
		return tlsConfig, nil
	}
	content, err := readTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", flagName, err)
	}
	if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s %s has no PEM certificate", flagName, path)
	}
	return tlsConfig, nil
}

// callWithTimeout runs one operation.
func callWithTimeout[Request, Response any](ctx context.Context, f *adminFlags, timeout time.Duration,
	operation adminapi.Operation[Request, Response], request Request) (*Response, error) {
	if err := f.connect(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return operation.Call(ctx, f.client, &request)
}

// callAdmin runs a short operation.
func callAdmin[Request, Response any](ctx context.Context, f *adminFlags, operation adminapi.Operation[Request, Response], request Request) (*Response, error) {
	return callWithTimeout(ctx, f, requestTimeout, operation, request)
}

// isTransient reports whether a call may succeed later: the node is starting, stopping, or without a quorum.
func (f *adminFlags) isTransient(err error) bool {
	if refusal, isRefusal := errors.AsType[*adminapi.Error](err); isRefusal {
		return refusal.StatusCode == http.StatusServiceUnavailable
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return f.client != nil && !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch)
}

// pollUntil repeats check until it is done or fails permanently. When ctx ends, the error says what check was waiting for.
func (f *adminFlags) pollUntil(ctx context.Context, t *terminal, interval time.Duration, check func() (isDone bool, progress string, err error)) error {
	lastProgress := "the node did not answer"
	for {
		isDone, progress, err := check()
		switch {
		case err == nil && isDone:
			return nil
		case err == nil:
			lastProgress = progress
		case !f.isTransient(err):
			return err
		case ctx.Err() == nil:
			lastProgress = err.Error()
		}
		t.printProgress("%s", lastProgress)
		if !async.Sleep(ctx, interval) {
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return fmt.Errorf("timed out: %s", lastProgress)
			}
			return fmt.Errorf("interrupted: %s", lastProgress)
		}
	}
}

// runWithProgress runs work and meanwhile calls describe once per progressInterval. It prints each new result.
func runWithProgress(ctx context.Context, t *terminal, describe func(context.Context) string, work func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for previous := ""; async.Sleep(ctx, progressInterval); {
			if progress := describe(ctx); ctx.Err() == nil && progress != previous {
				previous = progress
				t.printNotice("%s", progress)
			}
		}
	}()
	err := work()
	cancel()
	<-stopped
	return err
}

// describeElapsed returns a describe function for work that reports no progress of its own.
func describeElapsed(activity string) func(context.Context) string {
	startTime := time.Now()
	return func(context.Context) string {
		return fmt.Sprintf("%s (%s)", activity, time.Since(startTime).Round(time.Second))
	}
}

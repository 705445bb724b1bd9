// Package webidentity verifies the ID tokens of OpenID Connect providers.
package webidentity

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// providerLifetime bounds how long a signing key is accepted after its issuer has withdrawn it.
	providerLifetime = 5 * time.Minute
	fetchTimeout     = 5 * time.Second
	// Each token with a wrong signature asks for the issuer's keys, and anyone can send one.
	fetchesPerSecond, fetchBurst = 2, 4
	maxResponseBytes             = 1 << 20
)

var (
	// ErrExpired means that an authentic token has expired.
	ErrExpired = errors.New("the identity token has expired")
	// ErrUnavailable means that the issuer's configuration or keys could not be fetched.
	ErrUnavailable = errors.New("the identity provider is unavailable")
)

// Verifier has one entry for each issuer that an access key has named. The zero value is ready for concurrent use.
type Verifier struct {
	// issuers maps a URL to its *issuer.
	issuers sync.Map
}

// issuer is the http.RoundTripper of the requests to one provider.
type issuer struct {
	limiter     *rate.Limiter
	discoveries singleflight.Group
	// Only the function that discoveries runs uses the next two fields.
	provider      *oidc.Provider
	discoveryTime time.Time
}

// CheckURL refuses an address whose answers others on the network could forge.
func CheckURL(text string) error {
	parsed, err := url.Parse(text)
	if err == nil && parsed.Host != "" && parsed.User == nil {
		address, _ := netip.ParseAddr(parsed.Hostname())
		if parsed.Scheme == "https" || parsed.Scheme == "http" && (address.IsLoopback() || parsed.Hostname() == "localhost") {
			return nil
		}
	}
	return fmt.Errorf("%q is not an https:// URL, or an http:// URL of a loopback address", text)
}

// RoundTrip checks each URL, including those of redirects and of the keys.
func (i *issuer) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := errors.Join(CheckURL(request.URL.String()), i.limiter.Wait(request.Context())); err != nil {
		return nil, err
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
	}
	return response, err
}

func (i *issuer) getProvider(issuerURL string) (*oidc.Provider, error) {
	provider, err, _ := i.discoveries.Do("", func() (_ any, err error) {
		if i.provider == nil || time.Since(i.discoveryTime) > providerLifetime {
			ctx := oidc.ClientContext(context.Background(), &http.Client{Transport: i, Timeout: fetchTimeout})
			i.provider, err = oidc.NewProvider(ctx, issuerURL)
			i.discoveryTime = time.Now()
		}
		return i.provider, err
	})
	return provider.(*oidc.Provider), err
}

// Verify returns the subject of token, if identity.Issuer has signed it for identity.Audience and it is valid at now.
func (v *Verifier) Verify(ctx context.Context, identity cluster.WebIdentity, token string, now time.Time) (subject string, err error) {
	entry, _ := v.issuers.LoadOrStore(identity.Issuer, &issuer{limiter: rate.NewLimiter(fetchesPerSecond, fetchBurst)})
	provider, err := entry.(*issuer).getProvider(identity.Issuer)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	verified, err := provider.Verifier(&oidc.Config{ClientID: identity.Audience, Now: func() time.Time { return now }}).Verify(ctx, token)
	switch _, isExpired := errors.AsType[*oidc.TokenExpiredError](err); {
	case isExpired:
		return "", ErrExpired
	// The library has no type for this error.
	case err != nil && strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys"):
		return "", fmt.Errorf("%w: %w", ErrUnavailable, err)
	case err != nil:
		return "", err
	}
	return verified.Subject, nil
}

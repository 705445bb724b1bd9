package s3client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
)

const (
	endpointAvoidanceTime = time.Second
	retryBackoffStep      = 25 * time.Millisecond
)

// Balancer distributes requests over the endpoints in rotation and repeats transient failures on the next one.
// It avoids an endpoint for one second after a network failure. It is safe for concurrent use.
type Balancer struct {
	// PrefersLeastBusy, which is set before the first request, selects the endpoint with the fewest requests in
	// flight, as deploy/nginx.conf does. The rotation then only breaks ties.
	PrefersLeastBusy bool

	maxAttempts    int
	requestCount   atomic.Uint64
	avoidUntil     []atomic.Int64 // Unix nanoseconds, by endpoint.
	inFlightCounts []atomic.Int64
}

// NewBalancer returns a balancer over the client's endpoints that sends a request at most maxAttempts times.
func (c *Client) NewBalancer(maxAttempts int) *Balancer {
	return &Balancer{maxAttempts: maxAttempts, avoidUntil: make([]atomic.Int64, len(c.endpoints)), inFlightCounts: make([]atomic.Int64, len(c.endpoints))}
}

// Run calls attempt until it returns an error that is not transient, ctx ends or the attempts are exhausted,
// and returns the last result. The first retry is immediate; later ones back off quadratically.
func (b *Balancer) Run(ctx context.Context, attempt func(endpoint int) error) error {
	endpoint := b.selectFirstEndpoint()
	for retryCount := 0; ; retryCount++ {
		b.inFlightCounts[endpoint].Add(1)
		err := attempt(endpoint)
		b.inFlightCounts[endpoint].Add(-1)
		if !IsTransient(err) {
			return err
		}
		if GetStatus(err) == 0 {
			b.avoidUntil[endpoint].Store(time.Now().Add(endpointAvoidanceTime).UnixNano())
		}
		if retryCount+1 >= b.maxAttempts || Sleep(ctx, time.Duration(retryCount*retryCount)*retryBackoffStep) != nil {
			return err
		}
		endpoint = b.selectNextEndpoint(endpoint)
	}
}

// selectFirstEndpoint advances the rotation past avoided endpoints, so that all others share their requests.
func (b *Balancer) selectFirstEndpoint() (endpoint int) {
	now := time.Now().UnixNano()
	for range b.avoidUntil {
		if endpoint = int(b.requestCount.Add(1) % uint64(len(b.avoidUntil))); b.avoidUntil[endpoint].Load() <= now {
			break
		}
	}
	for offset, first := 1, endpoint; b.PrefersLeastBusy && offset < len(b.avoidUntil); offset++ {
		candidate := (first + offset) % len(b.avoidUntil)
		if b.avoidUntil[candidate].Load() <= now && b.inFlightCounts[candidate].Load() < b.inFlightCounts[endpoint].Load() {
			endpoint = candidate
		}
	}
	return endpoint
}

// selectNextEndpoint returns the first endpoint after previous that is not avoided, or the next one if all are.
func (b *Balancer) selectNextEndpoint(previous int) int {
	now := time.Now().UnixNano()
	for offset := range b.avoidUntil {
		if candidate := (previous + 1 + offset) % len(b.avoidUntil); b.avoidUntil[candidate].Load() <= now {
			return candidate
		}
	}
	return (previous + 1) % len(b.avoidUntil)
}

// Sleep waits for duration, or returns the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		async.Sleep(ctx, duration)
	}
	return context.Cause(ctx)
}

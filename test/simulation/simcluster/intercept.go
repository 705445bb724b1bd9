package simcluster

import (
	"net/http"
	"sync/atomic"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// Interceptor receives each signed S3 or admin request in place of the network, which next reaches.
type Interceptor func(next http.RoundTripper, request *http.Request) (*http.Response, error)

type clientTransport struct {
	*s3client.Transport
	interceptor atomic.Pointer[Interceptor]
}

func (t *clientTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if interceptor := t.interceptor.Load(); interceptor != nil {
		return (*interceptor)(t.Transport, request)
	}
	return t.Transport.RoundTrip(request)
}

// SetInterceptor routes the later requests of all clients through interceptor.
func (c *Cluster) SetInterceptor(interceptor Interceptor) { c.requests.interceptor.Store(&interceptor) }

package s3client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/payload"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/s3mock"
)

func startClient(t *testing.T, handler http.Handler, timeout time.Duration) (client *s3client.Client, dialCount *atomic.Int64) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	dialCount = &atomic.Int64{}
	transport := s3client.NewTransport(func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	client, err := s3client.New(s3client.Config{Endpoints: []string{server.URL}, Bucket: "bucket", RoundTripper: transport, Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, dialCount
}

func TestRequestsShareOneConnection(t *testing.T) {
	client, dialCount := startClient(t, s3mock.NewServer(s3mock.DefectNone), 0)
	generator := payload.NewGenerator(1)
	for _, size := range []int64{payload.MinSize, 160 << 10, 1<<20 + 1} {
		body := generator.NewBody("a key", 7, size)
		etag, err := client.Put(t.Context(), 0, "a key", body, s3client.Condition{IfAbsent: true})
		require.NoError(t, err)
		require.Equal(t, body.ComputeETag(), etag)
		_, err = client.Put(t.Context(), 0, "a key", body, s3client.Condition{IfAbsent: true})
		require.Equal(t, http.StatusPreconditionFailed, s3client.GetStatus(err))
		received, _, err := client.Get(t.Context(), 0, "a key", generator)
		require.NoError(t, err)
		require.Equal(t, size, received.Size())
		require.NoError(t, client.Delete(t.Context(), 0, "a key"))
		received, _, err = client.Get(t.Context(), 0, "a key", generator)
		require.NoError(t, err)
		require.Nil(t, received)
	}
	require.EqualValues(t, 1, dialCount.Load())
}

func TestTimeoutIsAnUnknownOutcome(t *testing.T) {
	client, _ := startClient(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }), 300*time.Millisecond)
	err := client.Delete(t.Context(), 0, "key")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.True(t, s3client.IsTransient(err))
}

func TestMissingBucketIsNotAnAbsentKey(t *testing.T) {
	client, _ := startClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<Error><Code>NoSuchBucket</Code></Error>", http.StatusNotFound)
	}), 0)
	_, _, err := client.Get(t.Context(), 0, "key", payload.NewGenerator(1))
	require.True(t, s3client.HasCode(err, "NoSuchBucket"))
	require.False(t, s3client.IsTransient(err))
}

func TestBalancerRetriesOnAnotherEndpoint(t *testing.T) {
	transport := s3client.NewTransport(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
	client, err := s3client.New(s3client.Config{Endpoints: []string{"a:1", "b:1", "c:1"}, Bucket: "bucket", RoundTripper: transport})
	require.NoError(t, err)
	var endpoints []int
	err = client.NewBalancer(3).Run(t.Context(), func(endpoint int) error {
		endpoints = append(endpoints, endpoint)
		return client.Delete(t.Context(), endpoint, "key")
	})
	require.ErrorIs(t, err, s3client.ErrNotSent)
	require.ElementsMatch(t, []int{0, 1, 2}, endpoints)
}

func TestBalancerSpreadsTheShareOfAnAvoidedEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := s3client.NewTransport(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
		client, err := s3client.New(s3client.Config{Endpoints: []string{"a:1", "b:1", "c:1", "d:1"}, Bucket: "bucket", RoundTripper: transport})
		require.NoError(t, err)
		balancer, requestCounts := client.NewBalancer(1), map[int]int{}
		require.Error(t, balancer.Run(t.Context(), func(endpoint int) error { return client.Delete(t.Context(), endpoint, "key") }))
		for range 30 {
			require.NoError(t, balancer.Run(t.Context(), func(endpoint int) error { requestCounts[endpoint]++; return nil }))
		}
		require.Equal(t, map[int]int{0: 10, 2: 10, 3: 10}, requestCounts)
	})
}

func TestLeastBusyBalancerSendsFewerRequestsToASlowEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := s3client.New(s3client.Config{Endpoints: []string{"a:1", "b:1", "c:1"}, Bucket: "bucket"})
		require.NoError(t, err)
		for prefersLeastBusy, expectedCount := range map[bool]int64{false: 10, true: 1} {
			balancer := client.NewBalancer(1)
			balancer.PrefersLeastBusy = prefersLeastBusy
			var slowRequestCount atomic.Int64
			for range 30 {
				go func() {
					_ = balancer.Run(t.Context(), func(endpoint int) error {
						if endpoint == 0 {
							slowRequestCount.Add(1)
							time.Sleep(time.Second)
						}
						return nil
					})
				}()
				synctest.Wait()
			}
			time.Sleep(time.Minute)
			require.Equal(t, expectedCount, slowRequestCount.Load())
		}
	})
}

func TestEnsureBucketCreatesAMissingBucket(t *testing.T) {
	var createCount atomic.Int64
	client, _ := startClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			createCount.Add(1)
		} else if createCount.Load() == 0 {
			writer.WriteHeader(http.StatusNotFound)
		}
	}), 0)
	require.NoError(t, client.EnsureBucket(t.Context()))
	require.NoError(t, client.EnsureBucket(t.Context()))
	require.EqualValues(t, 1, createCount.Load())
}

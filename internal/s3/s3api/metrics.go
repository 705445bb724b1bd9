package s3api

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics has only labels with fixed sets of values: operation names and error codes.
type metrics struct {
	requests      *prometheus.CounterVec
	durations     *prometheus.HistogramVec
	receivedBytes prometheus.Counter
	sentBytes     prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, connectionCount *atomic.Int64) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kavrel_s3_connections", Help: "Open client connections."},
		func() float64 { return float64(connectionCount.Load()) })
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kavrel_s3_requests_total",
			Help: "Finished S3 requests by operation and by error code, which is OK for a success.",
		}, []string{"operation", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "kavrel_s3_request_duration_seconds",
			Help:    "Time from the end of the request header to the end of the response.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
		}, []string{"operation"}),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "kavrel_s3_received_bytes_total", Help: "Bytes of request bodies.",
		}),
		sentBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "kavrel_s3_sent_bytes_total", Help: "Bytes of response bodies.",
		}),
	}
}

package feed

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// gaugeSet describes the Progress of one kind of consumer. dropped is nil for a replication, which drops nothing.
type gaugeSet struct{ backlog, lag, dropped, failing *prometheus.Desc }

var webhookGauges = gaugeSet{
	backlog: prometheus.NewDesc("kavrel_webhook_backlog_events", "Events that the webhook has yet to confirm.", []string{"webhook"}, nil),
	lag:     prometheus.NewDesc("kavrel_webhook_lag_seconds", "Age of the oldest event that the webhook has yet to confirm.", []string{"webhook"}, nil),
	dropped: prometheus.NewDesc("kavrel_webhook_dropped_events", "Events that full queues have replaced with gaps.", []string{"webhook"}, nil),
	failing: prometheus.NewDesc("kavrel_webhook_failing", "1 while deliveries to the webhook fail.", []string{"webhook"}, nil),
}

var replicationGauges = gaugeSet{
	backlog: prometheus.NewDesc("kavrel_replication_backlog_events", "Changes that are queued for the destination.", []string{"bucket"}, nil),
	lag:     prometheus.NewDesc("kavrel_replication_lag_seconds", "Upper bound of the age of the oldest change that the destination lacks.", []string{"bucket"}, nil),
	failing: prometheus.NewDesc("kavrel_replication_failing", "1 while calls to the destination fail.", []string{"bucket"}, nil),
}

type sample struct {
	label    string
	gauges   gaugeSet
	progress Progress
	lag      time.Duration
	// isFailing adds to the Error of progress.
	isFailing bool
}

// metrics has counters on each node, and gauges of the whole cluster on the control leader.
type metrics struct {
	webhookDeliveries, replicationCalls *prometheus.CounterVec
	replicationBytes                    prometheus.Counter
	samples                             atomic.Pointer[[]sample]
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	m := &metrics{
		webhookDeliveries: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "kavrel_webhook_deliveries_total", Help: "Attempts of this node to deliver an event.",
		}, []string{"webhook", "result"}),
		replicationCalls: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "kavrel_replication_deliveries_total", Help: "Attempts of this node to send a version or a deletion.",
		}, []string{"remote", "result"}),
		replicationBytes: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "kavrel_replication_sent_bytes_total", Help: "Content that this node has sent to destinations.",
		}),
	}
	m.samples.Store(new([]sample))
	registerer.MustRegister(m)
	return m
}

// Describe implements prometheus.Collector.
func (*metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauges := range []gaugeSet{webhookGauges, replicationGauges} {
		descriptions <- gauges.backlog
		descriptions <- gauges.lag
		descriptions <- gauges.failing
	}
	descriptions <- webhookGauges.dropped
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(values chan<- prometheus.Metric) {
	for _, s := range *m.samples.Load() {
		values <- prometheus.MustNewConstMetric(s.gauges.backlog, prometheus.GaugeValue, float64(s.progress.EventCount), s.label)
		values <- prometheus.MustNewConstMetric(s.gauges.lag, prometheus.GaugeValue, s.lag.Seconds(), s.label)
		if s.gauges.dropped != nil {
			values <- prometheus.MustNewConstMetric(s.gauges.dropped, prometheus.GaugeValue, float64(s.progress.DroppedCount), s.label)
		}
		var failing float64
		if s.isFailing || s.progress.Error != "" {
			failing = 1
		}
		values <- prometheus.MustNewConstMetric(s.gauges.failing, prometheus.GaugeValue, failing, s.label)
	}
}

func formatResult(err error) string {
	if err != nil {
		return "failure"
	}
	return "success"
}

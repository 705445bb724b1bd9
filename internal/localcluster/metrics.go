package localcluster

import (
	"bytes"
	"context"
	"fmt"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Metrics is one scrape of a node's /metrics, keyed by metric name.
type Metrics map[string]*dto.MetricFamily

// ScrapeMetrics reads the node's /metrics.
func (n *Node) ScrapeMetrics(ctx context.Context) (Metrics, error) {
	text, err := n.fetchAdminPath(ctx, "/metrics")
	if err != nil {
		return nil, fmt.Errorf("scrape %s: %w", n.Name, err)
	}
	return ParseMetrics(text)
}

// ParseMetrics parses the Prometheus text format.
func ParseMetrics(text []byte) (Metrics, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("parse metrics: %w", err)
	}
	return families, nil
}

// GetSum returns the sum of a counter or gauge over all label values, or 0 if the metric is absent.
func (m Metrics) GetSum(name string) float64 {
	sum := 0.0
	for _, metric := range m[name].GetMetric() {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetUntyped().GetValue()
	}
	return sum
}

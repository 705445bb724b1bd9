package history

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/kavrel/kavrel/internal/model/object"
)

var serverErrorCodes = []string{object.ErrSlowDown.Code, object.ErrServiceUnavailable.Code, object.ErrInternal.Code, object.ErrInsufficientStorage.Code}

// Counters are those of one node since it started.
type Counters struct {
	Requests      float64 `cbor:"1,keyasint,omitempty" json:"requests"`
	ServerErrors  float64 `cbor:"2,keyasint,omitempty" json:"server_errors"`
	ReceivedBytes float64 `cbor:"3,keyasint,omitempty" json:"received_bytes"`
	SentBytes     float64 `cbor:"4,keyasint,omitempty" json:"sent_bytes"`
	Commits       uint64  `cbor:"5,keyasint,omitempty" json:"commits"`
	// CommitCounts and RequestCounts are cumulative histograms of durations, whose upper bounds are in seconds.
	CommitCounts  []uint64  `cbor:"6,keyasint,omitempty" json:"commit_counts"`
	CommitBounds  []float64 `cbor:"7,keyasint,omitempty" json:"-"`
	TimedRequests uint64    `cbor:"180,keyasint,omitempty" json:"timed_requests" since:"4"`
	RequestCounts []uint64  `cbor:"181,keyasint,omitempty" json:"request_counts" since:"4"`
	RequestBounds []float64 `cbor:"182,keyasint,omitempty" json:"-" since:"4"`
	// RepairedBytes and the gauge MissingBodies are read only on the node itself.
	RepairedBytes float64 `cbor:"-" json:"-"`
	MissingBodies float64 `cbor:"-" json:"-"`
}

// ReadCounters sums the metrics of S3, the gateway and repair over their labels.
func ReadCounters(gatherer prometheus.Gatherer) (*Counters, error) {
	families, err := gatherer.Gather()
	counters := &Counters{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			counters.addMetric(family.GetName(), metric)
		}
	}
	return counters, err
}

func (c *Counters) addMetric(name string, metric *dto.Metric) {
	value := metric.GetCounter().GetValue()
	switch name {
	case "kavrel_s3_requests_total":
		c.Requests += value
		for _, label := range metric.GetLabel() {
			if slices.Contains(serverErrorCodes, label.GetValue()) {
				c.ServerErrors += value
			}
		}
	case "kavrel_s3_received_bytes_total":
		c.ReceivedBytes += value
	case "kavrel_s3_sent_bytes_total":
		c.SentBytes += value
	case "kavrel_repair_fetched_bytes_total", "kavrel_coding_rebuilt_bytes_total":
		c.RepairedBytes += value
	case "kavrel_repair_missing_bodies", "kavrel_coding_missing_fragments":
		c.MissingBodies += max(metric.GetGauge().GetValue(), 0)
	case "kavrel_commit_duration_seconds":
		addHistogram(metric.GetHistogram(), &c.Commits, &c.CommitCounts, &c.CommitBounds)
	case "kavrel_s3_request_duration_seconds":
		addHistogram(metric.GetHistogram(), &c.TimedRequests, &c.RequestCounts, &c.RequestBounds)
	}
}

func addHistogram(histogram *dto.Histogram, totalCount *uint64, counts *[]uint64, bounds *[]float64) {
	*totalCount += histogram.GetSampleCount()
	for index, bucket := range histogram.GetBucket() {
		if index == len(*counts) {
			*counts, *bounds = append(*counts, 0), append(*bounds, bucket.GetUpperBound())
		}
		(*counts)[index] += bucket.GetCumulativeCount()
	}
}

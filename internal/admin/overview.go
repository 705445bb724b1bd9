package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/peer"
)

var serverErrorCodes = []string{object.ErrSlowDown.Code, object.ErrServiceUnavailable.Code, object.ErrInternal.Code, object.ErrInsufficientStorage.Code}

// overview is all that the console shows. It holds no secret.
type overview struct {
	UnixMilli int64             `json:"unix_milli"`
	Status    *adminapi.Status  `json:"status"`
	Buckets   []adminapi.Bucket `json:"buckets"`
	Keys      []adminapi.Key    `json:"keys"`
	// Traffic is keyed by node ID.
	Traffic map[string]*traffic `json:"traffic"`
	// CommitBounds are the upper bounds, in seconds, of each traffic.CommitCounts.
	CommitBounds []float64 `json:"commit_bounds"`
}

// traffic holds the counters of one node since it started.
type traffic struct {
	Requests      float64 `cbor:"1,keyasint,omitempty" json:"requests"`
	ServerErrors  float64 `cbor:"2,keyasint,omitempty" json:"server_errors"`
	ReceivedBytes float64 `cbor:"3,keyasint,omitempty" json:"received_bytes"`
	SentBytes     float64 `cbor:"4,keyasint,omitempty" json:"sent_bytes"`
	Commits       uint64  `cbor:"5,keyasint,omitempty" json:"commits"`
	// CommitCounts is a cumulative histogram.
	CommitCounts []uint64  `cbor:"6,keyasint,omitempty" json:"commit_counts"`
	CommitBounds []float64 `cbor:"7,keyasint,omitempty" json:"-"`
}

// serveOverview lets the browsers that ask at the same time share one round of reports.
func (s *Server) serveOverview(w http.ResponseWriter, _ *http.Request) {
	document, _, _ := s.overviews.Do("", func() (any, error) { return s.buildOverview(s.lifetime), nil })
	writeJSON(w, http.StatusOK, document)
}

func (s *Server) buildOverview(ctx context.Context) *overview {
	result := &overview{
		UnixMilli: time.Now().UnixMilli(), Keys: []adminapi.Key{},
		Traffic: map[string]*traffic{}, CommitBounds: []float64{},
	}
	var statusRound sync.WaitGroup
	defer statusRound.Wait()
	statusRound.Go(func() { result.Status, result.Buckets = s.buildStatusWithUsage(ctx) })
	m := s.config.Control.GetMap()
	if m == nil {
		return result
	}
	result.Keys = describeRecords(m.AccessKeys, describeKey)
	callCtx, cancel := context.WithTimeout(ctx, observer.ReportTimeout)
	defer cancel()
	counters, _ := observer.CallNodes(callCtx, s.observer, m, observer.ListPresentNodes(m), func(node cluster.NodeID) (*traffic, error) {
		return trafficMethod.Call(callCtx, s.config.Endpoint, node, &peer.Empty{})
	})
	for node, nodeCounters := range counters {
		result.Traffic[node.String()] = nodeCounters
		if len(nodeCounters.CommitBounds) > 0 {
			result.CommitBounds = nodeCounters.CommitBounds
		}
	}
	return result
}

func (s *Server) handleTraffic(context.Context, cluster.NodeID, *peer.Empty) (*traffic, error) {
	families, err := s.config.Registry.Gather()
	counters := &traffic{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			counters.addMetric(family.GetName(), metric)
		}
	}
	return counters, err
}

func (t *traffic) addMetric(name string, metric *dto.Metric) {
	value := metric.GetCounter().GetValue()
	switch name {
	case "kavrel_s3_requests_total":
		t.Requests += value
		for _, label := range metric.GetLabel() {
			if slices.Contains(serverErrorCodes, label.GetValue()) {
				t.ServerErrors += value
			}
		}
	case "kavrel_s3_received_bytes_total":
		t.ReceivedBytes += value
	case "kavrel_s3_sent_bytes_total":
		t.SentBytes += value
	case "kavrel_commit_duration_seconds":
		t.Commits += metric.GetHistogram().GetSampleCount()
		for index, bucket := range metric.GetHistogram().GetBucket() {
			if index == len(t.CommitCounts) {
				t.CommitCounts, t.CommitBounds = append(t.CommitCounts, 0), append(t.CommitBounds, bucket.GetUpperBound())
			}
			t.CommitCounts[index] += bucket.GetCumulativeCount()
		}
	}
}

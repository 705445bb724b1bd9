package admin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/history"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
)

// overview is all that the console shows. It holds no secret.
type overview struct {
	UnixMilli int64             `json:"unix_milli"`
	Status    *adminapi.Status  `json:"status"`
	Buckets   []adminapi.Bucket `json:"buckets"`
	Keys      []adminapi.Key    `json:"keys"`
	// Traffic is keyed by node ID.
	Traffic map[string]*history.Counters `json:"traffic"`
	// CommitBounds and RequestBounds are the upper bounds, in seconds, of the histograms in Traffic.
	CommitBounds  []float64 `json:"commit_bounds"`
	RequestBounds []float64 `json:"request_bounds,omitempty"`
}

// serveOverview lets the browsers that ask at the same time share one round of reports.
func (s *Server) serveOverview(w http.ResponseWriter, _ *http.Request) {
	document, _, _ := s.overviews.Do("", func() (any, error) { return s.buildOverview(s.lifetime), nil })
	writeJSON(w, http.StatusOK, document)
}

func (s *Server) buildOverview(ctx context.Context) *overview {
	result := &overview{
		UnixMilli: time.Now().UnixMilli(), Keys: []adminapi.Key{},
		Traffic: map[string]*history.Counters{}, CommitBounds: []float64{},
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
	counters, _ := observer.CallNodes(callCtx, s.observer, m, observer.ListPresentNodes(m), func(node cluster.NodeID) (*history.Counters, error) {
		return trafficMethod.Call(callCtx, s.config.Endpoint, node, &peer.Empty{})
	})
	for node, nodeCounters := range counters {
		result.Traffic[node.String()] = nodeCounters
		if len(nodeCounters.CommitBounds) > 0 {
			result.CommitBounds = nodeCounters.CommitBounds
		}
		if len(nodeCounters.RequestBounds) > 0 {
			result.RequestBounds = nodeCounters.RequestBounds
		}
	}
	return result
}

func (s *Server) handleTraffic(context.Context, cluster.NodeID, *peer.Empty) (*history.Counters, error) {
	return history.ReadCounters(s.config.Activity)
}

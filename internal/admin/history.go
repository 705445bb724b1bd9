package admin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/history"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

var historyMethod = peer.Method[historyRequest, history.Report]{Name: "admin.history", Class: transport.ClassMetadata}

type historyRequest struct {
	// Range is empty to ask for the changes of the cluster map.
	Range history.Range `cbor:"1,keyasint,omitempty"`
}

// recordHistory runs until Close. It ticks at multiples of the interval by the node's clock, so each tick fills one slot.
func (s *Server) recordHistory() {
	for delay := time.Duration(0); async.Sleep(s.lifetime, delay); {
		state := history.State{Map: s.config.Control.GetMap(), Disks: s.describeDisks()}
		var err error
		if state.Counters, err = history.ReadCounters(s.config.Activity); err == nil {
			s.history.Record(s.config.Clock.Now(), state)
		}
		now := s.config.Clock.Now()
		delay = now.Truncate(history.TickInterval).Add(history.TickInterval).Sub(now)
	}
}

func (s *Server) describeDisks() map[string]history.Disk {
	if s.config.Bodies == nil {
		return nil
	}
	// A stall is too brief for a sample to find it reliably.
	conditions := map[chunkstore.DiskState]string{chunkstore.DiskFailed: "out of service", chunkstore.DiskFull: "full", chunkstore.DiskDraining: "draining"}
	disks := map[string]history.Disk{}
	for _, disk := range s.config.Bodies.ListDisks() {
		disks[disk.Directory] = history.Disk{Condition: conditions[disk.State], BadCopyCount: disk.BadCopyCount}
	}
	return disks
}

func (s *Server) handleHistory(_ context.Context, _ cluster.NodeID, request *historyRequest) (*history.Report, error) {
	if request.Range == "" {
		return s.history.BuildClusterReport(s.config.Clock.Now()), nil
	}
	return s.history.BuildReport(s.config.Clock.Now(), request.Range), nil
}

// serveHistory lets the browsers that ask for one range at the same time share one round of requests.
func (s *Server) serveHistory(w http.ResponseWriter, r *http.Request) {
	period := history.Range(r.FormValue("range"))
	if !period.IsValid() {
		http.Error(w, fmt.Sprintf("range is %q, expected 5m, 1h or 1d", period), http.StatusBadRequest)
		return
	}
	document, _, _ := s.overviews.Do(string(period), func() (any, error) { return s.buildHistory(s.lifetime, period), nil })
	writeJSON(w, http.StatusOK, document)
}

// buildHistory omits the nodes that do not answer, or whose release lacks historyMethod.
func (s *Server) buildHistory(ctx context.Context, period history.Range) *history.Document {
	merger, m := history.NewMerger(s.config.Clock.Now(), period), s.config.Control.GetMap()
	if m == nil {
		return merger.BuildDocument()
	}
	mergeReports := func(nodes []cluster.NodeID, request *historyRequest) map[cluster.NodeID]int64 {
		mergeReport := func(ctx context.Context, node cluster.NodeID) (int64, error) {
			report, err := historyMethod.Call(ctx, s.config.Endpoint, node, request)
			if err != nil {
				return 0, err
			}
			merger.AddReport(report, s.config.Clock.Now())
			return report.TickCount, nil
		}
		tickCounts, _ := observer.CallNodes(ctx, s.observer, m, nodes, observer.LimitCalls(ctx, observer.ReportTimeout, mergeReport))
		return tickCounts
	}
	if tickCounts := mergeReports(observer.ListPresentNodes(m), &historyRequest{Range: period}); len(tickCounts) > 0 {
		// The node that has run longest has seen the most changes of the map.
		oldest := slices.MaxFunc(slices.Sorted(maps.Keys(tickCounts)), func(a, b cluster.NodeID) int { return int(tickCounts[a] - tickCounts[b]) })
		mergeReports([]cluster.NodeID{oldest}, &historyRequest{})
	}
	return merger.BuildDocument()
}

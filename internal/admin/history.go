package admin

import (
	"cmp"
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
		s.describeGroups(&state)
		var err error
		if state.Counters, err = history.ReadCounters(s.config.Activity); err == nil {
			s.history.Record(s.config.Clock.Now(), state)
		}
		now := s.config.Clock.Now()
		delay = now.Truncate(history.TickInterval).Add(history.TickInterval).Sub(now)
	}
}

// describeGroups sets the fields of state that come from the node's replicas. It reads no disk and sends no message.
func (s *Server) describeGroups(state *history.State) {
	if s.config.Host == nil || state.Map == nil {
		return
	}
	isAbsent := func(voter cluster.ReplicaID) bool {
		return state.Map.IsGone(voter.Node()) || s.config.Endpoint.IsSuspected(voter.Node())
	}
	for _, group := range s.config.Host.ListGroups() {
		status := group.GetStatus()
		if group.ID() == cluster.ControlGroup {
			state.LacksControlLeader = status.Membership.IsVoter(status.ID) && (status.Leader == 0 || isAbsent(status.Leader))
			continue
		}
		present := slices.DeleteFunc(slices.Clone(status.Membership.Voters), isAbsent)
		// A learner counts the bodies that it lacks itself.
		absentCount := len(status.Membership.Voters) - len(present) - len(status.Membership.Learners)
		if absentCount > 0 && (status.IsLeader || status.Leader == 0 && len(present) > 0 && present[0] == status.ID) {
			state.AbsentBodies += int64(absentCount) * s.config.Replicas.OpenShard(group).GetShardState().ChunkCount
		}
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
	tickCounts := mergeReports(observer.ListPresentNodes(m), &historyRequest{Range: period})
	mergeReports(selectMapWitnesses(m, tickCounts), &historyRequest{})
	return merger.BuildDocument()
}

// selectMapWitnesses returns the nodes to ask for the changes of the map. Those that have run longest have seen the most,
// but a node misses its own absence and that of its zone.
func selectMapWitnesses(m *cluster.Map, tickCounts map[cluster.NodeID]int64) (witnesses []cluster.NodeID) {
	const minWitnessCount, maxWitnessCount = 3, 8
	hasWitness := map[string]bool{}
	for _, node := range slices.SortedFunc(maps.Keys(tickCounts), func(a, b cluster.NodeID) int {
		return cmp.Or(cmp.Compare(tickCounts[b], tickCounts[a]), cmp.Compare(a, b))
	}) {
		if zone := m.Nodes[node].Zone; len(witnesses) < minWitnessCount || !hasWitness[zone] && len(witnesses) < maxWitnessCount {
			witnesses, hasWitness[zone] = append(witnesses, node), true
		}
	}
	return witnesses
}

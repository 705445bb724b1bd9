package admin

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// serveReadiness fails on a slow node and during the start-up check. A check that cannot end without an absent node or an
// operator counts only if every shard of the node waits, so that an outage of some shards empties no load balancer.
func (s *Server) serveReadiness(w http.ResponseWriter, r *http.Request) {
	if s.config.Control.GetMap() == nil {
		http.Error(w, "not a member of a cluster yet", http.StatusServiceUnavailable)
		return
	}
	if err := s.config.Control.CheckRequest(r.Header.Get(cluster.RecoveryHeader)); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	waitingCount, isStarting, hasCheckedShard := 0, false, false
	for _, group := range s.listLocalGroups() {
		switch status := group.GetStatus(); {
		case !status.Membership.IsVoter(status.ID):
			// Every new learner runs the check too, which must not take its node out of a load balancer.
		case status.State.IsChecking():
			waitingCount++
			isStarting = isStarting || !status.State.IsRolledBack() && !slices.ContainsFunc(status.AwaitedNodes, s.config.Endpoint.IsSuspected)
		case group.ID() != cluster.ControlGroup:
			hasCheckedShard = true
		}
	}
	waiting := fmt.Sprintf("the start-up check delays %d of the node's voters; see `kavrel status`", waitingCount)
	switch {
	case s.config.Host != nil && s.config.Host.IsDiskHung():
		http.Error(w, "the node's metadata disk hangs; see `kavrel status`", http.StatusServiceUnavailable)
	case s.config.Endpoint.IsSlow(s.config.Endpoint.Node()):
		http.Error(w, "the node is much slower than its peers; see `kavrel status`", http.StatusServiceUnavailable)
	case waitingCount == 0:
		fmt.Fprintln(w, "ok")
	case hasCheckedShard && !isStarting:
		fmt.Fprintln(w, "degraded:", waiting)
	default:
		http.Error(w, waiting, http.StatusServiceUnavailable)
	}
}

package recovery

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// proposeWithSuccessors is proposeRecovery, unless that needs the nodes that have quarantined their metadata. It then
// makes them members again, if request accepts the plan and is no dry run.
func (s *Service) proposeWithSuccessors(ctx context.Context, request *adminapi.RecoverRequest) (*proposal, error) {
	p, planErr := s.proposeRecovery(ctx, request)
	if s.config.Control.GetMap() != nil && (request.ShouldIgnoreQuarantined || s.config.Control.GetExclusion() != nil || planErr == nil && !p.recoversControl()) {
		return p, planErr
	}
	var silentAddresses []string
	if p != nil {
		for node, err := range p.observation.Errors {
			if !errors.Is(err, transport.ErrReplaced) {
				silentAddresses = append(silentAddresses, p.observation.Map.Nodes[node].PeerAddress)
			}
		}
	}
	succession, err := s.config.Control.PlanSuccession(ctx, silentAddresses)
	if err != nil {
		return nil, err
	} else if succession == nil {
		return p, planErr
	}
	if p, err = s.planSuccession(ctx, succession, request); err != nil || request.IsDryRun {
		return p, err
	}
	if err = p.recovery.CheckRequest(request); err == nil {
		err = s.config.Control.InstallSuccession(ctx, succession)
	}
	if err != nil {
		return nil, err
	}
	isUpgrade := p.recovery.IsUpgrade
	if p, err = s.proposeRecovery(ctx, request); err == nil {
		p.recovery.IsUpgrade = isUpgrade
	}
	return p, err
}

// planSuccession plans as if the nodes had the map of succession.
func (s *Service) planSuccession(ctx context.Context, succession *control.Succession, request *adminapi.RecoverRequest) (*proposal, error) {
	if err := s.checkReleases(ctx, succession.FormerMap); err != nil {
		return nil, err
	}
	o := &health.Observation{Time: s.config.Clock.Now(), Map: succession.Branch.Map}
	var members []cluster.NodeID
	for _, node := range succession.Members {
		members = append(members, node.ID)
	}
	s.collectReports(ctx, o, members)
	for _, node := range succession.Successors {
		o.Reports[node.ID] = &health.NodeReport{}
	}
	p, err := s.planRecovery(ctx, o, request)
	if err == nil {
		p.recovery.IgnoresQuarantined, p.recovery.HistoryNodes = request.ShouldIgnoreQuarantined, request.HistoryNodes
		p.recovery.IsUpgrade = succession.FormerMap.ClusterVersion < cluster.Version4
	}
	return p, err
}

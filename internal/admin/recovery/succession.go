package recovery

import (
	"context"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// admitSuccessors makes the nodes members again if all have quarantined their metadata, once request accepts the plan.
// For a dry run it returns that plan instead. Otherwise it returns nil, and the recovery continues as any other.
func (s *Service) admitSuccessors(ctx context.Context, request *adminapi.RecoverRequest) (*adminapi.RecoveryPlan, error) {
	succession, err := s.config.Control.PlanSuccession(ctx)
	if succession == nil || err != nil {
		return nil, err
	}
	o := &health.Observation{Time: s.config.Clock.Now(), Map: succession.Branch.Map, Reports: map[cluster.NodeID]*health.NodeReport{}}
	for _, node := range succession.Nodes {
		o.Reports[node.ID] = &health.NodeReport{}
	}
	p, err := s.planRecovery(ctx, o, request)
	if err != nil {
		return nil, err
	}
	p.recovery.IgnoresQuarantined, p.recovery.HistoryNodes = request.ShouldIgnoreQuarantined, request.HistoryNodes
	if request.IsDryRun {
		return &p.recovery.RecoveryPlan, nil
	}
	if err := p.recovery.CheckRequest(request); err != nil {
		return nil, err
	}
	return nil, s.config.Control.InstallSuccession(ctx, succession)
}

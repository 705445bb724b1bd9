package recovery

import (
	"context"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// pendingSplitTimeout exceeds the time in which a recovered parent publishes or abandons a child that has no leader.
	pendingSplitTimeout      = 10 * time.Second
	pendingSplitPollInterval = 100 * time.Millisecond
)

// recoverLateChildren recovers the children that serve now and did not in planned, the map of the plan. A recovery publishes a child
// if the recovered control log or the parent's state has that step. A child without a survivor is left to a repeated recovery.
func (s *Service) recoverLateChildren(ctx context.Context, request *adminapi.RecoverRequest, planned *cluster.Map, plan *adminapi.RecoveryPlan) error {
	isPending := func(placement *cluster.Placement) bool { return placement.GetSplitPhase() == cluster.SplitPending }
	for deadline := time.Now().Add(pendingSplitTimeout); slices.ContainsFunc(s.config.Control.GetMap().Shards, isPending) && time.Now().Before(deadline); {
		if !async.Sleep(ctx, pendingSplitPollInterval) {
			return ctx.Err()
		}
	}
	children := slices.DeleteFunc(s.config.Control.GetMap().ListShards(), func(id cluster.GroupID) bool { return planned.GetPlacement(id).IsServing() })
	if len(children) == 0 {
		return nil
	}
	p, err := s.proposeRecovery(ctx, request)
	if err != nil {
		return err
	}
	for _, group := range p.recovery.Groups {
		index := slices.IndexFunc(children, func(id cluster.GroupID) bool { return id.String() == group.Group })
		if index < 0 {
			continue
		}
		child := children[index]
		if survivor, hasSurvivor := p.recovery.Survivors[child]; !hasSurvivor || p.recovery.Sources[child] != nil || p.observation.GetGroup(child).GetReport(survivor).IsDiverged {
			continue
		}
		if err := s.recoverGroup(ctx, p.recovery, child); err != nil {
			return err
		}
		plan.Groups = append(plan.Groups, group)
	}
	return nil
}

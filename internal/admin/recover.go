package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/control"
)

const (
	// recoveryReportTimeout is long, because a slow node must not be mistaken for a lost one.
	recoveryReportTimeout = 10 * time.Second
	maxConcurrentGroups   = 16
)

// Recover makes the most advanced survivor the only voter of each group that has lost its majority, and removes
// the lost nodes. The request must name exactly those nodes, so that a script cannot split a partitioned cluster.
// The control group comes first, because it records the removals. After an error, Recover can be repeated.
func (s *Server) Recover(ctx context.Context, request *adminapi.RecoverRequest) (*adminapi.RecoveryPlan, error) {
	o, err := s.observe(ctx, recoveryReportTimeout)
	if err != nil {
		return nil, err
	}
	recovery, err := o.PlanRecovery()
	if err != nil {
		return nil, err
	}
	if request.IsDryRun || len(recovery.Groups) == 0 {
		return &recovery.RecoveryPlan, nil
	}
	if err := recovery.CheckLostNodes(request.LostNodes); err != nil {
		return nil, err
	}
	if recovery.Groups[0].Group == cluster.ControlGroup.String() {
		survivor := recovery.Survivors[cluster.ControlGroup]
		if survivor == 0 {
			return nil, newError(http.StatusConflict, "no member of the control group answers, and recovery needs one; nothing was changed")
		}
		if err := s.recoverGroup(ctx, cluster.ControlGroup, survivor); err != nil {
			return nil, err
		}
	}
	for _, node := range recovery.LostNodeIDs {
		if err := s.removeLostNode(ctx, node); err != nil {
			return nil, fmt.Errorf("remove %s: %w", health.GetNodeName(o.Map, node), err)
		}
	}
	var shards errgroup.Group
	shards.SetLimit(maxConcurrentGroups)
	for group, survivor := range recovery.Survivors {
		if group != cluster.ControlGroup {
			shards.Go(func() error { return s.recoverGroup(ctx, group, survivor) })
		}
	}
	return &recovery.RecoveryPlan, shards.Wait()
}

func (s *Server) recoverGroup(ctx context.Context, group cluster.GroupID, survivor cluster.ReplicaID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if _, err := forceMethod.Call(ctx, s.config.Endpoint, survivor.Node(), &forceRequest{Group: group, Voter: survivor}); err != nil {
		return fmt.Errorf("force the membership of group %s: %w", group, err)
	}
	for {
		err := s.config.Control.ResetPlacement(ctx, group, []cluster.NodeID{survivor.Node()})
		if err == nil {
			return nil
		}
		if !errors.Is(err, control.ErrUnavailable) || !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("reset the placement of group %s: %w", group, err)
		}
	}
}

// removeLostNode leaves the name alone if a later incarnation has taken it since the plan was made.
func (s *Server) removeLostNode(ctx context.Context, node cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil || m.Nodes[node] == nil || m.IsGone(node) {
		return err
	}
	return s.config.Control.RemoveNode(ctx, m.Nodes[node].Name, true)
}

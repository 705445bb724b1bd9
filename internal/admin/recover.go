package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/peer"
)

const (
	// recoveryReportTimeout is long, because a slow node must not be mistaken for a lost one.
	recoveryReportTimeout = 10 * time.Second
	maxConcurrentGroups   = 16
	// restoreTimeout allows for copying the rows of several large shards on one node.
	restoreTimeout = 20 * time.Minute
)

// Recover makes the most advanced survivor the only voter of each group that has lost its majority, and removes
// the lost nodes. The request must name exactly those nodes, so that a script cannot split a partitioned cluster.
// A group without a survivor is created again, if the request permits it.
// A quarantined replica is used if its log is ahead of every survivor's.
// The control group comes first, because it records the removals. After an error, Recover can be repeated.
func (s *Server) Recover(ctx context.Context, request *adminapi.RecoverRequest) (*adminapi.RecoveryPlan, error) {
	o, err := s.observe(ctx, recoveryReportTimeout)
	if err != nil {
		return nil, err
	}
	var quarantined []multiraft.QuarantinedReplica
	if !request.ShouldIgnoreQuarantined {
		if quarantined, err = s.fetchQuarantinedReplicas(ctx, o); err != nil {
			return nil, err
		}
	}
	recovery, err := o.PlanRecovery(quarantined...)
	if err != nil {
		return nil, err
	}
	recovery.IgnoresQuarantined = request.ShouldIgnoreQuarantined
	if request.IsDryRun || len(recovery.Groups) == 0 {
		return &recovery.RecoveryPlan, nil
	}
	if err := recovery.CheckRequest(request); err != nil {
		return nil, err
	}
	if recovery.Groups[0].Group == cluster.ControlGroup.String() {
		if err := s.recoverGroup(ctx, recovery, cluster.ControlGroup); err != nil {
			return nil, err
		}
	}
	for _, node := range recovery.LostNodeIDs {
		if err := s.removeLostNode(ctx, node); err != nil {
			return nil, fmt.Errorf("remove %s: %w", health.GetNodeName(o.Map, node), err)
		}
	}
	if err := s.waitForSources(ctx, o.Map, recovery); err != nil {
		return nil, err
	}
	var shards errgroup.Group
	shards.SetLimit(maxConcurrentGroups)
	for shard := range cluster.GroupID(len(o.Map.Shards)) {
		shards.Go(func() error { return s.recoverGroup(ctx, recovery, shard) })
	}
	return &recovery.RecoveryPlan, shards.Wait()
}

// recoverGroup does nothing for a group that recovery does not name.
func (s *Server) recoverGroup(ctx context.Context, recovery *health.Recovery, group cluster.GroupID) error {
	request := &forceRequest{Group: group, Survivors: recovery.AnsweringMembers[group], Source: recovery.Sources[group]}
	timeout := operationTimeout
	if request.Source != nil {
		timeout = restoreTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if voter, isNew := recovery.NewVoters[group]; isNew {
		request.Voter = voter
		if _, err := recreateMethod.Call(ctx, s.config.Endpoint, voter.Node(), request); err != nil {
			return fmt.Errorf("recreate group %s: %w", group, err)
		}
	} else if survivor, hasSurvivor := recovery.Survivors[group]; hasSurvivor {
		request.Voter = survivor
		if _, err := forceMethod.Call(ctx, s.config.Endpoint, survivor.Node(), request); err != nil {
			return fmt.Errorf("force the membership of group %s: %w", group, err)
		}
		return s.resetPlacement(ctx, group, survivor.Node())
	}
	return nil
}

// handleRecreate starts a group, empty or from request.Source, with this node as its only voter. A control leader
// without state commits its node's map.
// The placement is reset from here, because no other node can find that leader.
func (s *Server) handleRecreate(ctx context.Context, _ cluster.NodeID, request *forceRequest) (*peer.Empty, error) {
	if s.config.Host == nil {
		return nil, errStoresNothing
	}
	if existing := s.config.Host.GetGroup(request.Group); existing != nil && existing.GetStatus().Membership.Generation > 0 &&
		!slices.Contains(request.Survivors, existing.GetStatus().ID) {
		return nil, fmt.Errorf("%s has a replica with data; repeat the command with --dry-run", s.config.Name)
	}
	membership := cluster.Membership{Generation: request.Voter.Generation(), Voters: []cluster.ReplicaID{request.Voter}}
	var err error
	if request.Source != nil {
		err = s.restoreQuarantinedReplica(ctx, request, membership)
	} else {
		// An interrupted restoration may have left rows.
		err = s.config.Host.Bootstrap(request.Group, membership, func(batch *pebble.Batch) error {
			return metastore.DeletePrefix(batch, metastore.SpaceState.MakeGroupKey(request.Group))
		})
	}
	if err != nil {
		return nil, err
	}
	if created := s.config.Host.GetGroup(request.Group); created == nil || created.GetStatus().ID != request.Voter {
		return nil, fmt.Errorf("%s has had a later replica than %s", s.config.Name, request.Voter)
	}
	s.config.Logger.Warn("recreated a group", "group", request.Group.String(), "is_from_quarantine", request.Source != nil)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return &peer.Empty{}, s.resetPlacement(ctx, request.Group, request.Voter.Node())
}

func (s *Server) resetPlacement(ctx context.Context, group cluster.GroupID, voter cluster.NodeID) error {
	for {
		err := s.config.Control.ResetPlacement(ctx, group, []cluster.NodeID{voter})
		if err == nil {
			return nil
		}
		if !errors.Is(err, control.ErrUnavailable) || !async.Sleep(ctx, pollInterval) {
			return fmt.Errorf("reset the placement of group %s: %w", group, err)
		}
	}
}

// removeLostNode does nothing if a later incarnation has taken the name since the plan was made.
func (s *Server) removeLostNode(ctx context.Context, node cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil || m.Nodes[node] == nil || m.IsGone(node) {
		return err
	}
	return s.config.Control.RemoveNode(ctx, m.Nodes[node].Name, true)
}

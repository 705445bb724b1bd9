package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/storage/metastore"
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
// The control group comes first, because it records the ID and the removals. A group stays in the plan until its last step, which
// is atomic, so Recover can be interrupted and repeated.
func (s *Service) Recover(ctx context.Context, request *adminapi.RecoverRequest) (*adminapi.RecoveryPlan, error) {
	p, err := s.proposeWithSuccessors(ctx, request)
	if err != nil {
		return nil, err
	}
	o, recovery := p.observation, p.recovery
	recovery.IgnoresQuarantined, recovery.HistoryNodes = request.ShouldIgnoreQuarantined, request.HistoryNodes
	if len(recovery.Groups) == 0 {
		recovery.RecoveryID = health.FormatRecoveryID(o.Map.RecoveryID)
	}
	if request.IsDryRun || len(recovery.Groups) == 0 {
		return &recovery.RecoveryPlan, nil
	}
	if err := recovery.CheckRequest(request); err != nil {
		return nil, err
	}
	if len(recovery.RunningControlMembers) > 0 {
		if err := s.stopControlGroup(ctx, o.Map.RecoveryID, recovery.RunningControlMembers); err != nil {
			return nil, err
		}
		return s.Recover(ctx, request)
	}
	if err := s.markRecoverySources(ctx, o, recovery); err != nil {
		return nil, err
	}
	id, err := s.recordRecovery(ctx, p)
	if err != nil {
		return nil, err
	}
	recovery.RecoveryID = health.FormatRecoveryID(id)
	if err := s.waitForSources(ctx, o.Map, recovery); err != nil {
		return nil, err
	}
	var shards errgroup.Group
	shards.SetLimit(maxConcurrentGroups)
	for shard := range cluster.GroupID(len(o.Map.Shards)) {
		shards.Go(func() error { return s.recoverGroup(ctx, recovery, shard) })
	}
	if err = shards.Wait(); err == nil {
		err = s.recoverLateChildren(ctx, request, o.Map, &recovery.RecoveryPlan)
	}
	if err == nil {
		s.reconcileBuckets(ctx)
	}
	return &recovery.RecoveryPlan, err
}

// stopControlGroup ends the changes of an excluded history whose control leader is not excluded itself.
// A node with a change that followed the plan would be excluded again.
func (s *Service) stopControlGroup(ctx context.Context, recoveryID cluster.RecoveryID, members []cluster.ReplicaID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return errors.Join(async.Map(members, func(member cluster.ReplicaID) error {
		if _, err := stopControlMethod.Call(ctx, s.config.Endpoint, member.Node(), &stopRequest{recoveryID, member}); err != nil {
			return fmt.Errorf("stop replica %s of the control group: %w", member, err)
		}
		return nil
	})...)
}

func (s *Service) handleStopControl(ctx context.Context, _ cluster.NodeID, request *stopRequest) (*peer.Empty, error) {
	group, err := s.getLocalGroup(cluster.ControlGroup)
	if err != nil {
		return nil, err
	}
	if group.GetStatus().ID != request.Member || s.config.Control.GetMap().RecoveryID != request.RecoveryID {
		return nil, fmt.Errorf("another recovery has changed the control group on %s; repeat the command with --dry-run", s.config.Name)
	}
	return &peer.Empty{}, group.StopAsOutdated(ctx)
}

// reconcileBuckets undoes the canceled deletions with which a recovery of the control group marks the buckets.
// The control leader finishes those that remain after an error or operationTimeout.
func (s *Service) reconcileBuckets(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for _, bucket := range s.config.Control.GetMap().Buckets {
		if !bucket.IsDeletionCanceled {
			continue
		}
		if err := s.config.ResumeBucketOperation(ctx, bucket); err != nil {
			s.config.Logger.Warn("the recovered buckets are left to the reconciler", "bucket", bucket.Name, "error", err)
			return
		}
	}
}

// markRecoverySources records the selected history on the survivor of each diverged group. A repeated recovery cannot
// derive it again, because the groups that are recovered by then no longer show their two histories.
func (s *Service) markRecoverySources(ctx context.Context, o *health.Observation, recovery *health.Recovery) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentGroups)
	for group, survivor := range recovery.Survivors {
		if !o.GetGroup(group).GetReport(survivor).IsDiverged {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, operationTimeout)
			defer cancel()
			if _, err := markSourceMethod.Call(ctx, s.config.Endpoint, survivor.Node(), &forceRequest{Group: group}); err != nil {
				return fmt.Errorf("record the selected history of group %s: %w", group, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (s *Service) handleMarkSource(ctx context.Context, _ cluster.NodeID, request *forceRequest) (*peer.Empty, error) {
	group, err := s.getLocalGroup(request.Group)
	if err != nil {
		return nil, err
	}
	return &peer.Empty{}, group.MarkRecoverySource(ctx)
}

func (s *Service) getLocalGroup(id cluster.GroupID) (*multiraft.Group, error) {
	if s.config.Host == nil {
		return nil, errStoresNothing
	}
	if group := s.config.Host.GetGroup(id); group != nil {
		return group, nil
	}
	return nil, fmt.Errorf("%s has no replica of group %s", s.config.Name, id)
}

// recordRecovery adds the recovery to the map and removes its lost nodes, in one step with that of the control group, if any.
func (s *Service) recordRecovery(ctx context.Context, p *proposal) (cluster.RecoveryID, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if !p.recoversControl() {
		return s.config.Control.RecordRecovery(ctx, p.recovery.LostNodeIDs, slices.Collect(maps.Keys(p.observation.Reports)))
	}
	request, voter := &controlRecoveryRequest{Recovery: p.maps}, p.recovery.NewVoters[cluster.ControlGroup]
	request.Recovery.ID, request.Recovery.Voter, request.Recovery.LostNodes = control.NewRecoveryID(), voter, p.recovery.LostNodeIDs
	if _, hasSurvivor := p.recovery.Survivors[cluster.ControlGroup]; hasSurvivor {
		request.LogSource = p.recovery.Sources[cluster.ControlGroup]
	} else {
		request.Recovery.Source = p.recovery.Sources[cluster.ControlGroup]
	}
	_, err := recoverControlMethod.Call(ctx, s.config.Endpoint, voter.Node(), request)
	if err == nil {
		_, err = s.config.Control.SyncMembership(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("recover the control group on %s: %w", health.GetNodeName(p.observation.Map, voter.Node()), err)
	}
	return request.Recovery.ID, nil
}

func (s *Service) handleRecoverControl(ctx context.Context, _ cluster.NodeID, request *controlRecoveryRequest) (*peer.Empty, error) {
	if s.config.Host == nil {
		return nil, errStoresNothing
	}
	if group := s.config.Host.GetGroup(cluster.ControlGroup); group != nil && request.LogSource != nil {
		if err := group.AdoptQuarantinedLog(ctx, request.LogSource); err != nil {
			return nil, err
		}
	}
	if err := s.config.Control.RecoverControlGroup(ctx, request.Recovery); err != nil {
		return nil, err
	}
	s.config.Logger.Warn("recovered the control group", "recovery", request.Recovery.ID.String(), "map_version", s.config.Control.GetMap().Version)
	return &peer.Empty{}, nil
}

// checkShardRecovery refuses a step that is meant for a shard.
func (s *Service) checkShardRecovery(request *forceRequest) error {
	if s.config.Host == nil {
		return errStoresNothing
	}
	if request.Group == cluster.ControlGroup {
		return fmt.Errorf("group %s is no shard", request.Group)
	}
	return nil
}

// recoverGroup does nothing for a shard that recovery does not name. The placement is reset first, because a shard
// that has a leader again is in no later plan.
func (s *Service) recoverGroup(ctx context.Context, recovery *health.Recovery, group cluster.GroupID) error {
	request := &forceRequest{Group: group, Survivors: recovery.AnsweringMembers[group], Source: recovery.Sources[group]}
	timeout := operationTimeout
	if request.Source != nil {
		timeout = restoreTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	survivor, hasSurvivor := recovery.Survivors[group]
	request.AcceptsWrongRows = slices.Contains(recovery.WrongShards, group)
	if request.AcceptsWrongRows || slices.Contains(recovery.CodedShards, group) || hasSurvivor && len(s.config.Control.GetMap().GetPlacement(group).HolderSets) > 0 {
		// A missing row makes a live body look like an orphan. So does a lost stripe, whose copies were released.
		if err := s.config.Control.SetOrphanDeletion(ctx, group, true); err != nil {
			return fmt.Errorf("suspend the orphan deletion of group %s: %w", group, err)
		}
	}
	if voter, isNew := recovery.NewVoters[group]; isNew {
		request.Voter = voter
		if _, err := recreateMethod.Call(ctx, s.config.Endpoint, voter.Node(), request); err != nil {
			return fmt.Errorf("recreate group %s: %w", group, err)
		}
	} else if hasSurvivor {
		request.Voter, request.Floor = survivor, recovery.Floors[group]
		if err := s.resetPlacement(ctx, group, survivor.Node()); err != nil {
			return err
		}
		if _, err := forceMethod.Call(ctx, s.config.Endpoint, survivor.Node(), request); err != nil {
			return fmt.Errorf("force the membership of group %s: %w", group, err)
		}
	}
	return nil
}

// handleRecreate starts a shard, empty or from request.Source, with this node as its only voter.
func (s *Service) handleRecreate(ctx context.Context, _ cluster.NodeID, request *forceRequest) (*peer.Empty, error) {
	if err := s.checkShardRecovery(request); err != nil {
		return nil, err
	}
	// A second recovery would pass the next check before the replica exists, and then replace it after it has served.
	if _, isRunning := s.recreatedGroups.LoadOrStore(request.Group, nil); isRunning {
		return nil, fmt.Errorf("another recovery is recreating the group on %s; repeat the command with --dry-run", s.config.Name)
	}
	defer s.recreatedGroups.Delete(request.Group)
	if existing := s.config.Host.GetGroup(request.Group); existing != nil && existing.GetStatus().Membership.Generation > 0 &&
		!slices.Contains(request.Survivors, existing.GetStatus().ID) {
		return nil, fmt.Errorf("%s has a replica with data; repeat the command with --dry-run", s.config.Name)
	}
	membership := cluster.Membership{Generation: request.Voter.Generation(), Voters: []cluster.ReplicaID{request.Voter}}
	err := s.resetPlacement(ctx, request.Group, request.Voter.Node())
	if err != nil {
		return nil, err
	}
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
	return &peer.Empty{}, nil
}

func (s *Service) resetPlacement(ctx context.Context, group cluster.GroupID, voter cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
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

func (s *Service) handleForce(ctx context.Context, _ cluster.NodeID, request *forceRequest) (*peer.Empty, error) {
	if err := s.checkShardRecovery(request); err != nil {
		return nil, err
	}
	group, err := s.getLocalGroup(request.Group)
	if err != nil {
		return nil, err
	}
	// An earlier release chooses the survivor of each group by its term, and so mixes two histories.
	if status := group.GetStatus(); status.State.IsDiverged() && !status.State.IsRecoverySource() {
		return nil, fmt.Errorf("group %s has diverged, and the recovery has not selected its history; repeat `cluster recover --dry-run` on %s",
			request.Group, s.config.Name)
	}
	if request.Source != nil {
		if err := group.AdoptQuarantinedLog(ctx, request.Source); err != nil {
			return nil, err
		}
	}
	if err := group.ForceMembership(ctx, request.Survivors, request.Floor); err != nil {
		return nil, err
	}
	// Until this step the only voter has wrong rows, so the group stays in the plan.
	if request.AcceptsWrongRows {
		return &peer.Empty{}, group.AcceptRows(ctx)
	}
	return &peer.Empty{}, nil
}

package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
// The control group comes first, because it records the removals. A group stays in the plan until its last step, which
// is atomic, so Recover can be interrupted and repeated.
func (s *Service) Recover(ctx context.Context, request *adminapi.RecoverRequest) (*adminapi.RecoveryPlan, error) {
	proposal, err := s.proposeRecovery(ctx, request)
	if err != nil {
		return nil, err
	}
	o, recovery := proposal.observation, proposal.recovery
	if err := checkSourceSupport(o, recovery); err != nil {
		return nil, err
	}
	// The cluster version can rise only after the control group is recovered.
	versionErr := checkRestoreSupport(o.Map, recovery)
	if _, recoversControl := recovery.NewVoters[cluster.ControlGroup]; versionErr != nil && !recoversControl {
		return nil, versionErr
	}
	recovery.IgnoresQuarantined, recovery.HistoryNodes = request.ShouldIgnoreQuarantined, request.HistoryNodes
	if request.IsDryRun || len(recovery.Groups) == 0 {
		return &recovery.RecoveryPlan, nil
	}
	if err := recovery.CheckRequest(request); err != nil {
		return nil, err
	}
	if err := s.markRecoverySources(ctx, o, recovery); err != nil {
		return nil, err
	}
	if recovery.Groups[0].Group == cluster.ControlGroup.String() {
		if err := s.recoverControlGroup(ctx, recovery, proposal.branches); err != nil {
			return nil, fmt.Errorf("recover the control group on %s: %w", health.GetNodeName(o.Map, recovery.NewVoters[cluster.ControlGroup].Node()), err)
		}
	}
	for _, node := range recovery.LostNodeIDs {
		if err := s.removeLostNode(ctx, node); err != nil {
			return nil, fmt.Errorf("remove %s: %w", health.GetNodeName(o.Map, node), err)
		}
	}
	if versionErr != nil {
		return nil, fmt.Errorf("only the control group is recovered: %w", versionErr)
	}
	if err := s.waitForSources(ctx, o.Map, recovery); err != nil {
		return nil, err
	}
	var shards errgroup.Group
	shards.SetLimit(maxConcurrentGroups)
	for shard := range cluster.GroupID(len(o.Map.Shards)) {
		shards.Go(func() error { return s.recoverGroup(ctx, recovery, shard) })
	}
	if err = shards.Wait(); err == nil {
		s.reconcileBuckets(ctx)
	}
	return &recovery.RecoveryPlan, err
}

func (s *Service) planRecovery(ctx context.Context, o *health.Observation, request *adminapi.RecoverRequest) (_ *health.Recovery, err error) {
	var quarantined []multiraft.QuarantinedReplica
	if !request.ShouldIgnoreQuarantined {
		if quarantined, err = s.fetchQuarantinedReplicas(ctx, o); err != nil {
			return nil, err
		}
	}
	historyNodes, err := findHistoryNodes(o, request.HistoryNodes)
	if err != nil {
		return nil, err
	}
	return o.PlanRecoveryOfHistory(historyNodes, quarantined)
}

// findHistoryNodes returns the IDs of the nodes with names. Each must answer, or its history would be discarded.
func findHistoryNodes(o *health.Observation, names []string) (nodes []cluster.NodeID, err error) {
	for _, name := range names {
		node := o.Map.FindNode(name)
		if node == nil || o.Reports[node.ID] == nil {
			return nil, newBadRequest("--keep-history-of names %q, expected a member of the cluster that answers", name)
		}
		nodes = append(nodes, node.ID)
	}
	return nodes, nil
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

// checkSourceSupport refuses a quarantined replica in a group whose survivors may run the first release, which ignores it.
// The reports decide, because the map cannot record an upgrade without the control group.
func checkSourceSupport(o *health.Observation, recovery *health.Recovery) error {
	if o.Map.ClusterVersion >= cluster.Version2 {
		return nil
	}
	for id := range recovery.Sources {
		group := o.GetGroup(id)
		for _, member := range group.Membership.ListMembers() {
			if report := group.GetReport(member); report != nil && report.LastEntry.Index > 0 && len(report.LogOutline) == 0 {
				return newBadRequest("the newest state of group %s is quarantined, and the release of %s cannot use it at cluster version 1; "+
					"upgrade that node, or pass --ignore-quarantined to lose the state", id, health.GetNodeName(o.Map, member.Node()))
			}
		}
	}
	return nil
}

// checkRestoreSupport refuses to start a shard from quarantined rows unless orphan deletion can be suspended.
func checkRestoreSupport(m *cluster.Map, recovery *health.Recovery) error {
	for id := range recovery.Sources {
		if _, isRecreated := recovery.NewVoters[id]; isRecreated && id != cluster.ControlGroup && m.ClusterVersion < cluster.Version2 {
			return newBadRequest("the newest state of group %s is quarantined, and cluster version 1 cannot use it; upgrade every node and run "+
				"`kavrel config set hold-upgrade false`, or pass --ignore-quarantined to lose it", id)
		}
	}
	return nil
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

func (s *Service) recoverControlGroup(ctx context.Context, recovery *health.Recovery, branches control.Recovery) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	request := &controlRecoveryRequest{Recovery: branches}
	request.Recovery.Voter, request.Recovery.MapVersion = recovery.NewVoters[cluster.ControlGroup], recovery.MapVersion
	request.Recovery.LostNodes, request.Recovery.IsDiverged = recovery.LostNodeIDs, recovery.Groups[0].IsDiverged
	if _, hasSurvivor := recovery.Survivors[cluster.ControlGroup]; hasSurvivor {
		request.LogSource = recovery.Sources[cluster.ControlGroup]
	} else {
		request.Recovery.Source = recovery.Sources[cluster.ControlGroup]
	}
	if _, err := recoverControlMethod.Call(ctx, s.config.Endpoint, request.Recovery.Voter.Node(), request); err != nil {
		// Earlier releases report an unknown method only as text.
		if strings.Contains(err.Error(), "no handler for method") {
			return fmt.Errorf("it must run a release that supports cluster version %d: %w", cluster.Version3, err)
		}
		return err
	}
	_, err := s.config.Control.SyncMap(ctx)
	return err
}

func (s *Service) handleRecoverControl(ctx context.Context, from cluster.NodeID, request *controlRecoveryRequest) (*peer.Empty, error) {
	if s.config.Host == nil {
		return nil, errStoresNothing
	}
	if group := s.config.Host.GetGroup(cluster.ControlGroup); group != nil && request.LogSource != nil {
		if err := group.AdoptQuarantinedLog(ctx, request.LogSource); err != nil {
			return nil, err
		}
	}
	if err := s.config.Control.RecoverControlGroup(ctx, from, &request.Recovery); err != nil {
		return nil, err
	}
	s.config.Logger.Warn("recovered the control group", "map_version", s.config.Control.GetMap().Version)
	return &peer.Empty{}, nil
}

// checkShardRecovery refuses the steps with which earlier releases recover the control group from an old map.
func (s *Service) checkShardRecovery(request *forceRequest) error {
	if s.config.Host == nil {
		return errStoresNothing
	}
	if request.Group == cluster.ControlGroup {
		return fmt.Errorf("this release of `cluster recover` could lose changes of the cluster map; send the command to %s", s.config.Name)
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
	if voter, isNew := recovery.NewVoters[group]; isNew {
		request.Voter = voter
		if _, err := recreateMethod.Call(ctx, s.config.Endpoint, voter.Node(), request); err != nil {
			return fmt.Errorf("recreate group %s: %w", group, err)
		}
	} else if survivor, hasSurvivor := recovery.Survivors[group]; hasSurvivor {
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

// removeLostNode does nothing if a later incarnation has taken the name since the plan was made.
func (s *Service) removeLostNode(ctx context.Context, node cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil || m.Nodes[node] == nil || m.IsGone(node) {
		return err
	}
	return s.config.Control.RemoveNode(ctx, m.Nodes[node].Name, true)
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
	return &peer.Empty{}, nil
}

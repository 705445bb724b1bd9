package replica

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/scrub"
)

const (
	// minStepInterval and maxStepInterval bound the backoff while a membership step is not possible yet.
	minStepInterval = 4 * time.Millisecond
	maxStepInterval = 500 * time.Millisecond
	// stepIntervalPerGroup for each unsettled group of the node replaces maxStepInterval if that is longer.
	stepIntervalPerGroup = 10 * time.Millisecond
	// leaderCheckInterval is how often a leader considers a transfer to a better voter.
	leaderCheckInterval = 5 * time.Second
	// maxLeaderBacklog is the number of missing bodies above which a leader transfers leadership to a complete voter.
	maxLeaderBacklog = 256
)

var (
	errUnsettled = errors.New("the placement is not settled")
	errNeedsSlot = errors.New("the next step needs a rebuild slot")
)

// listRecordedNodes returns multiraft.Group.ListRecordedNodes of the node's replica of a group.
var listRecordedNodes = peer.Method[cluster.GroupID, recordedNodes]{Name: "replica.recorded-nodes", Class: transport.ClassMetadata}

type recordedNodes struct {
	Nodes []cluster.NodeID `cbor:"1,keyasint,omitempty"`
}

func (s *Service) handleListRecordedNodes(_ context.Context, _ cluster.NodeID, id *cluster.GroupID) (*recordedNodes, error) {
	if group := s.config.Host.GetGroup(*id); group != nil {
		return &recordedNodes{Nodes: group.ListRecordedNodes()}, nil
	}
	return &recordedNodes{}, nil
}

// followPlacements wakes the reconcilers of the leaders that a map change concerns.
func (s *Service) followPlacements(ctx context.Context) {
	for previous := (&cluster.Map{}); ; {
		clusterMap, mapChanged := s.config.Control.WatchMap()
		if clusterMap != nil {
			haveNodesChanged, unsettledCount := !maps.Equal(previous.Nodes, clusterMap.Nodes), int64(0)
			for key, r := range s.reconcilers.Range {
				group := key.(*multiraft.Group)
				placement := clusterMap.GetPlacement(group.ID())
				if placement == nil || placement.IsSettled() && !haveNodesChanged && placement == previous.GetPlacement(group.ID()) || !group.GetStatus().IsLeader {
					continue
				}
				if !placement.IsSettled() {
					unsettledCount++
				}
				if haveNodesChanged || placement != previous.GetPlacement(group.ID()) {
					r.(*reconciler).task.Wake()
				}
			}
			s.unsettledCount.Store(unsettledCount)
			previous = clusterMap
		}
		select {
		case <-ctx.Done():
			return
		case <-mapChanged:
		}
	}
}

// reconciler moves the membership and the leadership of a group to its placement while its replica leads it.
type reconciler struct {
	*Service
	task *multiraft.Task
	// statusChanged identifies the status of the previous step.
	statusChanged   chan struct{}
	interval        time.Duration
	leaderCheckTime time.Time
	preferredLeader cluster.NodeID
	completeness    completenessCheck
	slot            rebuildSlot
	progress        moveProgress
}

func (s *Service) startReconciler(task *multiraft.Task) multiraft.Step {
	r := &reconciler{Service: s, task: task, leaderCheckTime: time.Now().Add(leaderCheckInterval)}
	s.reconcilers.Store(task.Group, r)
	context.AfterFunc(task.Context, func() { s.reconcilers.Delete(task.Group) })
	return r.runStep
}

func (r *reconciler) runStep() time.Duration {
	ctx, group := r.task.Context, r.task.Group
	status, clusterMap := group.GetStatus(), r.config.Control.GetMap()
	if status.Changed != r.statusChanged {
		r.statusChanged, r.interval = status.Changed, minStepInterval
		if !status.IsLeader || len(status.Membership.Learners) == 0 {
			r.slot.release()
		}
	}
	if !status.IsLeader {
		return 0
	}
	if clusterMap == nil || clusterMap.GetPlacement(group.ID()) == nil {
		return leaderCheckInterval
	}
	placement, delay := clusterMap.GetPlacement(group.ID()), leaderCheckInterval
	switch err := r.reconcileMembership(ctx, group, status, clusterMap); {
	case err == nil:
		r.interval = minStepInterval
	case errors.Is(err, errNeedsSlot):
		// The next step decides again, because the wait may be long.
		r.slot = r.rebuildSlots.acquire(ctx, status.Changed, len(r.config.Host.ListGroups()))
		r.task.Wake()
	default:
		delay, r.interval = r.interval, min(2*r.interval, max(maxStepInterval, time.Duration(r.unsettledCount.Load())*stepIntervalPerGroup))
	}
	r.preferredLeader = cmp.Or(r.preferredLeader, placement.Nodes[0])
	// A transfer would abort the snapshot of a learner.
	isPreferenceDue := group.ID() != cluster.ControlGroup && r.preferredLeader != placement.Nodes[0] &&
		transition{current: status.Membership, placement: placement}.hasTargetVoters()
	if time.Until(r.leaderCheckTime) <= 0 || isPreferenceDue {
		r.leaderCheckTime, r.preferredLeader = r.task.GetNextTickTime(leaderCheckInterval), placement.Nodes[0]
		r.balanceLeadership(ctx, group, placement)
	}
	return max(min(delay, time.Until(r.leaderCheckTime)), 1)
}

// reconcileMembership takes at most one step. It returns nil if the placement is settled and needs none,
// and otherwise errNeedsSlot or errUnsettled.
func (r *reconciler) reconcileMembership(ctx context.Context, group *multiraft.Group, status *multiraft.Status, clusterMap *cluster.Map) error {
	s, completeness := r.Service, &r.completeness
	step := transition{current: status.Membership, placement: clusterMap.GetPlacement(group.ID()), clusterMap: clusterMap}
	step.leader, step.quarantined = status.ID, status.QuarantinedMembers
	if step.isFinished() && step.placement.IsSettled() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	r.progress.recordState(getMoveState(status, step.placement))
	completeness.setGeneration(status.Membership.Generation)
	step.areComplete = func(replicas ...cluster.ReplicaID) bool {
		checkReplicas := func(replicas ...cluster.ReplicaID) bool {
			reports := s.fetchReports(ctx, group, replicas, completeness.requiredIndexes)
			r.progress.recordReports(reports)
			return completeness.checkReports(reports, replicas)
		}
		// The newest replica is usually the last to become complete.
		newest := slices.MaxFunc(replicas, func(first, second cluster.ReplicaID) int { return cmp.Compare(first.Generation(), second.Generation()) })
		return checkReplicas(newest) && checkReplicas(subtract(replicas, []cluster.ReplicaID{newest})...)
	}
	step.lacksSpace = func(voter cluster.ReplicaID) bool {
		report := s.fetchReports(ctx, group, []cluster.ReplicaID{voter}, completeness.requiredIndexes)[0]
		return report.IsCurrent && !report.IsUntrusted && report.Backlog.LacksSpace && report.Backlog.StallReason != ""
	}
	step.canConfirm = func(learner cluster.ReplicaID, voters []cluster.ReplicaID) bool {
		recorded, err := listRecordedNodes.Call(ctx, s.config.Endpoint, learner.Node(), new(group.ID()))
		return err == nil && !slices.ContainsFunc(voters, func(voter cluster.ReplicaID) bool { return !slices.Contains(recorded.Nodes, voter.Node()) })
	}
	hasMismatch, err := scrub.HasMismatch(s.config.Metadata, group)
	step.hasMismatch = hasMismatch || err != nil
	if step.isFinished() {
		if step.canReleaseSources() {
			err = s.config.Control.ReportSettled(ctx, group.ID(), step.placement.Version)
		}
	} else if step.caughtUp, err = group.ListCaughtUpMembers(ctx); err == nil {
		step.caughtUp = subtract(step.caughtUp, s.listUnreliableLearners(ctx, group, step))
		err = r.takeStep(ctx, group, status.ID, step)
	}
	if errors.Is(err, errNeedsSlot) {
		return err
	} else if err != nil {
		s.config.Logger.Debug("membership step failed", "group", group.ID().String(), "error", err)
	}
	return errUnsettled
}

// listUnreliableLearners returns the learners that may be quarantining themselves, if the group has fewer voters than
// its placement. Its quorum can then come to depend on a learner, while that leaves as a replica without a vote.
func (s *Service) listUnreliableLearners(ctx context.Context, group *multiraft.Group, step transition) (unreliable []cluster.ReplicaID) {
	if len(step.current.Voters) >= len(step.placement.Nodes) {
		return nil
	}
	learners := removeMatching(step.current.Learners, func(learner cluster.ReplicaID) bool { return !slices.Contains(step.caughtUp, learner) })
	for index, report := range s.fetchReports(ctx, group, learners, nil) {
		if report.HasMismatch || report.Membership.Generation == 0 {
			unreliable = append(unreliable, learners[index])
		}
	}
	return unreliable
}

func (r *reconciler) takeStep(ctx context.Context, group *multiraft.Group, self cluster.ReplicaID, step transition) error {
	next, hasStep := step.planStep()
	if !hasStep {
		return nil
	}
	if len(subtract(next.Learners, step.current.ListMembers())) > 0 && group.ID() != cluster.ControlGroup && !r.slot.isHeld() {
		return errNeedsSlot
	}
	if !slices.Contains(next.Voters, self) {
		// A leader that demoted itself would leave the group without one until the next election.
		for _, member := range step.caughtUp {
			if step.current.IsVoter(member) && slices.Contains(next.Voters, member) {
				group.TransferLeadership(member)
				return nil
			}
		}
	}
	return group.ChangeMembership(ctx, next)
}

// balanceLeadership transfers leadership to the placement's preferred leader or, while this replica backfills, is slow or
// has a failed link to a member, to any voter.
// Only the candidate's report tells whether it is slow too: a node with a slow link has no verdicts on its peers.
func (s *Service) balanceLeadership(ctx context.Context, group *multiraft.Group, placement *cluster.Placement) {
	status := group.GetStatus()
	candidates := []cluster.ReplicaID{status.Membership.FindMember(placement.Nodes[0])}
	isSlow := s.config.Endpoint.IsSlow(s.config.Endpoint.Node())
	if !isSlow && s.config.Host.IsBacklogged() {
		return
	}
	if isSlow {
		// An error means that the replica has stopped.
		candidates, _ = group.ListCaughtUpMembers(ctx)
	} else if group.ID() != cluster.ControlGroup && s.config.Repair.CountMissingBodies(group.ID()) > maxLeaderBacklog {
		candidates = append(candidates, status.Membership.Voters...)
	}
	candidates = removeMatching(candidates, func(candidate cluster.ReplicaID) bool {
		return candidate == status.ID || !slices.Contains(status.Membership.Voters, candidate)
	})
	for _, report := range s.fetchReports(ctx, group, s.selectByLinks(ctx, status, candidates), nil) {
		if (report.IsComplete || isSlow) && report.CanLead && !group.IsSlowerThanMajority(ctx, report.ID) {
			group.TransferLeadership(report.ID)
			return
		}
	}
}

// AnnounceStop makes the node decline leaderships, and report that no group may depend on it.
func (s *Service) AnnounceStop() {
	s.isStopping.Store(true)
	s.config.Host.AnnounceStop()
}

// IsStopping reports whether AnnounceStop was called.
func (s *Service) IsStopping() bool { return s.isStopping.Load() }

// TransferLeaderships transfers every group that this node leads to another voter before a graceful stop.
// It returns when none is left that has a successor, or when ctx ends.
func (s *Service) TransferLeaderships(ctx context.Context) {
	s.AnnounceStop()
	async.Map(s.config.Host.ListGroups(), func(group *multiraft.Group) struct{} {
		for status := group.GetStatus(); status.IsLeader; status = group.GetStatus() {
			members, err := group.ListCaughtUpMembers(ctx)
			index := slices.IndexFunc(members, status.Membership.IsVoter)
			if err != nil || index < 0 {
				break
			}
			group.TransferLeadership(members[index])
			select {
			case <-ctx.Done():
			case <-status.Changed:
			}
		}
		return struct{}{}
	})
}

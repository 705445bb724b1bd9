package replica

import (
	"cmp"
	"context"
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
	// leaderCheckInterval is how often a leader considers a transfer to a better voter.
	leaderCheckInterval = 5 * time.Second
	// maxLeaderBacklog is the number of missing bodies above which a leader transfers leadership to a complete voter.
	maxLeaderBacklog = 256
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

// runReconciler moves the membership and the leadership of group to its placement while this replica leads it.
func (s *Service) runReconciler(ctx context.Context, group *multiraft.Group) {
	interval, lastLeaderCheck := minStepInterval, time.Now()
	var preferredLeader cluster.NodeID
	var completeness completenessCheck
	for {
		status := waitForLeadership(ctx, group)
		if status == nil {
			return
		}
		clusterMap, mapChanged := s.config.Control.WatchMap()
		delay := leaderCheckInterval
		if clusterMap != nil && clusterMap.GetPlacement(group.ID()) != nil {
			placement := clusterMap.GetPlacement(group.ID())
			if !s.reconcileMembership(ctx, group, status, clusterMap, &completeness) {
				delay, interval = interval, min(2*interval, maxStepInterval)
			} else {
				interval = minStepInterval
			}
			preferredLeader = cmp.Or(preferredLeader, placement.Nodes[0])
			// A transfer would abort the snapshot of a learner.
			isPreferenceDue := group.ID() != cluster.ControlGroup && preferredLeader != placement.Nodes[0] &&
				transition{current: status.Membership, placement: placement}.hasTargetVoters()
			if time.Since(lastLeaderCheck) >= leaderCheckInterval || isPreferenceDue {
				lastLeaderCheck, preferredLeader = time.Now(), placement.Nodes[0]
				s.balanceLeadership(ctx, group, placement)
			}
		}
		select {
		case <-ctx.Done():
		case <-status.Changed:
			interval = minStepInterval
		case <-mapChanged:
		case <-time.After(delay):
		}
	}
}

// reconcileMembership takes at most one step. It reports whether the placement is settled and needs none.
func (s *Service) reconcileMembership(ctx context.Context, group *multiraft.Group, status *multiraft.Status, clusterMap *cluster.Map,
	completeness *completenessCheck) bool {
	step := transition{current: status.Membership, placement: clusterMap.GetPlacement(group.ID()), clusterMap: clusterMap}
	step.leader, step.quarantined = status.ID, status.QuarantinedMembers
	if step.isFinished() && step.placement.IsSettled() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	completeness.setGeneration(status.Membership.Generation)
	step.areComplete = func(replicas ...cluster.ReplicaID) bool {
		return completeness.checkReports(s.fetchReports(ctx, group.ID(), replicas, completeness.requiredIndexes), replicas)
	}
	step.canConfirm = func(learner cluster.ReplicaID, voters []cluster.ReplicaID) bool {
		recorded, err := listRecordedNodes.Call(ctx, s.config.Endpoint, learner.Node(), new(group.ID()))
		return err == nil && !slices.ContainsFunc(voters, func(voter cluster.ReplicaID) bool { return !slices.Contains(recorded.Nodes, voter.Node()) })
	}
	hasMismatch, err := scrub.HasMismatch(s.config.Metadata, group)
	step.hasMismatch = hasMismatch || err != nil
	if step.isFinished() {
		if step.areComplete(status.Membership.Voters...) {
			err = s.config.Control.ReportSettled(ctx, group.ID(), step.placement.Version)
		}
	} else if step.caughtUp, err = group.ListCaughtUpMembers(ctx); err == nil {
		step.caughtUp = subtract(step.caughtUp, s.listUnreliableLearners(ctx, group.ID(), step))
		err = s.takeStep(ctx, group, status.ID, step)
	}
	if err != nil {
		s.config.Logger.Debug("membership step failed", "group", group.ID().String(), "error", err)
	}
	return false
}

// listUnreliableLearners returns the learners that may be quarantining themselves, if the group has fewer voters than
// its placement. Its quorum can then come to depend on a learner, while that leaves as a replica without a vote.
func (s *Service) listUnreliableLearners(ctx context.Context, group cluster.GroupID, step transition) (unreliable []cluster.ReplicaID) {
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

func (s *Service) takeStep(ctx context.Context, group *multiraft.Group, self cluster.ReplicaID, step transition) error {
	next, hasStep := step.planStep()
	if !hasStep {
		return nil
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

// balanceLeadership transfers leadership to the placement's preferred leader or, while this replica backfills or is slow, to any voter.
// Only the candidate's report tells whether it is slow too: a node with a slow link has no verdicts on its peers.
func (s *Service) balanceLeadership(ctx context.Context, group *multiraft.Group, placement *cluster.Placement) {
	status := group.GetStatus()
	candidates := []cluster.ReplicaID{status.Membership.FindMember(placement.Nodes[0])}
	isSlow := s.config.Endpoint.IsSlow(s.config.Endpoint.Node())
	if isSlow {
		// An error means that the replica has stopped.
		candidates, _ = group.ListCaughtUpMembers(ctx)
	} else if group.ID() != cluster.ControlGroup && s.config.Repair.GetBacklog(group).BodyCount > maxLeaderBacklog {
		candidates = append(candidates, status.Membership.Voters...)
	}
	candidates = removeMatching(candidates, func(candidate cluster.ReplicaID) bool {
		return candidate == status.ID || !slices.Contains(status.Membership.Voters, candidate)
	})
	for _, report := range s.fetchReports(ctx, group.ID(), candidates, nil) {
		if (report.IsComplete || isSlow) && report.CanLead && !group.IsSlowerThanMajority(ctx, report.ID) {
			group.TransferLeadership(report.ID)
			return
		}
	}
}

// AnnounceStop makes the node decline leaderships, and report that no group may depend on it.
func (s *Service) AnnounceStop() { s.isStopping.Store(true) }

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

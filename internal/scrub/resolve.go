package scrub

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

// The pause between two attempts of a resolver doubles from minBackoff, up to maxUncheckedBackoff while an unchecked
// snapshot delays completeness, and otherwise up to maxBackoff. Half of it is random.
const minBackoff, maxUncheckedBackoff, maxBackoff = 20 * time.Millisecond, 4 * time.Second, time.Minute

// ErrDiverged is the cause with which a replica is quarantined.
var ErrDiverged = errors.New("the state differed from its digest or from that of the majority")

// resolver decides on one replica while that has wrong rows, a mismatch or an unconfirmed snapshot.
// No node discards the replica of another.
type resolver struct {
	service *Service
	group   *multiraft.Group
	task    *multiraft.Task
	// isComparisonDue means that a mismatch has been reported since the last attempt.
	isComparisonDue atomic.Bool
	// status is that of the last attempt. retryTime is zero unless that has failed.
	status      *multiraft.Status
	retryTime   time.Time
	backoff     time.Duration
	hasMismatch bool
	// isLeaving is Digest.IsLeaving.
	isLeaving atomic.Bool
	// confirmedIndex is that of the latest snapshot that is known to be confirmed, or zero.
	confirmedIndex uint64
	// checkedIndex is the FirstIndex of the latest mismatch for which the replica has checked its rows.
	checkedIndex uint64
}

func (s *Service) startResolver(task *multiraft.Task) multiraft.Step {
	r := &resolver{service: s, group: task.Group, task: task, status: &multiraft.Status{}}
	s.resolvers.Store(task.Group, r)
	context.AfterFunc(task.Context, func() { s.resolvers.Delete(task.Group) })
	return r.runAttempt
}

func (r *resolver) runAttempt() time.Duration {
	s, group, status := r.service, r.group, r.group.GetStatus()
	// Each comparison records a mismatch again, which must not end the backoff.
	isReported := r.isComparisonDue.Swap(false) && !r.hasMismatch
	if delay := time.Until(r.retryTime); status.Changed != r.status.Changed || isReported || r.retryTime.IsZero() {
		r.backoff = minBackoff
	} else if delay > 0 {
		return delay
	}
	mismatch, mismatchErr := readMismatch(s.config.Metadata, group)
	r.status, r.retryTime, r.hasMismatch = status, time.Time{}, mismatch.Replica != 0 || status.HasWrongRows
	if mismatchErr == nil && !r.hasMismatch && status.SnapshotIndex == r.confirmedIndex {
		return 0
	}
	snapshot, err := readSnapshotRow(s.config.Metadata, group)
	if snapshot.Status == snapshotConfirmed {
		r.confirmedIndex = snapshot.Index
	}
	if err = errors.Join(err, mismatchErr); err == nil && snapshot.Index > 0 && (r.hasMismatch || snapshot.Status != snapshotConfirmed) {
		err = r.resolve(r.task.Context, mismatch, r.hasMismatch)
	}
	if err == nil {
		return 0
	}
	s.config.Logger.Debug("the state of a replica remains unconfirmed", "group", group.ID().String(), "error", err)
	if !r.hasMismatch && snapshot.Status == snapshotUnchecked {
		r.backoff = min(r.backoff, maxUncheckedBackoff)
	}
	delay := r.backoff/2 + rand.N(r.backoff/2)
	r.retryTime, r.backoff = time.Now().Add(delay), min(2*r.backoff, maxBackoff)
	return delay
}

func (s *Service) findResolver(group *multiraft.Group) *resolver {
	value, _ := s.resolvers.Load(group)
	r, _ := value.(*resolver)
	return r
}

// resolve returns an error unless it leaves nothing to decide. hasMismatch includes wrong rows.
func (r *resolver) resolve(ctx context.Context, mismatch mismatchRow, hasMismatch bool) error {
	s := r.service
	if mismatch.Replica != 0 && mismatch.FirstIndex != r.checkedIndex {
		// A digest that is computed later covers the rows as they are then.
		if _, err := r.group.CheckRows(ctx); err != nil && !errors.Is(err, multiraft.ErrNoDigest) {
			return err
		}
		r.checkedIndex = mismatch.FirstIndex
	}
	comparison, own, err := r.compareWithVoters(ctx, hasMismatch)
	if err != nil {
		return err
	}
	switch outcome := comparison.decideVerdict(*own); {
	case outcome == verdictConfirmed:
		return errors.Join(storeSnapshotStatus(s.config.Metadata, r.group, own, snapshotConfirmed), s.clearMismatch(r.group, mismatch))
	case outcome == verdictRefuted && r.quarantineReplica(ctx) == nil:
		return s.updateMismatch(r.group, func(mismatchRow) mismatchRow { return mismatchRow{} })
	case hasMismatch:
		if successor := comparison.chooseLeader(*own); successor != own.Replica {
			r.group.TransferLeadership(successor)
		}
	case !own.IsConfirmed && comparison.isUncontradicted(*own):
		err = storeSnapshotStatus(s.config.Metadata, r.group, own, snapshotUncontradicted)
	}
	return errors.Join(errors.New("no majority of the voters can confirm or replace the state"), err)
}

// quarantineReplica takes the replica's vote from its group, so two voters must not do it at once. Each sets isLeaving
// before a comparison of its own, in which at least one of them sees the other's flag.
func (r *resolver) quarantineReplica(ctx context.Context) error {
	r.isLeaving.Store(true)
	defer r.isLeaving.Store(false)
	membership := r.group.GetStatus().Membership
	comparison, own, err := r.compareWithVoters(ctx, true)
	if err != nil {
		return err
	}
	// A comparison covers one set of voters, and a joint configuration needs a majority of two.
	if membership.IsJoint() || r.group.GetStatus().Membership.Generation != membership.Generation {
		return errors.New("the voters are changing")
	}
	if comparison.decideVerdict(*own) != verdictRefuted || !comparison.hasMajorityWithout(own.Replica) {
		return errors.New("no majority of the voters would remain")
	}
	cause := fmt.Errorf("%w, at index %d", ErrDiverged, own.Index)
	if own.HasWrongRows {
		cause = fmt.Errorf("%w: %w", cause, multiraft.ErrWrongRows)
	}
	return r.service.config.Host.QuarantineReplica(r.group.ID(), cause)
}

// compareWithVoters also returns this replica's digest at the same checkpoint. Below cluster.Version4 it compares the
// first page, so a larger state stays undecided until that version.
func (r *resolver) compareWithVoters(ctx context.Context, needsAllVoters bool) (Comparison, *Digest, error) {
	s, status := r.service, r.group.GetStatus()
	if status.Leader == 0 {
		return nil, nil, multiraft.ErrNotLeader
	}
	request := &compareRequest{Group: r.group.ID(), ComparesSums: s.config.Endpoint.GetClusterVersion() >= cluster.Version4}
	if !needsAllVoters {
		request.Receiver = status.ID
	}
	comparison, err := requestComparison(ctx, s.config.Endpoint, []cluster.NodeID{status.Leader.Node()}, request)
	answers := comparison.listAnswers()
	if len(answers) == 0 {
		return nil, nil, errors.Join(errors.New("no voter gave a digest"), err)
	}
	if own := comparison.findDigest(status.ID); own != nil && own.Error != "" {
		return nil, nil, errors.New(own.Error)
	} else if own != nil {
		return comparison, own, nil
	}
	own, err := request.getMethod().Call(ctx, s.config.Endpoint, status.ID.Node(), &checkpointRequest{Group: r.group.ID(), Replica: status.ID, Index: answers[0].Index})
	return comparison, own, err
}

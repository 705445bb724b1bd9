package scrub

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

// The resolver's pause doubles from minBackoff to maxBackoff while a mismatch remains. It is also at least
// pauseFactor times the duration of the round, up to minPassInterval, which bounds the cost of a large state.
const (
	minBackoff, maxBackoff = time.Second, time.Minute
	pauseFactor            = 50
)

// ErrDiverged is the cause with which a replica is quarantined.
var ErrDiverged = errors.New("the state differed from that of the majority")

// verdict is the result of comparing a replica's whole state with those of the other voters.
type verdict uint8

const (
	verdictUndecided verdict = iota
	verdictConfirmed
	verdictRefuted
)

// runResolver decides the mismatches of this node's replicas. No node discards the replica of another.
func (s *Service) runResolver(ctx context.Context) {
	for backoff := minBackoff; ; {
		startTime, nextBackoff := time.Now(), minBackoff
		for _, group := range s.config.Host.ListGroups() {
			if err := s.resolveMismatch(ctx, group); err != nil {
				s.config.Logger.Debug("a mismatch remains unresolved", "group", group.ID().String(), "error", err)
				async.Signal(s.mismatchAdded)
				nextBackoff = min(2*backoff, maxBackoff)
			}
		}
		backoff = nextBackoff
		async.Sleep(ctx, max(backoff, min(pauseFactor*time.Since(startTime), minPassInterval)))
		select {
		case <-ctx.Done():
		case <-s.mismatchAdded:
		}
		if ctx.Err() != nil {
			return
		}
	}
}

func (s *Service) resolveMismatch(ctx context.Context, group *multiraft.Group) error {
	mismatch, err := readMismatch(s.config.Metadata, group)
	if err != nil || mismatch.Replica == 0 {
		return err
	}
	total, err := s.compareWholeState(ctx, group)
	outcome := total.decideVerdict(mismatch.Replica)
	if outcome == verdictUndecided {
		if successor := total.chooseLeader(mismatch.Replica); successor != mismatch.Replica {
			group.TransferLeadership(successor)
		}
		return errors.Join(errors.New("no majority of the voters has equal states"), err)
	}
	if outcome == verdictRefuted {
		cause := fmt.Errorf("%w, first at index %d", ErrDiverged, mismatch.FirstIndex)
		if err := s.config.Host.QuarantineReplica(group.ID(), cause); err != nil {
			return err
		}
	}
	return s.updateMismatch(group, func(row mismatchRow) mismatchRow {
		if outcome == verdictConfirmed && row != mismatch {
			// Another comparison has found a new difference meanwhile.
			return row
		}
		return mismatchRow{}
	})
}

// compareWholeState requires the same majority on every page. A majority on one page is not enough: the leader
// may be wrong on another page, and the rebuilt replica would copy that and then outvote the only correct one.
func (s *Service) compareWholeState(ctx context.Context, group *multiraft.Group) (Comparison, error) {
	var total Comparison
	for {
		page, err := s.askLeaderToCompare(ctx, group, total.GetNext(), 0)
		if err != nil {
			return nil, err
		}
		total = total.appendPage(page)
		if outcome := total.decideVerdict(group.GetStatus().ID); outcome == verdictUndecided || len(total.GetNext()) == 0 {
			return total, nil
		}
	}
}

// chooseLeader returns the voter that should lead in place of suspect: one without a mismatch, which can serve,
// or else a witness, so that a rebuilt replica copies a state that the operator has kept.
func (c Comparison) chooseLeader(suspect cluster.ReplicaID) cluster.ReplicaID {
	witnesses := c.filter(Digest.isWitness)
	for _, digest := range witnesses {
		if !digest.hasMismatch() {
			return digest.Replica
		}
	}
	if len(witnesses) > 0 && witnesses.findDigest(suspect) == nil {
		return witnesses[0].Replica
	}
	return suspect
}

// appendPage returns page with hashes that also cover the pages of c, which is nil before the first.
func (c Comparison) appendPage(page Comparison) Comparison {
	if c == nil {
		return page
	}
	total := slices.Clone(page)
	answers := c.listAnswers()
	for index, digest := range page {
		if earlier := answers.findDigest(digest.Replica); earlier != nil {
			total[index].Hash = sha256.Sum256(slices.Concat(earlier.Hash[:], digest.Hash[:]))
		} else {
			total[index] = Digest{Replica: digest.Replica, Error: "the voter gave no digest of an earlier page"}
		}
	}
	return total
}

// decideVerdict compares replica with the majority. Unless all voters are equal, only witnesses count towards it.
func (c Comparison) decideVerdict(replica cluster.ReplicaID) verdict {
	answers := c.listAnswers()
	switch own := answers.findDigest(replica); {
	case own == nil:
	case c.countEqual(*own) == len(c) || c.hasWitnessMajority(*own):
		return verdictConfirmed
	case slices.ContainsFunc(answers, c.hasWitnessMajority):
		return verdictRefuted
	}
	return verdictUndecided
}

package scrub

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// A snapshot repeats every error in its sender's state. So its receiver compares itself with the voters before it
// counts as complete, and decides no mismatch until voters other than the sender have confirmed it.

const (
	// bootstrapIndex is the snapshot index of a replica that has built its state from the log alone.
	bootstrapIndex = 1
	// maxSnapshotCheckCount bounds the pages that a node compares at once for its snapshots.
	maxSnapshotCheckCount = 8
	// The pause between attempts doubles up to maxUncheckedBackoff while it delays completeness, and then up to maxBackoff.
	minUncheckedBackoff, maxUncheckedBackoff = 20 * time.Millisecond, 4 * time.Second
)

// snapshotStatus says how far the latest snapshot of a replica has been compared.
type snapshotStatus uint8

const (
	snapshotUnchecked snapshotStatus = iota
	// snapshotUncontradicted equals every voter that answered.
	snapshotUncontradicted
	// snapshotConfirmed also equals all voters, or a majority of witnesses.
	snapshotConfirmed
)

type snapshotRow struct {
	Replica cluster.ReplicaID `cbor:"1,keyasint,omitempty"`
	Index   uint64            `cbor:"2,keyasint,omitempty"`
	Status  snapshotStatus    `cbor:"3,keyasint,omitempty"`
}

func makeSnapshotKey(group *multiraft.Group) []byte {
	return metastore.SpaceMismatch.MakeGroupKey(group.ID(), 's')
}

// readSnapshotRow returns the row for the latest snapshot of the node's present replica.
func readSnapshotRow(reader pebble.Reader, group *multiraft.Group) (snapshotRow, error) {
	var stored snapshotRow
	_, rowErr := metastore.GetRow(reader, makeSnapshotKey(group), &stored)
	index, err := multiraft.GetSnapshotIndex(reader, group.ID())
	row := snapshotRow{Replica: group.GetStatus().ID, Index: index}
	if index == bootstrapIndex {
		row.Status = snapshotConfirmed
	} else if stored.Replica == row.Replica && stored.Index == index {
		row.Status = stored.Status
	}
	return row, errors.Join(err, rowErr)
}

// isSnapshotCheckRequired is false while a digest may lack the Index without which a learner cannot compare itself.
func isSnapshotCheckRequired(m *cluster.Map) bool {
	return m != nil && m.ClusterVersion >= cluster.Version3
}

// IsStateTrusted reports whether the replica has no mismatch and, from cluster.Version3 on, has compared its latest
// snapshot with the voters. It is false after a read error.
func IsStateTrusted(reader pebble.Reader, group *multiraft.Group, m *cluster.Map) bool {
	// A snapshot's check ends only after any mismatch that it found is recorded.
	row, rowErr := readSnapshotRow(reader, group)
	hasMismatch, err := HasMismatch(reader, group)
	return errors.Join(err, rowErr) == nil && !hasMismatch && (row.Status != snapshotUnchecked || !isSnapshotCheckRequired(m))
}

func (s *Service) runSnapshotChecks(ctx context.Context) {
	for m, changed := s.config.Maps.WatchMap(); !CanCompare(m); m, changed = s.config.Maps.WatchMap() {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
	s.config.Host.RunForEachGroup(ctx, s.followSnapshots)
}

func (s *Service) followSnapshots(ctx context.Context, group *multiraft.Group) {
	for backoff := minUncheckedBackoff; ctx.Err() == nil; {
		status, startTime := group.GetStatus(), time.Now()
		var retry <-chan time.Time
		row, err := readSnapshotRow(s.config.Metadata, group)
		if err == nil && row.Index > 0 && row.Status != snapshotConfirmed && status.Leader != 0 {
			err = s.checkSnapshot(ctx, group, row)
		}
		if err != nil {
			s.config.Logger.Debug("a snapshot remains unconfirmed", "group", group.ID().String(), "error", err)
			if row.Status == snapshotUnchecked {
				backoff = min(backoff, maxUncheckedBackoff)
			}
			retry, backoff = time.After(max(backoff, time.Since(startTime))), min(2*backoff, maxBackoff)
		}
		select {
		case <-ctx.Done():
		case <-retry:
		case <-status.Changed:
			backoff = minUncheckedBackoff
		}
	}
}

// checkSnapshot compares the replica's whole state and stores the status of row. It returns nil for snapshotConfirmed.
func (s *Service) checkSnapshot(ctx context.Context, group *multiraft.Group, row snapshotRow) (absenceErr error) {
	for start, isDone := []byte(nil), false; !isDone; isDone = len(start) == 0 {
		page, own, err := s.compareOwnPage(ctx, group, start)
		if err != nil {
			return err
		}
		answers := page.listAnswers()
		if len(page.ListSuspects()) > 0 || slices.ContainsFunc(answers, Digest.hasMismatch) {
			return errors.New("the voters have an unresolved mismatch")
		}
		isDecisive := len(answers) == len(page) || page.hasWitnessMajority(answers[0])
		if own.Hash != answers[0].Hash {
			// Only a replica that is no voter gets here. The leader adds it again.
			cause := fmt.Errorf("%w, after the snapshot at index %d", ErrDiverged, row.Index)
			if isDecisive {
				return errors.Join(cause, s.config.Host.QuarantineReplica(group.ID(), cause))
			}
			return cause
		}
		if start = page.GetNext(); !isDecisive {
			if absenceErr = errors.New("too few voters gave a digest"); row.Status == snapshotUncontradicted {
				return absenceErr
			}
		}
	}
	if row.Status = snapshotConfirmed; absenceErr != nil {
		row.Status = snapshotUncontradicted
	}
	return errors.Join(absenceErr, s.config.Metadata.Set(makeSnapshotKey(group), codec.Marshal(row), pebble.NoSync))
}

// compareOwnPage returns a comparison with at least one answer, and this replica's digest at the same checkpoint.
func (s *Service) compareOwnPage(ctx context.Context, group *multiraft.Group, start []byte) (Comparison, *Digest, error) {
	if err := s.snapshotChecks.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer s.snapshotChecks.Release(1)
	self := group.GetStatus().ID
	page, err := s.askLeaderToCompare(ctx, group, start, self)
	answers := page.listAnswers()
	if len(answers) == 0 {
		return nil, nil, errors.Join(errors.New("no voter gave a digest"), err)
	}
	if own := answers.findDigest(self); own != nil {
		return page, own, nil
	} else if own := page.findDigest(self); own != nil {
		return nil, nil, errors.New(own.Error)
	}
	own, err := s.handleDigest(ctx, 0, &checkpointRequest{Group: group.ID(), Replica: self, Index: answers[0].Index, Start: start})
	return page, own, err
}

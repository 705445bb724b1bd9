package replica

import (
	"context"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/scrub"
)

// A replica is complete up to a log index if its state is trusted (checkState), its backlog is exact
// (repair.Backlog.IsExact), and it lacks no body that was referenced up to that index. Report.IsComplete is that for
// a fresh ReadIndex, and Report.HasAllKnownBodies for what backfill has last counted.

// checkState clears report.IsComplete unless the state of group is trusted. It must follow the reads that set it.
func (s *Service) checkState(group *multiraft.Group, report *Report) {
	isTrusted := scrub.IsStateTrusted(s.config.Metadata, group)
	hasMismatch, err := scrub.HasMismatch(s.config.Metadata, group)
	report.HasWrongRows = group.GetStatus().HasWrongRows
	// A refuted replica stops before its mismatch is cleared.
	report.IsUntrusted = hasMismatch || err != nil || !isTrusted || s.config.Metadata.IsCorrupt() || group.Context().Err() != nil
	report.HasMismatch, report.IsComplete = hasMismatch, report.IsComplete && !report.IsUntrusted
}

// awaitsActivation reports whether the replica belongs to a published child and is not activated. It then has none of the references
// that it will get from its parent, so having their bodies proves nothing.
func (s *Service) awaitsActivation(group *multiraft.Group) bool {
	m := s.config.Control.GetMap()
	return m != nil && m.GetPlacement(group.ID()).GetSplitPhase() != 0 && m.GetPlacement(group.ID()).IsServing() && !getShardState(group).Split.HasRange()
}

// HasAllKnownBodies is IsComplete without the bodies in flight and the entries that the replica has not applied.
// It needs no quorum.
func (r *Report) HasAllKnownBodies() bool {
	// Below cluster.Version4, IsUntrusted is not sent.
	return r.IsComplete || !r.IsUntrusted && !r.HasMismatch && !r.LacksRange && r.Backlog.IsExact() && r.Backlog.BodyCount == 0
}

// IsCompleteVoter asks node whether it has a complete voter of the shard. No answer counts as false.
func IsCompleteVoter(ctx context.Context, endpoint *peer.Endpoint, node cluster.NodeID, shard cluster.GroupID) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*reportTimeout)
	defer cancel()
	report, err := GetReport.Call(ctx, endpoint, node, &ReportRequest{Shard: shard})
	return err == nil && report.IsComplete && report.Membership.IsVoter(report.ID)
}

// completenessCheck holds the log indexes up to which a leader requires bodies for its next membership step.
//
// Each index is read after the leader has applied the current membership. A later reference needs receipts from a
// quorum of that membership, so its body does not depend on a retiring member.
type completenessCheck struct {
	generation      uint32
	requiredIndexes map[cluster.ReplicaID]uint64
}

// setGeneration discards the indexes of another membership.
func (c *completenessCheck) setGeneration(generation uint32) {
	if c.generation != generation {
		*c = completenessCheck{generation: generation, requiredIndexes: map[cluster.ReplicaID]uint64{}}
	}
}

// checkReports takes the report of each of replicas, and reports whether all are complete in the current membership.
// A replica that was silent or not current gets a new index with its next report.
func (c *completenessCheck) checkReports(reports []Report, replicas []cluster.ReplicaID) bool {
	areComplete := true
	for index, report := range reports {
		c.requiredIndexes[replicas[index]] = report.RequiredIndex
		areComplete = areComplete && report.IsComplete && report.Membership.Generation == c.generation
	}
	return areComplete
}

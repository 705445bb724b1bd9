package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/intents"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/repair/inspection"
)

const (
	// reportTimeout bounds the ReadIndex and the wait for bodies in flight of one report.
	reportTimeout = time.Second
	// A node starts the reports of its replicas in batches, so that they do not occupy all its processors.
	// The batches are reportBatchInterval apart, or less if the last would start after maxReportDelay.
	reportBatchSize     = 32
	reportBatchInterval = 5 * time.Millisecond
	maxReportDelay      = reportTimeout / 4
)

// Peer methods that operator commands and membership changes call.
var (
	// GetReport reports on the node's replica of one group. Report.ID is zero if there is none.
	GetReport = peer.Method[ReportRequest, Report]{Name: "replica.report", Class: transport.ClassMetadata}
	// VerifyChunks inspects one page of a replica's chunks after ReadIndex; without a leader, of its local state.
	VerifyChunks = peer.Method[inspection.Request, inspection.Result]{Name: "replica.verify", Class: transport.ClassMetadata}
)

// ReportRequest is the argument of GetReport.
type ReportRequest struct {
	Shard cluster.GroupID `cbor:"1,keyasint,omitempty"`
	// RequiredIndex is zero, or that of an earlier Report. A caller that waits for IsComplete repeats it, because under
	// write load a replica may always lack the newest body.
	RequiredIndex uint64 `cbor:"2,keyasint,omitempty"`
	// Leader, unless nil, is the caller. A replica that has applied its index in its term needs no ReadIndex.
	// The caller must confirm its leadership before a decision takes effect: by a commit, or by the reports of a quorum.
	Leader *multiraft.ReplicaTerm `cbor:"190,keyasint,omitzero" since:"5"`
}

// Report describes one replica of a shard or of the control group.
type Report struct {
	Group      cluster.GroupID    `cbor:"1,keyasint,omitempty"`
	ID         cluster.ReplicaID  `cbor:"2,keyasint,omitempty"`
	Leader     cluster.ReplicaID  `cbor:"3,keyasint,omitempty"`
	Membership cluster.Membership `cbor:"4,keyasint"`
	// LastEntry is the end of the replica's log, which ranks survivors.
	LastEntry    multiraft.EntryID `cbor:"5,keyasint"`
	AppliedIndex uint64            `cbor:"6,keyasint,omitempty"`
	// IsCurrent means that the replica has applied past a fresh ReadIndex, so its group has a quorum.
	IsCurrent bool `cbor:"7,keyasint,omitempty"`
	// IsComplete means that the replica is current, has a trusted state, and has every body up to RequiredIndex. See completeness.go.
	IsComplete bool `cbor:"8,keyasint,omitempty"`
	// RequiredIndex is that of the request, or else covers every write that was acknowledged before the request.
	// It is zero unless the replica is current, and for the control group.
	RequiredIndex uint64 `cbor:"80,keyasint,omitempty"`
	// AwaitedNodes are the voters without whose answer the start-up check cannot finish.
	AwaitedNodes []cluster.NodeID `cbor:"9,keyasint,omitempty"`
	Backlog      repair.Backlog   `cbor:"10,keyasint"`
	ObjectCount  int64            `cbor:"11,keyasint,omitempty"`
	ChunkCount   int64            `cbor:"12,keyasint,omitempty"`
	ByteCount    int64            `cbor:"13,keyasint,omitempty"`
	// CanLead is false while the node is stopping or slow, or its metadata disk is stalled or full.
	CanLead bool `cbor:"14,keyasint,omitempty"`
	// IsRolledBack means that the replica has forgotten writes, and grants no vote until a leader has caught it up.
	IsRolledBack bool `cbor:"20,keyasint,omitempty"`
	// IsUntrusted means that the replica's rows may be wrong, or that it has stopped. Its backlog then proves nothing.
	IsUntrusted bool `cbor:"130,keyasint,omitempty" since:"4"`
	// IsDiverged means that the group has stopped, because its members have different histories.
	IsDiverged bool `cbor:"22,keyasint,omitempty"`
	// IsRecoverySource means that an unfinished recovery has selected the history of this diverged replica.
	IsRecoverySource bool `cbor:"29,keyasint,omitempty"`
	// IsOutdated means that this replica has stopped the control group, because a node's map was ahead of it.
	IsOutdated bool `cbor:"28,keyasint,omitempty"`
	// HasMismatch means that the replica's state differs from another voter's or, with HasWrongRows, from its digest.
	// The replica is then not complete.
	HasMismatch  bool `cbor:"21,keyasint,omitempty"`
	HasWrongRows bool `cbor:"140,keyasint,omitempty" since:"4"`
	// TruncatedIndex is that of multiraft.Group.GetTruncatedIndex. It is zero unless HasWrongRows is set.
	TruncatedIndex uint64 `cbor:"141,keyasint,omitempty" since:"4"`
	// LogOutline is empty if LastEntry is zero.
	LogOutline multiraft.LogOutline `cbor:"70,keyasint,omitempty"`
	// IsStopping and IsLogStalled describe the node.
	IsStopping   bool `cbor:"71,keyasint,omitempty"`
	IsLogStalled bool `cbor:"72,keyasint,omitempty"`
	// LacksRange means that the shard is a published child that a recovery has left without its rows. The replica is then not complete.
	LacksRange bool `cbor:"245,keyasint,omitempty" since:"5"`
	// Stall is zero unless the replica leads.
	Stall Stall `cbor:"197,keyasint,omitzero" since:"5"`
	// Undecided, unless nil, is an intent that this leader has failed to decide.
	Undecided *intents.UndecidedWrite `cbor:"40,keyasint,omitzero"`
}

// GetReplicaReports reports on every replica of this node. It takes at most reportTimeout.
// requiredIndexes has the ReportRequest.RequiredIndex of some groups.
// It fails as soon as callerCtx ends, so that the reports of abandoned requests do not accumulate on a saturated node.
func (s *Service) GetReplicaReports(callerCtx context.Context, requiredIndexes map[cluster.GroupID]uint64) ([]Report, error) {
	ctx, cancel := context.WithTimeout(callerCtx, reportTimeout)
	defer cancel()
	groups := s.config.Host.ListGroups()
	readIndexes, reports := s.config.Host.ReadIndexes(ctx, groups), make([]Report, len(groups))
	var calls sync.WaitGroup
	var workers async.Queue
	defer workers.Close()
	calls.Add(len(groups))
	startTime, interval := time.Now(), min(reportBatchInterval, maxReportDelay/time.Duration(len(groups)/reportBatchSize+1))
	for index, group := range groups {
		if index > 0 && index%reportBatchSize == 0 {
			async.Sleep(ctx, time.Until(startTime.Add(time.Duration(index/reportBatchSize)*interval)))
		}
		workers.Go(func() {
			defer calls.Done()
			if callerCtx.Err() == nil {
				reports[index] = s.buildReport(ctx, group, &ReportRequest{RequiredIndex: requiredIndexes[group.ID()]}, readIndexes[index])
			}
		})
	}
	calls.Wait()
	return reports, callerCtx.Err()
}

// GetReplicaUsages returns the size and the backlog of each replica that knows which bodies it lacks. It asks no peer.
// Each body counts with overheadBytesPerBody.
func (s *Service) GetReplicaUsages(overheadBytesPerBody int64) map[cluster.GroupID]placement.ReplicaUsage {
	usages := map[cluster.GroupID]placement.ReplicaUsage{}
	for _, group := range s.config.Host.ListGroups() {
		if state := getShardState(group); state.ChunkBytes > 0 || state.ObjectCount > 0 {
			if backlog := s.config.Repair.GetBacklog(group); !backlog.IsScanRequired {
				usage := placement.ReplicaUsage{
					ByteCount:      state.ChunkBytes + state.ChunkCount*overheadBytesPerBody,
					MissingBytes:   backlog.ByteCount + backlog.BodyCount*overheadBytesPerBody,
					IsStalled:      backlog.StallReason != "" || backlog.UnavailableCount > 0,
					ReferenceCount: max(state.ChunkCount, state.ObjectCount),
					LastPosition:   state.Split.Range.Last, HasForeignRows: state.Split.HasForeignRows(),
				}
				if usage.HasForeignRows && state.Split.HasRange() {
					// Both sides count the bodies that they share, and the node would seem to be full.
					usage.ByteCount, usage.MissingBytes = usage.ByteCount/2, usage.MissingBytes/2
				}
				usages[group.ID()] = usage
			}
		}
	}
	return usages
}

func (s *Service) handleGetReport(ctx context.Context, _ cluster.NodeID, request *ReportRequest) (*Report, error) {
	group := s.config.Host.GetGroup(request.Shard)
	if group == nil {
		return &Report{Group: request.Shard}, nil
	}
	report := s.buildReport(ctx, group, request, 0)
	if m := s.config.Control.GetMap(); report.IsComplete && m != nil && m.GetPlacement(request.Shard).IsUnfinishedChild() {
		// After this report the parent releases the bodies, so their links must survive a power loss (I7).
		return &report, s.config.Metadata.Sync()
	}
	return &report, nil
}

// buildReport takes the group's result of multiraft.Host.ReadIndexes, or zero.
func (s *Service) buildReport(ctx context.Context, group *multiraft.Group, request *ReportRequest, readIndex uint64) Report {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// This precedes the ReadIndex, which then covers the rows that come with the range.
	lacksRange := s.awaitsActivation(group)
	// lastEntry and truncatedIndex stay zero if the replica does not answer in time.
	var lastEntry multiraft.EntryID
	outline, err := group.GetLogOutline(ctx)
	if err == nil {
		lastEntry = outline.GetLast()
	}
	var truncatedIndex uint64
	if group.GetStatus().HasWrongRows {
		truncatedIndex, _ = group.GetTruncatedIndex(ctx)
	}
	if readIndex == 0 && err == nil && request.Leader != nil && group.HasApplied(*request.Leader) {
		readIndex = request.Leader.Index
	}
	if readIndex == 0 {
		readIndex, err = readIndexAcrossElection(ctx, group)
	}
	report := Report{
		Group: group.ID(), LastEntry: lastEntry, LogOutline: outline, TruncatedIndex: truncatedIndex, IsCurrent: err == nil, IsComplete: err == nil,
		CanLead: !s.isStopping.Load() && !s.config.Host.IsDiskStalled() && s.config.Space.HasSpace() && !s.config.Endpoint.IsSlow(s.config.Endpoint.Node()),
	}
	if group.ID() != cluster.ControlGroup {
		if err == nil {
			readIndex, err = intents.GetTable(group).ExtendReadIndex(ctx, readIndex)
		}
		if err == nil && !lacksRange {
			report.RequiredIndex = readIndex
			// A stalled backfill will not fetch the newer bodies either.
			if request.RequiredIndex > 0 && s.config.Repair.GetBacklog(group).StallReason == "" {
				report.RequiredIndex = min(request.RequiredIndex, readIndex)
			}
		}
		// A replica that has just caught up on the activation is only incomplete.
		report.LacksRange = lacksRange && s.awaitsActivation(group)
		report.IsComplete = err == nil && !lacksRange && s.config.Repair.HasAllBodies(ctx, group, report.RequiredIndex)
		if write := intents.GetTable(group).GetUndecided(); write != nil && err != nil && group.GetStatus().IsLeader {
			report.Undecided = write
		}
		report.Backlog = s.config.Repair.GetBacklog(group)
	}
	s.checkState(group, &report)
	report.Stall = s.findStall(group)
	report.IsStopping, report.IsLogStalled = s.isStopping.Load(), s.config.Host.IsDiskStalled()
	status, state := group.GetStatus(), getShardState(group)
	report.ID, report.Leader, report.Membership = status.ID, status.Leader, status.Membership
	report.AppliedIndex, report.AwaitedNodes, report.IsRolledBack = status.AppliedIndex, status.AwaitedNodes, status.State.IsRolledBack()
	report.IsDiverged, report.IsRecoverySource, report.IsOutdated = status.State.IsDiverged(), status.State.IsRecoverySource(), status.State.IsOutdated()
	report.ObjectCount, report.ChunkCount, report.ByteCount = state.ObjectCount, state.ChunkCount, state.ChunkBytes
	return report
}

// readIndexAcrossElection waits for the end of an election that precedes or interrupts the read, as clients' requests do.
// It fails immediately on a replica that has known no leader for reportTimeout.
func readIndexAcrossElection(ctx context.Context, group *multiraft.Group) (uint64, error) {
	waitForElection(ctx, group, reportTimeout)
	for hadLeader := group.GetStatus().Leader != 0; ; {
		index, err := group.ReadIndex(ctx)
		if !hadLeader || !errors.Is(err, multiraft.ErrNotLeader) || !async.Sleep(ctx, minStepInterval) {
			return index, err
		}
		waitForElection(ctx, group, reportTimeout)
	}
}

// fetchReports returns the report of each replica. That of one which does not answer as that replica is zero.
// requiredIndexes has the ReportRequest.RequiredIndex of some replicas.
// The caller leads group, and must confirm that as ReportRequest.Leader describes.
func (s *Service) fetchReports(ctx context.Context, group *multiraft.Group, replicas []cluster.ReplicaID, requiredIndexes map[cluster.ReplicaID]uint64) []Report {
	ctx, cancel := context.WithTimeout(ctx, 2*reportTimeout)
	defer cancel()
	var leader *multiraft.ReplicaTerm
	// Before a member leaves, the replicas' later indexes also cover the uploads that were running at the last change.
	if membership := group.GetStatus().Membership; len(membership.Learners)+len(membership.Retiring) == 0 {
		leader = group.GetLeaderTerm()
	}
	return async.Map(replicas, func(replica cluster.ReplicaID) Report {
		report, err := GetReport.Call(ctx, s.config.Endpoint, replica.Node(), &ReportRequest{Shard: group.ID(), RequiredIndex: requiredIndexes[replica], Leader: leader})
		if err != nil || report.ID != replica {
			return Report{}
		}
		report.CanLead = report.CanLead && !s.config.Endpoint.IsSlow(replica.Node())
		return *report
	})
}

func (s *Service) handleVerifyChunks(ctx context.Context, _ cluster.NodeID, request *inspection.Request) (*inspection.Result, error) {
	group, _ := s.getShard(request.Shard)
	if group == nil {
		return nil, fmt.Errorf("node has no initialized replica of shard %s", request.Shard)
	}
	readCtx, cancel := context.WithTimeout(ctx, reportTimeout)
	// Without a quorum, the local references can still be inspected.
	if readIndex, err := group.ReadIndex(readCtx); err == nil {
		_, _ = intents.GetTable(group).ExtendReadIndex(readCtx, readIndex)
	}
	cancel()
	initial := group.GetStatus()
	result, err := s.config.Repair.Inspector.Inspect(ctx, request)
	if err == nil {
		result.IsNonVoter = !initial.Membership.IsVoter(initial.ID) || !group.GetStatus().Membership.IsVoter(initial.ID)
	}
	if group.Context().Err() != nil {
		return nil, fmt.Errorf("inspect shard %s: %w", request.Shard, multiraft.ErrStopped)
	}
	return result, err
}

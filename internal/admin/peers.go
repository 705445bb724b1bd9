package admin

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/history"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/scrub"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

// The parts of operations that run on the node concerned.
var (
	trafficMethod     = peer.Method[peer.Empty, history.Counters]{Name: "admin.traffic", Class: transport.ClassMetadata}
	skipMethod        = peer.Method[skipRequest, adminapi.SkipResult]{Name: "admin.skip", Class: transport.ClassMetadata}
	drainDiskMethod   = peer.Method[adminapi.DiskRequest, peer.Empty]{Name: "admin.drain-disk", Class: transport.ClassMetadata}
	checkCopiesMethod = peer.Method[checkRequest, []adminapi.CopyState]{Name: "admin.check-copies", Class: transport.ClassMetadata}
	// probeLinksMethod returns the nodes of its request with a failed link. It needs cluster.Version5.
	probeLinksMethod = peer.Method[[]cluster.NodeID, []cluster.NodeID]{Name: "admin.probe-links", Class: transport.ClassMetadata}
)

var errStoresNothing = errors.New("node is gateway-only and stores nothing")

type skipRequest struct {
	Node cluster.NodeID `cbor:"1,keyasint,omitempty"`
}

type checkRequest struct {
	Shard  cluster.GroupID `cbor:"1,keyasint,omitempty"`
	Chunks []chunk.ID      `cbor:"2,keyasint,omitempty"`
	// AcceptsUnreadable is always set, because a node of cluster version 3 reads it.
	AcceptsUnreadable bool `cbor:"3,keyasint,omitempty"`
}

func (s *Server) registerPeerMethods() {
	endpoint := s.config.Endpoint
	observer.ReportMethod.Handle(endpoint, s.handleReport)
	trafficMethod.Handle(endpoint, s.handleTraffic)
	historyMethod.Handle(endpoint, s.handleHistory)
	usageMethod.Handle(endpoint, s.handleUsage)
	importMethod.Handle(endpoint, s.handleImport)
	skipMethod.Handle(endpoint, s.handleSkip)
	drainDiskMethod.Handle(endpoint, s.handleDrainDisk)
	checkCopiesMethod.Handle(endpoint, s.handleCheckCopies)
	probeLinksMethod.Handle(endpoint, s.handleProbeLinks)
}

func (s *Server) handleProbeLinks(ctx context.Context, _ cluster.NodeID, nodes *[]cluster.NodeID) (*[]cluster.NodeID, error) {
	return new(s.config.Control.GetLinks().FindFailedNow(ctx, *nodes)), nil
}

func (s *Server) listLocalGroups() []*multiraft.Group {
	if s.config.Host == nil {
		return nil
	}
	return s.config.Host.ListGroups()
}

func (s *Server) handleReport(ctx context.Context, _ cluster.NodeID, request *observer.ReportRequest) (*health.NodeReport, error) {
	report := &health.NodeReport{Release: s.release, SlowNodes: s.config.Endpoint.ListSlowNodes(), Duplicates: s.config.Endpoint.ListDuplicates()}
	defer func() { report.ClockUnixMilli = s.config.Clock.Now().UnixMilli() }()
	if m := s.config.Control.GetMap(); m != nil {
		report.MapVersion, report.ForeignNodes = m.Version, s.config.Endpoint.ListForeignNodes()
		report.FailedLinks = s.config.Control.GetLinks().ListFailed()
		report.IsExcluded = s.config.Control.GetExclusion() != nil
	}
	report.MetadataEncryption = s.config.MetadataEncryption
	if s.config.AuditLog != nil {
		report.RecentAuditDropCount = s.config.AuditLog.CountRecentDrops()
	}
	space := s.config.Space.GetStatus()
	report.MetadataVolume = &adminapi.MetadataVolume{
		Level: space.Level.String(), CapacityBytes: space.CapacityBytes, FreeBytes: space.FreeBytes, BallastBytes: space.BallastBytes,
	}
	if s.config.Bodies == nil {
		return report, nil
	}
	report.Usage, report.IsMetadataDiskHung = s.config.Control.GetUsage(), s.config.Host.IsDiskHung()
	report.IsStopping = s.config.Replicas.IsStopping()
	// A failed read starts a salvage, after which the value differs in any case.
	report.LatestSalvage, _ = scrub.GetLatestSalvage(s.config.Metadata)
	var slots sync.WaitGroup
	slots.Go(func() { report.Slots = s.config.Holder.BuildReports(ctx) })
	var err error
	report.Replicas, err = s.config.Replicas.GetReplicaReports(ctx, request.RequiredIndexes)
	report.Repair = s.config.Repair.GetStatus()
	if slots.Wait(); err != nil {
		return nil, err
	}
	if report.CodedShards, err = s.config.Encoder.BuildReports(); err != nil {
		return nil, err
	}
	if spaces, err := s.config.Bodies.ListSpaces(); err == nil {
		for _, space := range spaces {
			report.BodyShards = append(report.BodyShards, space.GetShard())
		}
	}
	report.UnprovenLogs = s.unproven.ListKeptLogs()
	if names, err := s.config.Host.ListQuarantineFiles(); err == nil {
		report.QuarantineFileCount = len(names)
		for _, name := range names {
			if strings.HasPrefix(name, multiraft.IntactFilePrefix) {
				report.IntactFileCount++
			}
		}
	}
	for _, disk := range s.config.Bodies.ListDisks() {
		report.Disks = append(report.Disks, adminapi.DiskStatus{
			Directory: disk.Directory, State: string(disk.State), IsInService: disk.State != chunkstore.DiskFailed, Error: disk.Error,
			CapacityBytes: disk.CapacityBytes, FreeBytes: disk.FreeBytes, UsedBytes: disk.UsedBytes, IsStalled: disk.IsStalled,
			FileSystemID: s.config.BootID + ":" + strconv.FormatUint(disk.DeviceNumber, 16),
			LiveBytes:    disk.LiveBytes, BodyCount: disk.BodyCount, ReservedBytes: disk.ReservedBytes, WriteDuration: disk.WriteDuration,
			LacksInodes: disk.InodeCount > 0 && disk.FreeInodeCount == 0, BadCopyCount: disk.BadCopyCount, QuarantinedCount: disk.QuarantinedCount,
		})
	}
	return report, nil
}

// handleSkip affects only the replicas that are waiting now, so it cannot weaken the check of any other.
func (s *Server) handleSkip(_ context.Context, _ cluster.NodeID, request *skipRequest) (*adminapi.SkipResult, error) {
	result := &adminapi.SkipResult{}
	for _, group := range s.listLocalGroups() {
		if slices.Contains(group.GetStatus().AwaitedNodes, request.Node) {
			group.SkipVoter(request.Node)
			result.ReplicaCount++
		}
	}
	return result, nil
}

func (s *Server) handleDrainDisk(ctx context.Context, _ cluster.NodeID, request *adminapi.DiskRequest) (*peer.Empty, error) {
	if s.config.Bodies == nil {
		return nil, errStoresNothing
	}
	if request.IsCanceled {
		return &peer.Empty{}, s.config.Bodies.CancelDrain(request.Directory)
	}
	return &peer.Empty{}, s.config.Bodies.DrainDisk(ctx, request.Directory)
}

func (s *Server) handleCheckCopies(ctx context.Context, _ cluster.NodeID, request *checkRequest) (*[]adminapi.CopyState, error) {
	if s.config.Bodies == nil {
		return nil, errStoresNothing
	}
	states := make([]adminapi.CopyState, len(request.Chunks))
	for index, id := range request.Chunks {
		switch err := s.config.Repair.GetStore().GetShard(request.Shard).VerifyBody(ctx, id); {
		case err == nil:
			states[index] = adminapi.CopyGood
		case errors.Is(err, chunk.ErrUnreadable):
			states[index] = adminapi.CopyUnreadable
		case !chunkstore.IsAbsentOrCorrupt(err):
			states[index] = adminapi.CopyUnknown
		case errors.Is(err, chunk.ErrCorrupt):
			states[index] = adminapi.CopyCorrupt
		default:
			states[index] = adminapi.CopyMissing
		}
	}
	return &states, nil
}

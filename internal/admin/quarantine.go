package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/peer"
	"github.com/kavrel/kavrel/internal/shard"
	"github.com/kavrel/kavrel/internal/transport"
)

var (
	listQuarantinedMethod = peer.Method[peer.Empty, []multiraft.QuarantinedReplica]{Name: "admin.list-quarantined", Class: transport.ClassMetadata}
	quarantineMethod      = peer.Method[forceRequest, peer.Empty]{Name: "admin.quarantine", Class: transport.ClassMetadata}
)

// fetchQuarantinedReplicas asks the nodes that answered in o. Before cluster version 2, a recovery cannot use any.
func (s *Server) fetchQuarantinedReplicas(ctx context.Context, o *health.Observation) (replicas []multiraft.QuarantinedReplica, err error) {
	if o.Map.ClusterVersion < cluster.Version2 {
		return nil, nil
	}
	lists, failures := callNodes(ctx, s, o.Map, slices.Collect(maps.Keys(o.Reports)), limitCalls(ctx, recoveryReportTimeout,
		func(ctx context.Context, node cluster.NodeID) (*[]multiraft.QuarantinedReplica, error) {
			return listQuarantinedMethod.Call(ctx, s.config.Endpoint, node, &peer.Empty{})
		}))
	for node, err := range failures {
		return nil, fmt.Errorf("list the quarantined replicas of %s (repeat the command, or pass --ignore-quarantined): %w", health.GetNodeName(o.Map, node), err)
	}
	for _, list := range lists {
		replicas = append(replicas, *list...)
	}
	return replicas, nil
}

func (s *Server) handleListQuarantined(context.Context, cluster.NodeID, *peer.Empty) (*[]multiraft.QuarantinedReplica, error) {
	if s.config.Host == nil {
		return &[]multiraft.QuarantinedReplica{}, nil
	}
	replicas, err := s.config.Host.ListQuarantinedReplicas()
	return &replicas, err
}

func (s *Server) handleQuarantine(_ context.Context, _ cluster.NodeID, request *forceRequest) (*peer.Empty, error) {
	if s.config.Host == nil {
		return nil, errStoresNothing
	}
	return &peer.Empty{}, s.config.Host.QuarantineReplica(request.Group, errors.New("a recovery chose a quarantined replica with a longer log"))
}

// restoreQuarantinedReplica starts a group from request.Source, with membership.
func (s *Server) restoreQuarantinedReplica(ctx context.Context, request *forceRequest, membership cluster.Membership) error {
	repairState := func(*metastore.Store, cluster.GroupID) error { return nil }
	if request.Group != cluster.ControlGroup {
		// A missing row makes a live body look like an orphan.
		if err := s.config.Control.SetOrphanDeletion(ctx, request.Group, true); err != nil {
			return fmt.Errorf("suspend orphan deletion: %w", err)
		}
		membership.PlacementVersion, repairState = s.config.Control.GetMap().GetPlacement(request.Group).Version, shard.RebuildDerivedRows
	}
	// The survivors will be destroyed as former members, and may have the only copy of a row that the source lacks.
	for _, survivor := range request.Survivors {
		if _, err := quarantineMethod.Call(ctx, s.config.Endpoint, survivor.Node(), &forceRequest{Group: request.Group}); err != nil {
			return fmt.Errorf("quarantine replica %s: %w", survivor, err)
		}
	}
	return s.config.Host.RestoreQuarantinedReplica(ctx, request.Source, membership, repairState)
}

// ResumeOrphanDeletion lets the shards delete bodies without a reference again, after Recover has suspended that.
func (s *Server) ResumeOrphanDeletion(ctx context.Context, request *adminapi.ShardsRequest) (*adminapi.Empty, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	if len(request.Shards) == 0 || int(slices.Max(request.Shards)) >= len(m.Shards) {
		return nil, newBadRequest("shards is %v, expected one or more numbers from 0 to %d", request.Shards, len(m.Shards)-1)
	}
	for _, number := range request.Shards {
		if err := s.config.Control.SetOrphanDeletion(ctx, cluster.GroupID(number), false); err != nil {
			return nil, err
		}
	}
	return &adminapi.Empty{}, nil
}

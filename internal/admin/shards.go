package admin

import (
	"context"
	"fmt"
	"math"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ListShards returns the shards that serve a range, by ID.
func (s *Server) ListShards(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.Shard, error) {
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	latestSplits := map[cluster.GroupID]*adminapi.Split{}
	for index, placement := range o.Map.Shards {
		if placement.GetSplitPhase() == cluster.SplitFinished {
			delete(latestSplits, placement.Split.Parent)
		} else if placement.Split != nil {
			latestSplits[placement.Split.Parent] = describeSplit(o.Map, cluster.GroupID(index))
		}
	}
	shards := []adminapi.Shard{}
	for _, group := range o.ListGroups()[1:] {
		served, status, report := o.Map.GetRange(group.ID), group.BuildStatus(), group.GetNewestReport()
		row := adminapi.Shard{
			ID: uint32(group.ID), FirstPosition: fmt.Sprintf("%016x", served.First), LastPosition: fmt.Sprintf("%016x", served.Last),
			Share: math.Ldexp(float64(served.Last-served.First), -64), Health: status.Health, Leader: status.Leader,
			ObjectCount: report.ObjectCount, Bytes: report.ByteCount, Split: latestSplits[group.ID],
		}
		if split := group.Placement.Split; split != nil {
			row.Parent = new(uint32(split.Parent))
		}
		for _, node := range group.Placement.Nodes {
			row.Nodes = append(row.Nodes, health.GetNodeName(o.Map, node))
		}
		shards = append(shards, row)
	}
	return &shards, nil
}

// SplitShard requests the split of a shard, which its leader then finishes or abandons.
func (s *Server) SplitShard(ctx context.Context, request *adminapi.ShardRequest) (*adminapi.Split, error) {
	child, err := s.config.Control.RequestSplit(ctx, cluster.GroupID(request.Shard))
	if err != nil {
		return nil, err
	}
	return describeSplit(s.config.Control.GetMap(), child), nil
}

// GetSplit describes the split whose child the request names.
func (s *Server) GetSplit(ctx context.Context, request *adminapi.ShardRequest) (*adminapi.Split, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	if m.GetPlacement(cluster.GroupID(request.Shard)).GetSplitPhase() == 0 {
		return nil, newBadRequest("no split has created shard %d", request.Shard)
	}
	return describeSplit(m, cluster.GroupID(request.Shard)), nil
}

func describeSplit(m *cluster.Map, child cluster.GroupID) *adminapi.Split {
	split := m.Shards[child].Split
	return &adminapi.Split{Parent: uint32(split.Parent), Child: uint32(child), Phase: split.Phase.String(), AbandonReason: split.AbandonReason}
}

package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/eraser"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const erasurePollTimeout = 5 * time.Second

// StartErasure makes every storage node erase the versions that are deleted by now. A node continues while PollErasure is called.
func (s *Server) StartErasure(ctx context.Context, request *adminapi.EraseRequest) (*adminapi.Erasure, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, bucket := range m.Buckets {
		if bucket.Replication != nil && !request.IsThisSiteOnly {
			return nil, newBadRequest("bucket %s is replicated, and its second site keeps deleted versions; run this command with --this-site-only at each site", bucket.Name)
		}
	}
	return s.PollErasure(ctx, &adminapi.Erasure{ID: rand.Text()})
}

// PollErasure confirms an erasure after two rounds, because a node may receive a snapshot after its answer, from one that has yet to answer.
func (s *Server) PollErasure(ctx context.Context, request *adminapi.Erasure) (*adminapi.Erasure, error) {
	erasure := &adminapi.Erasure{ID: request.ID}
	for range 2 {
		m, err := s.config.Control.SyncMap(ctx)
		if err != nil {
			return nil, err
		} else if m.ClusterVersion < cluster.Version5 {
			return nil, newBadRequest("an erasure requires cluster version %d", cluster.Version5)
		}
		nodes := slices.DeleteFunc(slices.Collect(maps.Values(m.Nodes)), func(node *cluster.Node) bool { return node.IsGatewayOnly || node.State == cluster.NodeGone })
		slices.SortFunc(nodes, func(a, b *cluster.Node) int { return cmp.Compare(a.Name, b.Name) })
		erasure.NodeCount = len(nodes)
		// A split copies rows into a shard that the running jobs do not know, so new jobs start after it.
		if index := slices.IndexFunc(m.Shards, (*cluster.Placement).IsUnfinishedChild); index >= 0 {
			erasure.Obstacles = []adminapi.ErasureObstacle{{Node: health.GetNodeName(m, m.Shards[index].Nodes[0]), Reason: "a shard is being split"}}
			return erasure, nil
		}
		jobID := fmt.Sprint(request.ID, "/", len(m.Shards))
		for index, reason := range async.Map(nodes, func(node *cluster.Node) string { return s.findErasureObstacle(ctx, node.ID, jobID) }) {
			if reason != "" {
				erasure.Obstacles = append(erasure.Obstacles, adminapi.ErasureObstacle{Node: nodes[index].Name, Reason: reason})
			}
		}
		if len(erasure.Obstacles) > 0 {
			return erasure, nil
		}
	}
	erasure.IsConfirmed = true
	return erasure, nil
}

func (s *Server) findErasureObstacle(ctx context.Context, node cluster.NodeID, jobID string) string {
	ctx, cancel := context.WithTimeout(ctx, erasurePollTimeout)
	defer cancel()
	progress, err := eraser.Poll.Call(ctx, s.config.Endpoint, node, &eraser.Request{JobID: jobID})
	if err != nil {
		return "no answer: " + err.Error()
	}
	return progress.Obstacle
}

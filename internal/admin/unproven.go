package admin

import (
	"context"
	"fmt"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/admin/unproven"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
)

// ListUnprovenLogs returns the logs with writes that their shards may lack, on the nodes that answer.
func (s *Server) ListUnprovenLogs(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.UnprovenLog, error) {
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	return new(o.ListUnprovenLogs()), checkUnprovenVersion(o.Map)
}

// ListUnprovenWrites returns a page of the writes of one log that its shard lacks.
func (s *Server) ListUnprovenWrites(ctx context.Context, request *adminapi.UnprovenRequest) (*adminapi.UnprovenWrites, error) {
	return callLogHolder(ctx, s, request.Log.Node, unproven.ListWritesMethod, request)
}

// DiscardUnprovenLog deletes one log, after which its node deletes the bodies that the shard does not need there.
func (s *Server) DiscardUnprovenLog(ctx context.Context, log *adminapi.UnprovenLog) (*adminapi.Empty, error) {
	return callLogHolder(ctx, s, log.Node, unproven.DiscardMethod, log)
}

func checkUnprovenVersion(m *cluster.Map) error {
	if m.ClusterVersion < cluster.Version4 {
		return newBadRequest("the cluster version is %d, and nodes report unproven entries from version %d on; finish the upgrade", m.ClusterVersion, cluster.Version4)
	}
	return nil
}

func callLogHolder[Request, Response any](ctx context.Context, s *Server, nodeName string, method peer.Method[Request, Response], request *Request) (*Response, error) {
	m, _, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkUnprovenVersion(m); err != nil {
		return nil, err
	}
	node, err := findNode(m, nodeName)
	if err != nil {
		return nil, err
	}
	response, err := method.Call(ctx, s.config.Endpoint, node.ID, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	return response, nil
}

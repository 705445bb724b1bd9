package replica

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

func (s *Service) handleProposeMany(ctx context.Context, gateway cluster.NodeID, request *shardrpc.ProposeManyRequest) (*shardrpc.ProposeManyResponse, error) {
	if request.Command == nil {
		return nil, errors.New("propose request has no command")
	}
	response := &shardrpc.ProposeManyResponse{}
	for index, isApplied := range async.Map(request.Shards, func(shard cluster.GroupID) bool {
		group, _ := s.getShard(shard)
		if group == nil {
			return false
		}
		command := *request.Command
		command.Epoch, command.Position = getShardState(group).Epoch, request.Positions[shard]
		answer, err := s.handlePropose(ctx, gateway, &shardrpc.ProposeRequest{Shard: shard, Command: &command})
		return err == nil && answer.Refusal == shardrpc.RefusalNone && answer.Result.Error == nil
	}) {
		if !isApplied {
			response.FailedShards = append(response.FailedShards, request.Shards[index])
		}
	}
	return response, nil
}

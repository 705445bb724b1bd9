package replica

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

// ProposeCoding commits a command of erasure coding on the leader of group, and returns its refusal as an error.
// It does not count as a client's request.
func (s *Service) ProposeCoding(ctx context.Context, group *multiraft.Group, command *object.Command) error {
	switch status := group.GetStatus(); {
	case !s.canServe(group, status):
		return multiraft.ErrNotLeader
	case s.lacksSpace(status.Membership, &shardrpc.ProposeRequest{Command: command}):
		return errors.New("a metadata volume of the shard is short of space")
	}
	result, err := s.proposeOwnCommand(ctx, group, command)
	if err != nil {
		return err
	}
	return result.Error.AsError()
}

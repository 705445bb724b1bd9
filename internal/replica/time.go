package replica

import (
	"context"
	"errors"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
)

// maxWitnessDifference is how far another machine's time may be from the leader's and still confirm it.
// A signature has whole seconds.
const maxWitnessDifference = 2 * time.Second

var errClocksDisagree = errors.New("the clocks of the nodes differ by over a minute, and none has a majority")

// untimelyError is the shard's time in Unix milliseconds.
type untimelyError int64

func (untimelyError) Error() string {
	return "the deadline of the proposal has passed or is too far ahead"
}

// waitForShardTime returns the time of a shard that this node leads, from samples that follow its election and since.
// It fails with multiraft.ErrNotLeader or errClocksDisagree.
func (s *Service) waitForShardTime(ctx context.Context, group *multiraft.Group, since time.Time) (cluster.TimeInterval, error) {
	status := group.GetStatus()
	if !status.IsLeader {
		return cluster.TimeInterval{}, multiraft.ErrNotLeader
	}
	if since.Before(status.LeaderChangeTime) {
		since = status.LeaderChangeTime
	}
	now, err := s.config.Clock.WaitForGroupTime(ctx, status.Membership, since)
	switch {
	case err != nil:
		// Nothing was proposed, and another voter may reach a quorum.
		return now, multiraft.ErrNotLeader
	case now.IsAmbiguous():
		return now, errClocksDisagree
	}
	return now, nil
}

// waitForConfirmedTime is waitForShardTime for a command from the given gateway. If all clocks of this machine have stood
// still, so have its samples. It therefore takes new ones unless the command has an equal time from another machine.
func (s *Service) waitForConfirmedTime(ctx context.Context, group *multiraft.Group, gateway cluster.NodeID, command *object.Command) (cluster.TimeInterval, error) {
	witnessUnixMilli := command.UnixMilli
	if gateway == s.config.Endpoint.Node() {
		witnessUnixMilli = command.GetClientUnixMilli()
	}
	now, err := s.waitForShardTime(ctx, group, time.Time{})
	if errors.Is(err, multiraft.ErrNotLeader) || err == nil && now.Latest.Sub(time.UnixMilli(witnessUnixMilli)).Abs() <= maxWitnessDifference {
		return now, err
	}
	return s.waitForShardTime(ctx, group, time.Now())
}

// proposeAtShardTime proposes a gateway's command with the shard's time in place of the gateway's, unless its key has ended.
// It fails with untimelyError if the request's deadline does not hold.
func (s *Service) proposeAtShardTime(ctx context.Context, group *multiraft.Group, gateway cluster.NodeID, request *shardrpc.ProposeRequest) (*object.Result, error) {
	command := *request.Command
	now, err := s.waitForConfirmedTime(ctx, group, gateway, &command)
	if err != nil {
		return nil, err
	}
	if !request.IsTimely(now.Latest.UnixMilli()) {
		return nil, untimelyError(now.Latest.UnixMilli())
	}
	clusterMap := s.config.Control.GetMap()
	if refusal := command.Caller.Check(clusterMap, now); refusal != nil {
		return &object.Result{Error: refusal}, nil
	}
	if s.lacksRange(group) {
		return &object.Result{Error: object.ErrWrongShard}, nil
	}
	if s.getActiveVersion(group) >= cluster.Version5 {
		command.KeyMapVersion = command.Caller.GetKeyMapVersion(clusterMap)
	}
	command.Caller = object.Caller{}
	stampCommand(&command, now)
	return s.proposeCommand(ctx, group, &command)
}

func stampCommand(command *object.Command, now cluster.TimeInterval) {
	command.UnixMilli = now.Latest.UnixMilli()
	command.ClockUncertaintyMillis = command.UnixMilli - now.Earliest.UnixMilli()
}

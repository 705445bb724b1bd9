package shardclient

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/network/shardrpc"
	"github.com/kavrel/kavrel/internal/network/transport"
)

var errUntimely = errors.New("the proposal did not reach the leader in time")

// Proposal is one request to the log of a target. All its attempts carry the same request ID and, once any of them may
// have taken effect, the same epoch, so it is applied at most once. A command without a RequestID may be applied again.
type Proposal struct {
	Target  Target
	Command *object.Command
	// PrepareAttempt, unless nil, adapts Command to the shard that the next attempt goes to.
	PrepareAttempt func(cluster.GroupID)

	// hasUnknownOutcome means that an attempt may have been, or may still be, applied.
	hasUnknownOutcome bool
}

// Propose commits the command of p, setting its Epoch, UnixMilli and Version. A refusal is in the result; after an error
// the outcome is unknown. After a retryable refusal, the caller may correct the command and propose p again.
func (c *Client) Propose(ctx context.Context, p *Proposal) (*object.Result, error) {
	if err := c.checkTarget(p.Target); err != nil {
		return nil, err
	}
	retry := c.NewRetry(p.Target)
	for {
		if !p.hasUnknownOutcome {
			// The epoch is never predicted, because the request can change to no other after an attempt without an answer.
			route, err := c.Resolve(p.Target).getFreshRoute(ctx)
			if err != nil {
				return nil, err
			}
			p.Command.Epoch = route.Epoch
		}
		result, shard, err := c.sendProposal(ctx, p)
		switch {
		case err != nil:
			return nil, err
		case p.hasUnknownOutcome && p.Command.FailCall == nil && (result.Error.Is(object.ErrInsufficientStorage) || result.Error.Is(object.ErrInvalidAccessKeyID)):
			// A leader gives these refusals without consulting the log.
			return nil, object.ErrServiceUnavailable.WithMessage("The outcome of the request is unknown: shard %s now refuses it with %s.", shard, result.Error.Code)
		case !result.Error.Is(object.ErrRequestEpoch):
			return result, nil
		case p.hasUnknownOutcome:
			return nil, object.ErrServiceUnavailable.WithMessage("The outcome of the request is unknown: epoch %d of shard %s is not open.", p.Command.Epoch, shard)
		}
		if err := retry.PrepareAttempt(ctx, result.Error); err != nil {
			return nil, err
		}
	}
}

// ProposeCommand is Propose for a command that is complete.
func (c *Client) ProposeCommand(ctx context.Context, target Target, command *object.Command) (*object.Result, error) {
	return c.Propose(ctx, &Proposal{Target: target, Command: command})
}

// sendProposal returns the result of p and the shard that gave it.
func (c *Client) sendProposal(ctx context.Context, p *Proposal) (result *object.Result, shard cluster.GroupID, err error) {
	err = c.callLeader(ctx, p.Target, func(ctx context.Context, router *Router, node cluster.NodeID) (shardrpc.Refusal, *shardrpc.Route, error) {
		if shard = router.id; p.PrepareAttempt != nil {
			p.PrepareAttempt(shard)
		}
		p.Command.UnixMilli, p.Command.Version = c.clock.Now().UnixMilli(), c.maps.GetMap().ClusterVersion
		p.Command.Position = c.getPosition(p.Target, shard)
		request := &shardrpc.ProposeRequest{Shard: shard, Command: p.Command, HasUnknownOutcome: p.hasUnknownOutcome}
		if p.Command.IsClientWrite() {
			// The clock was read before this check, so a pause between them cannot extend the deadline.
			if timeout, err := object.CheckAbandonment(ctx); err != nil {
				return 0, nil, err
			} else if timeout > 0 {
				request.DeadlineUnixMilli = p.Command.UnixMilli + router.clockOffsetMillis.Load() + timeout.Milliseconds()
			}
		}
		response, err := shardrpc.Propose.Call(ctx, c.endpoint, node, request)
		if err != nil {
			p.hasUnknownOutcome = p.hasUnknownOutcome || !errors.Is(err, transport.ErrUnreachable)
			return 0, nil, err
		}
		if response.UntimelyUnixMilli != 0 {
			// A late response only makes the next deadline earlier, so no clock has to be right.
			router.clockOffsetMillis.Store(response.UntimelyUnixMilli - c.clock.Now().UnixMilli())
			return 0, nil, errUntimely
		}
		if result = response.Result; result != nil && result.Error.Is(object.ErrWrongShard) {
			return 0, nil, object.ErrWrongShard
		}
		return response.Refusal, response.Route, nil
	})
	return result, shard, err
}

package control

import (
	"context"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A node pauses between its commands that settle groups, because each is a map change whose cost grows with the shard count.
const (
	settlementPausePerShard = 250 * time.Microsecond
	minSettlementPause      = 100 * time.Millisecond
	maxSettlementPause      = 2 * time.Second
)

type settlementRequest struct {
	settlement
	result chan error
}

// ReportSettled records that the membership of group matches the placement with the given version and that no
// other node hosts a member. A report for another version is ignored. Concurrent calls share one command.
func (c *Client) ReportSettled(ctx context.Context, group cluster.GroupID, placementVersion uint64) error {
	request := settlementRequest{settlement{Group: group, Version: placementVersion}, make(chan error, 1)}
	if m := c.GetMap(); m == nil || m.ClusterVersion < cluster.Version5 {
		return c.execute(ctx, &command{Settle: &request.settlement})
	}
	for requests := c.settlementRequests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return ErrUnavailable
		}
	}
}

func (c *Client) runSettlements() {
	for {
		requests := receiveAll(c.ctx, c.settlementRequests)
		if requests == nil {
			return
		}
		change := &command{RequiredVersion: cluster.Version5}
		for _, request := range requests {
			change.SettleMany = append(change.SettleMany, request.settlement)
		}
		err := c.execute(c.ctx, change)
		for _, request := range requests {
			request.result <- err
		}
		async.Sleep(c.ctx, min(max(time.Duration(len(c.GetMap().Shards))*settlementPausePerShard, minSettlementPause), maxSettlementPause))
	}
}

// receiveAll waits for one value, and also takes those of the other waiting senders. It returns nil when ctx ends.
func receiveAll[Value any](ctx context.Context, channel <-chan Value) (values []Value) {
	select {
	case <-ctx.Done():
		return nil
	case value := <-channel:
		values = append(values, value)
	}
	for {
		select {
		case value := <-channel:
			values = append(values, value)
		default:
			return values
		}
	}
}

func (u *update) settleMany(reports []settlement) *refusal {
	for index := range reports {
		if refused := u.settle(&reports[index]); refused != nil {
			return refused
		}
	}
	return nil
}

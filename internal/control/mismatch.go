package control

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/scrub"
)

// A leader whose state may be wrong answers nothing about buckets, keys, webhooks and remotes, as if the group had no majority.
// It still serves the nodes and the placements, without which no replica can be rebuilt.

var errMismatch = errors.New("the state of the control leader differs from its digest or from that of another voter; see `kavrel status`")

// SyncMembership is SyncMap for an infrequent caller that uses only the nodes and the placements. A leader with a mismatch answers it.
func (c *Client) SyncMembership(ctx context.Context) (*cluster.Map, error) {
	if err := c.callLeader(ctx, leaderRequest{}); err != nil {
		return nil, err
	}
	return c.GetMap(), nil
}

func (l *leader) handleUnlessMismatched(ctx context.Context, from cluster.NodeID, request *leaderRequest) (*leaderResponse, error) {
	if group := l.getControlGroup(); group != nil && group.GetStatus().IsLeader && request.usesRecords() {
		if hasMismatch, err := scrub.HasMismatch(l.config.Metadata, group); err != nil {
			return nil, err
		} else if hasMismatch {
			return nil, errMismatch
		}
	}
	return l.handleLeaderRequest(ctx, from, request)
}

func (r *leaderRequest) usesRecords() bool {
	c := r.Command
	return r.ReadsRecords || c != nil && (c.CreateBucket != nil || c.UpdateBucket != nil || c.DeleteBucket != nil || c.RecordCall != nil ||
		c.CreateAccessKey != nil || c.RevokeAccessKey != nil || c.SetWebhook != nil || c.SetRemote != nil || c.Import != nil)
}

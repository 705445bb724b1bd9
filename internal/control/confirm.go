package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	// confirmTimeout bounds a whole confirmation, and nodeConfirmTimeout the wait for one node.
	confirmTimeout     = 5 * time.Second
	nodeConfirmTimeout = time.Second
	// suspectConfirmTimeout replaces nodeConfirmTimeout for a node that is probably down.
	suspectConfirmTimeout = 100 * time.Millisecond
	// replyAllowance is the part of a subtree's timeout that is kept for its answer.
	replyAllowance = 250 * time.Millisecond
)

// confirmOnLiveNodes waits, for a bounded time, until the nodes that are up have this node's map version.
func (c *Client) confirmOnLiveNodes(ctx context.Context) {
	m := c.GetMap()
	c.confirmMap(ctx, m, listNodes(m, func(node *cluster.Node) bool { return !node.IsDown }))
}

// confirmMap has nodes persist m or a newer map, and returns those that did not confirm it in time.
// It delegates to at most treeFanOut subtrees, so no node sends messages in proportion to the cluster.
func (n *localNode) confirmMap(ctx context.Context, m *cluster.Map, nodes []cluster.NodeID) []cluster.NodeID {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	subtrees := slices.Collect(slices.Chunk(nodes, max(1, (len(nodes)+treeFanOut-1)/treeFanOut)))
	unconfirmed := async.Map(subtrees, func(subtree []cluster.NodeID) []cluster.NodeID { return n.confirmSubtree(ctx, m, subtree) })
	return slices.Concat(unconfirmed...)
}

// confirmSubtree makes the first node of subtree responsible for the others, once it has confirmed itself.
// If it fails, this node confirms the others itself.
func (n *localNode) confirmSubtree(ctx context.Context, m *cluster.Map, subtree []cluster.NodeID) []cluster.NodeID {
	delegate, others := subtree[0], subtree[1:]
	timeout := nodeConfirmTimeout
	if n.services.Endpoint.IsSuspected(delegate) {
		timeout = suspectConfirmTimeout
	}
	request := confirmRequest{MapVersion: m.Version, MapEpoch: m.Epoch, MapHash: m.Hash, RecoveryID: m.RecoveryID}
	if _, err := callNode(ctx, n, confirmMethod, delegate, timeout, new(request)); err != nil {
		return append(n.confirmMap(ctx, m, others), delegate)
	}
	if len(others) == 0 {
		return nil
	}
	deadline, _ := ctx.Deadline()
	request.Subtree, request.Timeout = others, time.Until(deadline)-replyAllowance
	response, err := callNode(ctx, n, confirmMethod, delegate, confirmTimeout, &request)
	if err != nil {
		return n.confirmMap(ctx, m, others)
	}
	return response.Unconfirmed
}

func (c *Client) handleConfirm(ctx context.Context, from cluster.NodeID, request *confirmRequest) (*confirmResponse, error) {
	position := cluster.MapPosition{Version: request.MapVersion, Epoch: request.MapEpoch, Hash: request.MapHash, RecoveryID: request.RecoveryID}
	b := c.history.getBranch()
	lacksRecovery := b.Map != nil && lacksRecoveryOf(b.Map, position)
	if b.Map != nil && !lacksRecovery && b.isForkedFrom(position) {
		if haveSameRecoveries(b.Map.GetPosition(), position) {
			c.recordFork(b.Map, "")
		}
		return nil, ErrForkedMap
	}
	if version := getVersion(b.Map); lacksRecovery {
		// This node's map may be of another history, and may not name the new control leader.
		response, err := callNode(ctx, c.localNode, fetchMethod, from, callTimeout, &fetchRequest{})
		if err == nil {
			err = c.install(ctx, response.Delta)
		}
		if err != nil {
			return nil, fmt.Errorf("take recovery %s: %w", position.RecoveryID, err)
		}
	} else if version < request.MapVersion {
		if err := c.obtainMap(ctx, from, version, request.MapVersion); err != nil {
			return nil, fmt.Errorf("update map version %d to %d: %w", version, request.MapVersion, err)
		}
	} else if version > request.MapVersion {
		// This map includes the requested one only if the control group has not lost it.
		if _, err := c.SyncMap(ctx); err != nil {
			return nil, fmt.Errorf("check map version %d: %w", version, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	return &confirmResponse{Unconfirmed: c.confirmMap(ctx, c.GetMap(), request.Subtree)}, nil
}

// obtainMap fetches the changes after baseVersion from source, which has version. If that fails, for example because
// this node does not know the source's address yet, it waits for the distribution tree.
func (c *Client) obtainMap(ctx context.Context, source cluster.NodeID, baseVersion, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, nodeConfirmTimeout)
	defer cancel()
	if response, err := fetchMethod.Call(ctx, c.services.Endpoint, source, &fetchRequest{MapVersion: baseVersion}); err == nil {
		if m := c.GetMap(); c.installOrLog(response.Delta, false) && haveSameRecoveries(m.GetPosition(), response.Position) {
			c.recordFork(m, "")
			return ErrForkedMap
		}
	}
	return c.waitForVersion(ctx, version)
}

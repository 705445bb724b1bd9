package control

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/transport"
)

// Nodes receive only committed maps, so a map with the same recoveries that the leader's does not include proves that
// the control group has lost changes. The leader then stops the group until a recovery has selected one branch.
// Meanwhile each node keeps its own branch, and serves no S3 request if the control group is on another.

var (
	// ErrForkedMap means that the node's map and the control group's each have changes that the other lacks.
	ErrForkedMap = errors.New("the cluster map of this node is of another history than that of the control group; see `kavrel status`")
	// errUnprovenMap means that the node's map is older than the chain of a peer's, so a control replica has to compare them.
	errUnprovenMap = errors.New("the cluster map of this node is too old for a comparison with that of its peer")
)

// fetchMapsAtStart gives a restarted control member, which may have been restored, the newest map of the other nodes.
func (a *Agent) fetchMapsAtStart(wasMember bool) {
	defer close(a.leader.mapsFetched)
	if wasMember && a.getControlGroup() != nil {
		a.SurveyMaps(a.ctx)
	}
}

// checkGoneSender refuses a gone node that no delta would tell so. Its map, at position, is abandoned.
func checkGoneSender(b Branch, sender cluster.NodeID, position cluster.MapPosition) *refusal {
	if !b.Map.IsGone(sender) || position.Version < b.Map.Version && b.coversPosition(position) {
		return nil
	}
	return checkAdmission(b.Map, b.Map.Nodes[sender], true)
}

// checkHistory stops group and returns an error unless its map covers peerPosition and the map of this node.
func (l *leader) checkHistory(ctx context.Context, group *multiraft.Group, peerPosition cluster.MapPosition) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-l.mapsFetched:
	}
	history, localMap := getMachineHistory(group), l.GetMap()
	isComplete := func() bool {
		b := history.getBranch()
		return b.Map == nil || b.Map.IsObsolete() || b.coversPosition(peerPosition) && (localMap == nil || b.coversPosition(localMap.GetPosition()))
	}
	if isComplete() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if _, err := group.ReadIndex(ctx); err != nil || isComplete() {
		return err
	}
	return errors.Join(fmt.Errorf("the control group, at map version %d, lacks changes that a node's map has", history.getMap().Version),
		group.StopAsOutdated(ctx))
}

// CheckMap returns ErrExcluded or ErrForkedMap if the keys and buckets of GetMap must not be used.
func (n *localNode) CheckMap() error {
	if n.GetExclusion() != nil {
		return ErrExcluded
	}
	if forked := n.forkedMap.Load(); forked != nil && haveSameRecoveries(forked.GetPosition(), n.GetMap().GetPosition()) {
		return ErrForkedMap
	}
	return nil
}

// CheckRequest is CheckMap for a request with the given value of cluster.RecoveryHeader, which may be empty.
func (a *Agent) CheckRequest(recoveryHeader string) error {
	if recoveryHeader == "" {
		return a.CheckMap()
	}
	id, err := cluster.ParseRecoveryID(recoveryHeader)
	if err != nil {
		return fmt.Errorf("header %s: %w", cluster.RecoveryHeader, err)
	}
	if m := a.GetMap(); m == nil || !m.HasRecovery(id) {
		return fmt.Errorf("the cluster map of this node lacks recovery %s, which the header %s requires", id, cluster.RecoveryHeader)
	}
	return a.CheckMap()
}

// recordFork notes that the control group is on another branch than m, this node's map. The node at address follows
// that group's leader, unless address is empty.
func (n *localNode) recordFork(m *cluster.Map, address string) {
	if n.CheckMap() == nil {
		n.config.Logger.Error("refusing S3 requests", "error", ErrForkedMap, "map_version", m.Version)
	}
	n.forkedMap.Store(m)
	async.TrySend(n.forkSources, address)
}

// installFetched installs the delta of response, which came from address, and reports whether that node's map is
// on this node's branch.
func (n *localNode) installFetched(address string, response *fetchResponse) bool {
	b := n.history.getBranch()
	isForked := n.installOrLog(response.Delta, false) || b.isForkedFrom(response.Position)
	switch m := n.GetMap(); {
	case lacksRecoveryOf(m, response.Position):
		async.TrySend(n.foreignNodes, transport.ForeignNode{Address: address, RecoveryID: response.Position.RecoveryID})
		return false
	case !haveSameRecoveries(m.GetPosition(), response.Position):
		// A node without this node's last recovery is no evidence against it.
		return !isForked
	case response.IsExcluded:
		// Only a leader that is not excluded ends the refusal.
		n.recordFork(m, "")
		return false
	case isForked && response.IsConnected:
		n.recordFork(b.Map, address)
	case isForked && response.IsReplicaStopped:
		n.recordFork(b.Map, "")
	}
	return !isForked
}

// runForkReports shows the position of a forked map to the control leader, which stops its group or refuses this node.
// A leader that serves the request has disproved the fork.
func (c *Client) runForkReports() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case address := <-c.forkSources:
			if address != "" {
				c.callLeaderOfBranch(c.ctx, c.fetchBranch(c.ctx, address).Map)
			}
			forked := c.forkedMap.Load()
			if _, err := c.SyncMembership(c.ctx); err == nil {
				c.forkedMap.CompareAndSwap(forked, nil)
			} else if c.CheckMap() != nil && async.Sleep(c.ctx, maxRetryDelay) {
				async.TrySend(c.forkSources, "")
			}
		}
	}
}

// callLeaderOfBranch sends a read to the control nodes of other, which this node's map may lack, and installs the answer
// of their leader. It accepts nil.
func (n *localNode) callLeaderOfBranch(ctx context.Context, other *cluster.Map) {
	if other == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	request := &leaderRequest{}
	request.setPosition(n.GetMap().GetPosition())
	for _, host := range other.Control.ListHosts() {
		if other.IsGone(host) || other.Nodes[host] == nil {
			continue
		}
		calls.Go(func() {
			response, err := callAddress(ctx, n, leaderMethod, other.Nodes[host].PeerAddress, attemptTimeout, request)
			if err == nil && response.SenderRefusal != nil {
				n.fail(response.SenderRefusal)
			} else if err == nil && (response.IsServed || response.Delta != nil) {
				n.installOrLog(response.Delta, true)
				cancel()
			}
		})
	}
}

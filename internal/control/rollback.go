package control

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

// Nodes receive only committed maps, so a map that the leader's does not cover proves that the control group has lost
// changes. From cluster.Version3 on, the leader then stops the group until a recovery has merged the branches.
// Meanwhile each node keeps its own branch, and serves no S3 request if the control group is on another.

// ErrForkedMap means that the node's map and the control group's each have changes that the other lacks.
var ErrForkedMap = errors.New("the cluster map of this node is of another history than that of the control group; see `kavrel status`")

// fetchMapsAtStart gives a restarted control member, which may have been restored, the newest map of the other nodes.
func (a *Agent) fetchMapsAtStart(wasMember bool) {
	defer close(a.leader.mapsFetched)
	if wasMember && a.getControlGroup() != nil && a.GetMap().ClusterVersion >= cluster.Version3 {
		for _, head := range a.FetchNewestMap(a.ctx).Heads {
			a.installFromPeer(a.ctx, newFullDelta(head))
		}
	}
}

// checkGoneSender refuses a gone node that no delta would tell so. Its map, at position, is abandoned.
func checkGoneSender(m *cluster.Map, sender cluster.NodeID, position cluster.MapPosition) *refusal {
	if m.ClusterVersion < cluster.Version3 || !m.IsGone(sender) || position.Version < m.Version && coversPosition(m, position) {
		return nil
	}
	return checkAdmission(m, m.Nodes[sender], true)
}

// checkHistory stops group and returns an error unless its map covers peerPosition and the map of this node.
// lostRecoveryCount is the peer's leaderRequest.LostRecoveryCount.
func (l *leader) checkHistory(ctx context.Context, group *multiraft.Group, peerPosition cluster.MapPosition, lostRecoveryCount uint64) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-l.mapsFetched:
	}
	history, localMap := getMachineHistory(group), l.GetMap()
	isComplete := func() bool {
		m := history.getMap()
		if m == nil || m.ClusterVersion < cluster.Version3 {
			return true
		}
		// A further recovery has merged or superseded the branch of a delayed report.
		if lostRecoveryCount != 0 && lostRecoveryCount == countRecoveries(m) {
			return false
		}
		return coversPosition(m, peerPosition) && (localMap == nil || coversPosition(m, localMap.GetPosition()))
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

// CheckMap returns ErrForkedMap if the keys and buckets of GetMap must not be used.
func (n *localNode) CheckMap() error {
	if n.laterRecovery.Load() != nil {
		return ErrForkedMap
	}
	if forked := n.forkedMap.Load(); forked != nil && countRecoveries(forked) == countRecoveries(n.GetMap()) {
		return ErrForkedMap
	}
	return nil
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

// installFromPeer installs change, which another node has sent, and reports whether it is of another branch.
// If a recovery of that branch may have superseded this node's, the leader of that branch decides.
func (n *localNode) installFromPeer(ctx context.Context, change *delta) (isForked bool) {
	if !n.installOrLog(change, false) {
		return false
	}
	if change.isFull() && hasMoreRecoveries(change.Header.Version, n.GetMap().Version) {
		n.callLeaderOfBranch(ctx, change.applyTo(nil))
	}
	return !n.GetMap().Includes(cluster.MapPosition{Version: change.Header.Version, Epoch: change.Header.Epoch})
}

// installFetched installs the delta of response, which came from address, and reports whether that node's map is
// on this node's branch.
func (n *localNode) installFetched(address string, response *fetchResponse) bool {
	m := n.GetMap()
	if !n.installFromPeer(n.ctx, response.Delta) && !isForkedFrom(m, response.Position) {
		return true
	}
	// Voters that a recovery has removed can still elect a leader, which other nodes that missed the recovery then follow.
	// Only a control replica on a node that is not gone shows that the group itself was restored to before the recovery.
	lacksRecovery := response.Position.Version != 0 && hasMoreRecoveries(m.Version, response.Position.Version)
	if lacksRecovery && (m.IsGone(response.Node) || response.ReplicaPosition.Version == 0) {
		if response.IsConnected {
			// The report stops the control group of that branch.
			async.TrySend(n.forkSources, address)
		}
	} else if response.IsConnected {
		n.recordFork(m, address)
	} else if response.IsReplicaStopped {
		n.recordFork(m, "")
	}
	return false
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
				c.callLeaderOfBranch(c.ctx, c.fetchWholeMap(c.ctx, address))
			}
			forked := c.forkedMap.Load()
			if _, err := c.SyncMap(c.ctx); err == nil {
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
	m := n.GetMap()
	request := &leaderRequest{MapVersion: m.Version, MapEpoch: m.Epoch}
	if n.isRestoredBeforeRecovery(m, other) {
		request.LostRecoveryCount = countRecoveries(other)
	}
	for _, host := range other.Control.ListHosts() {
		if other.IsGone(host) || other.Nodes[host] == nil {
			continue
		}
		calls.Go(func() {
			response, err := callAddress(ctx, n, leaderMethod, other.Nodes[host].PeerAddress, attemptTimeout, request)
			if err == nil && response.SenderRefusal != nil {
				n.fail(response.SenderRefusal)
			} else if err == nil && response.IsServed {
				n.installOrLog(response.Delta, true)
				cancel()
			}
		})
	}
}

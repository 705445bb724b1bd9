package control

import (
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// A peer's map of another branch with more recoveries may have superseded this node's, and only the control leader of
// that branch can tell. A leader of this node's branch cannot: the recovery may have removed its voters.

// confirmRecoveries sets this node's RecoveryCount after each recovery that it has persisted, until the agent closes.
func (c *Client) confirmRecoveries() {
	for {
		m, changed := c.WatchMap()
		if count := countRecoveries(m); m.ClusterVersion >= cluster.Version3 && m.Nodes[c.self.ID].RecoveryCount < count {
			confirmation := &recoveryConfirmation{Node: c.self.ID, RecoveryCount: count}
			if position := c.discardedPosition.Load(); position != nil {
				confirmation.DiscardedPosition = *position
			}
			err := c.execute(c.ctx, &command{ConfirmRecovery: confirmation, RequiredVersion: cluster.Version3})
			if err != nil && async.Sleep(c.ctx, maxPollRetryWait) {
				continue
			}
		}
		select {
		case <-c.ctx.Done():
			return
		case <-changed:
		}
	}
}

// isRestoredBeforeRecovery reports whether this node has had the last recovery of other, and yet has m, which lacks that
// recovery and has changes that other lacks. Those may be later than the recovery, so it must not supersede them.
// m must be read from GetMap after other was received. The branch of a gone node is abandoned.
func (n *localNode) isRestoredBeforeRecovery(m, other *cluster.Map) bool {
	record := other.Nodes[n.self.ID]
	return record != nil && record.State != cluster.NodeGone && record.RecoveryCount == countRecoveries(other) &&
		hasMoreRecoveries(other.Version, m.Version) && !other.Includes(m.GetPosition()) && !wasDiscardedBy(m, record)
}

// wasDiscardedBy reports whether a recovery has already superseded every change of m on node.
func wasDiscardedBy(m *cluster.Map, node *cluster.Node) bool {
	return m.Epoch.ID != 0 && m.Epoch.ID == node.DiscardedPosition.Epoch.ID && m.Version <= node.DiscardedPosition.Version
}

// recordLaterRecovery keeps the newest such map in laterRecovery. The caller holds storeLock.
func (n *localNode) recordLaterRecovery(other *cluster.Map) {
	previous := n.laterRecovery.Load()
	if previous == nil {
		n.config.Logger.Error("refusing S3 requests until the control leader of a later recovery answers", "recovered_map_version", other.Version)
	}
	if other.Version > getVersion(previous) {
		n.laterRecovery.Store(other)
	}
}

// pollLeaderOfLaterRecovery calls the control leader of laterRecovery whenever that is set, until the agent closes.
func (n *localNode) pollLeaderOfLaterRecovery() {
	for async.Sleep(n.ctx, maxPollRetryWait) {
		n.callLeaderOfBranch(n.ctx, n.laterRecovery.Load())
		// The control group of that branch may have moved.
		if other := n.laterRecovery.Load(); other != nil {
			address := other.Nodes[chooseRandom(listNodes(other, func(*cluster.Node) bool { return true }))].PeerAddress
			if fetched := n.fetchWholeMap(n.ctx, address); getVersion(fetched) > other.Version {
				n.installOrLog(newFullDelta(fetched), false)
			}
		}
	}
}

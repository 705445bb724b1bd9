package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
)

// Nodes receive only committed maps, so a map ahead of the leader's proves that the control group has lost changes.
// Nodes identify a map by its version, and would ignore that group's next changes or apply them to another map.

// fetchMapsAtStart gives a restarted control member, which may have been restored, the newest map of the other nodes.
func (a *Agent) fetchMapsAtStart(wasMember bool) {
	defer close(a.leader.mapsFetched)
	if wasMember && a.getControlGroup() != nil {
		a.FetchNewestMap(a.ctx)
	}
}

// checkRequestHistory is checkHistory for a request of sender.
func (l *leader) checkRequestHistory(ctx context.Context, group *multiraft.Group, sender cluster.NodeID, request *leaderRequest) error {
	m := getMachineHistory(group).getMap()
	record := m.Nodes[sender]
	if record != nil && record.IsRemoved && request.MapVersion >= m.Version {
		// No delta would tell the sender of its removal.
		return checkAdmission(m, record, true)
	}
	// The log of a member shows its history, and lets a recovery select either one. That of a gone node is abandoned.
	if record != nil && record.State == cluster.NodeGone || group.GetStatus().Membership.FindMember(sender) != 0 {
		return l.checkHistory(ctx, group, 0)
	}
	return l.checkHistory(ctx, group, request.MapVersion)
}

// checkHistory stops group and returns an error if it has not committed peerVersion or the map of this node.
func (l *leader) checkHistory(ctx context.Context, group *multiraft.Group, peerVersion uint64) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-l.mapsFetched:
	}
	history, knownVersion := getMachineHistory(group), max(peerVersion, getVersion(l.GetMap()))
	if m := history.getMap(); m == nil || m.Version >= knownVersion {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if _, err := group.ReadIndex(ctx); err != nil || history.getMap().Version >= knownVersion {
		return err
	}
	return errors.Join(fmt.Errorf("the control group has map version %d, and a node has version %d", history.getMap().Version, knownVersion),
		group.StopAsOutdated(ctx))
}

// installWholeMap installs the map of the node at address, if offered shows that it is newer. The offered changes
// alone may continue another history than this node's.
func (n *localNode) installWholeMap(ctx context.Context, address string, offered *delta) {
	if offered == nil || offered.Header.Version <= n.GetMap().Version {
		return
	}
	response, err := callAddress(ctx, n, fetchMethod, address, callTimeout, &fetchRequest{})
	if err == nil && !n.isFromAbandonedHistory(address, response) {
		n.installOrLog(response.Delta)
	}
}

// isFromAbandonedHistory reports whether response has a whole map that undoes a change of the nodes without a recovery.
// A map also lacks this node once its record is pruned, but only a node that follows the leader can confirm that.
// The map of a present member may revive a node, because a recovery continues from it.
func (n *localNode) isFromAbandonedHistory(address string, response *fetchResponse) bool {
	if response.Delta == nil || !response.Delta.isFull() {
		return false
	}
	current, next := n.GetMap(), response.Delta.applyTo(nil)
	if countRecoveries(next) > countRecoveries(current) {
		return false
	}
	var revivesNode, isFromMember bool
	for id, record := range current.Nodes {
		if record.State != cluster.NodeGone {
			isFromMember = isFromMember || record.PeerAddress == address
		} else if later := next.Nodes[id]; later != nil && later.State != cluster.NodeGone {
			revivesNode = true
		}
	}
	return revivesNode && !isFromMember || next.Nodes[n.self.ID] == nil && !response.IsConnected
}

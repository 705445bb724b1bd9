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
	if group.GetStatus().Membership.FindMember(sender) != 0 {
		// The log of a member shows its history, and lets a recovery select either one.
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
